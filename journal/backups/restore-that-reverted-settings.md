# A repeated restore reverted the operator's settings

**Found by** an independent test of the commands (a model), on real processes.

**Symptom.** After `evac cluster restore --stopped`, the operator restricted the copy's ingress rules. The repetition gave the VM the bucket's unchanged spec, started it, and exited with 0.

**Cause.** The [fix for an outdated spec](restore-under-an-outdated-spec.md) overwrote any difference on a VM that was never started. Nothing recorded which side had made it.

**Fix.** The VM's record keeps the spec that a restore last found, as `RestoredSpec`. `selectSpec` takes the side that has changed since. If both have, or an earlier release has made the copy,
the VM stays as it is and the command fails. Counting the record's changes was rejected: an interrupted import or growth leaves no fixed count.

**Cost.** One more commit for each restored VM, and a second spec in its record. Status 0 no longer means that the spec equals the bucket's, but that it lacks none of the bucket's updates.

**Tests.** `TestRepeatedClusterRestoreKeepsTheOperatorsSettings`, `TestSelectSpec`, `test/bugs/fixed/repeated-restore-reverts-settings.sh`.
