# A recovery refused three running replicas

**Found by** `TestRecoveryKeepsTheWritesOfAWriterWhoseGroupHasNoMajority`, which failed in 10 of 120 runs.

## Cause

The voters were lost just after a writer had opened its log. The survivor knew the attachment and not the opening, so the replicas' writes contradicted its record, and the recovery asked for `--source`.
Only an undecided record had a rule for a log whose members it cannot know.

## Fix

One rule now covers a closed log, an undecided record and a record that has the writer's attachment: two intact, listed copies stand in for the members, and both need the latest committed write that any copy has.
My first version asked only for some write of the latest log, so two bypassed copies confirmed each other; `RecoveryFromOutdatedRecordTakesLaterCopy` caught that.
A copy whose [entry mark](../disks/entry-marks.md) names a later log does not count. The test then failed in 0 of 120 runs, and `TestProofOfTheLastWrite` has the cases.
