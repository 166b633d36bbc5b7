# A backed replica fetched outdated blocks from another recovery's checkpoint

**Found by** a model, in a test of the fix for [unrecorded copies](recovery-from-backed-replica.md). An independent test (a model) then showed on real processes that the limit on epochs alone fails after an earlier recovery.

**Symptom.** A disk is recovered from an outdated full copy, which uploads a checkpoint. A second recovery knows nothing of the first, and continues from a current backed replica.
The guest then read an outdated block beside current ones, which is no state that the disk ever had.

**Cause.** After a recovery, a backed replica took the latest checkpoint in the bucket. A source with a later stamp than a block's bound counts as having every batch up to that bound.
A recovery raises the epoch by 1,024, whatever batches its copy lacks.

**Fix.** A checkpoint is preferred if its epoch is at most 512 above that of the bound, or of the record's latest checkpoint. The replica falls back to the last checkpoint before the
other recovery, which does not delete earlier objects. If the bound itself follows a recovery, the checkpoints of several recoveries can qualify. One is then preferred only if it has the stamp of the record's
latest checkpoint, or alone has that of the bound or of the next batch.
Without a preferred one, the replica takes the latest that lacks none of its own writes in a sample of 16 extents.

**A first fix refused all others.** The same independent test recovered one chain twice while a replica stayed backed. That replica refused its only checkpoint, and the disk stayed unreadable.

**The preference could then stick.** Another independent test (a model) left a snapshot of abandoned writes in the bucket. It was preferred at every attempt, and the blocks of those writes stayed unreadable.
A checkpoint that has left blocks absent is therefore no longer preferred.

**Cost.** After a recovery, one more listing, and up to 8 MiB of reads for each checkpoint that is compared.

**Tests.** `TestSnapshotOfAbandonedWriteDoesNotHideLaterCheckpoint`, `TestCheckpointOfIndependentRecoverySuppliesNoOutdatedBlock`, `TestOnlyCheckpointIsNotUsedIfItLacksLocalWrite`, `TestReplicaThatStaysBackedAcrossTwoRecoveriesUsesLaterCheckpoint`.

## What remains

`checkpoint-of-another-recovery`: the other chain's checkpoint is still used if none is preferred and the sample shows no difference, or if both chains end at the same stamp.
`TestOnlyCheckpointIsNotUsedIfItLacksAbsentWrite` is marked as expected to fail. An exact rule needs the lineage in every manifest and replica, which is a new format.
