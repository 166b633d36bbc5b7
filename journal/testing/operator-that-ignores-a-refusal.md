# The simulated operator ignored a refusal

**Found by** seed 121 of the random simulation.

**Symptom.** Two voters of a VM had restarted, and the third stayed down. After `evac recover` its groups had no leader for two minutes.

**Cause.** The test was wrong. The survivors' record lacked a change of the log's members that the catalog had. Their copies [may then have been bypassed](../recovery/proof-of-a-current-copy.md), so the command
rebuilt no group, and asked for `evac vm recover --source`. The simulated operator named a source only for a VM whose groups had leaders.

**Fix.** It now follows that advice with the first copy that the refusal lists. The recovery must still lose no write, and finish within the same timeout.

**Test.** `TestRandomOperatorNamesASourceAfterARefusal`.
