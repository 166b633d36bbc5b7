# A new VM got a released host as its third voter

**Found by** the author of [the release without votes](released-with-votes.md) (a model). With two staying hosts, a creation took any running agent, although an operator may be turning a released one off.

**Cause.** A group that is being repaired takes a leaving host only after that has promised to delay its release. A creation asked for no promise, and only preferred the hosts that gossip shows with a catalog shard.

**Fix.** A creation asks for the same promise. A host that refuses does not count towards the size of the fleet.

**A test asserted the bug.** One case of `TestNewVMSurvivesCrashWhileRevokedVoterIsIsolated` cut the only unreleased third host off, and required a creation to succeed meanwhile and to survive a crash. Only a vote of the released host did that.
The cut now ends after 3 s, as in the test's other case, and the released host is turned off before the crash.

**Tried and undone:** keeping that case by creating the groups with the silent host as their third voter, from the boot of its latest message. That host knew nothing of them, was released when successors
joined, and took their majority along, in 8 of 10 schedules.

**Cost.** One call for each leaving voter. A creation waits while the only possible third voter is silent. A VM that is created beside two staying hosts and a released one has two voters, like the other VMs.

**Test.** `TestNewVMGetsNoReleasedVoter`.
