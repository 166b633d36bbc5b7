# A backed replica fetched outdated blocks from another recovery's checkpoint

**Found by** a model, in a test of the fix for [unrecorded copies](recovery-from-backed-replica.md). It was not shown on real processes.

**Symptom.** A disk is recovered from an outdated full copy, which uploads a checkpoint. A second recovery knows nothing of the first, and continues from a current backed replica.
The guest then read an outdated block beside current ones, which is no state that the disk ever had.

**Cause.** After a recovery, a backed replica took the latest checkpoint in the bucket. A source with a later stamp than a block's bound counts as having every batch up to that bound.
A recovery raises the epoch by 1,024, whatever batches its copy lacks.

**Fix.** A checkpoint or copy that the record does not name is used only if its epoch exceeds that of the bound by at most 512. No recovery then lies between them.
For a checkpoint, the record's latest one can stand in for the bound. The replica falls back to the last checkpoint before the other recovery, which does not delete earlier objects.

**Cost.** The rule cannot tell an earlier recovery of the same chain from an independent one. If a replica stays backed across two recoveries, the second finds no replica of the disk's group,
and the checkpoints from before the first are gone, reads of its absent blocks wait. An exact rule needs the lineage in every manifest and replica, which is a new format.

**Tests.** `TestCheckpointOfIndependentRecoverySuppliesNoOutdatedBlock` and `TestCopyOfIndependentRecoverySuppliesNoOutdatedBlock`. Both read the outdated value without the limit.
