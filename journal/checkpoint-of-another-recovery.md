# A backed replica fetched outdated blocks from another recovery's checkpoint

**Found by** a model, in a test of the fix for [unrecorded copies](recovery-from-backed-replica.md). An independent test (a model) then showed on real processes that the limit on epochs alone fails after an earlier recovery.

**Symptom.** A disk is recovered from an outdated full copy, which uploads a checkpoint. A second recovery knows nothing of the first, and continues from a current backed replica.
The guest then read an outdated block beside current ones, which is no state that the disk ever had.

**Cause.** After a recovery, a backed replica took the latest checkpoint in the bucket. A source with a later stamp than a block's bound counts as having every batch up to that bound.
A recovery raises the epoch by 1,024, whatever batches its copy lacks.

**Fix.** A checkpoint is used only if its epoch is at most 512 above that of the bound, or of the record's latest checkpoint. The replica falls back to the last checkpoint before the
other recovery, which does not delete earlier objects. If the bound itself follows a recovery, the checkpoints of several recoveries can qualify. One is then used only if it alone has the stamp of the bound,
of the next batch, or of the record's latest checkpoint.

**Cost.** The rule cannot tell an earlier recovery of the same chain from an independent one. If a replica stays backed across two recoveries, the second finds no replica of the disk's group,
and the checkpoint of its bound is gone, reads of its absent blocks can wait.

**What remains.** After three recoveries, the other chain's checkpoint is still used if every qualifying manifest of the local chain is lost, or if both chains end at the same stamp. No test shows that.
An exact rule needs the lineage in every manifest and replica, which is a new format.

**Test.** `TestCheckpointOfIndependentRecoverySuppliesNoOutdatedBlock` reads the outdated value without either rule.
