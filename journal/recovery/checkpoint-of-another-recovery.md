# A backed replica fetched outdated blocks from another recovery's checkpoint

**Found by** a model, in a test of the fix for [unrecorded copies](recovery-from-backed-replica.md). An independent test (a model) then showed on real processes that the limit on epochs alone fails after an earlier recovery.

**Symptom.** A disk is recovered from an outdated full copy, which uploads a checkpoint. A second recovery knows nothing of the first, and continues from a current backed replica.
The guest then read an outdated block beside current ones, which is no state that the disk ever had.

**Cause.** After a recovery, a backed replica took the latest checkpoint in the bucket. A source with a later stamp than a block's bound counts as having every batch up to that bound.
A recovery raises the epoch by 1,024, whatever batches its copy lacks.

**Fix.** The chains of a disk form a tree, and each replica and manifest stores its path in it (`replicastore/lineage.go`, cluster version 3). A device begins a branch with a random ID
when it attaches after a recovery, and notes where the previous one ended. Each batch carries the result, so it reaches new replicas and is durable with the progress that it describes.
One rule remains: a checkpoint or an unrecorded copy counts as a source at the last stamp that it shares with the replica. The bound of each block then decides, also for a repair.
Values with later stamps are dropped first, because two recoveries can give one stamp to different writes of a block, and an equal stamp otherwise counts as proof.

Among the proven checkpoints, one without foreign batches comes first, and the others take turns. That affects only how soon the blocks arrive.

| Tried before | Why it failed |
|---|---|
| Accepting only epochs within 512 of the bound | An independent test (a model) recovered one chain twice while a replica stayed backed, which refused its only checkpoint. Independent recoveries also share epochs. |
| Preferring those, and else comparing 16 extents with the replica's own writes | The sample cannot see an absent block, nor tell two chains that end at one stamp. The preference also stuck to a snapshot of abandoned writes. |

| Considered | Why not |
|---|---|
| The lineage in the record | The recoveries in question have lost the record. |
| A branch for each attachment | It would also cover old data directories, but a crash loop would push the bound's branch out of a bounded list. |
| Random epochs after a recovery | Stamps would be unique, but a manifest would still not show where its chain left another. |

**Cost.** Each batch and journal record of a disk that was ever recovered, or has had 1,024 epochs, grows by about 70 bytes, and by about 20 for each further recovery. Other disks pay nothing.
A checkpoint that is more than 8 recoveries away from the replica is refused. So is one without a lineage that the former rules would have guessed right; see below.

**Tests.** `TestOnlyCheckpointIsNotUsedIfItLacksAbsentWrite`, `TestEqualStampsOfIndependentRecoverySupplyNoBlock`, `TestCommonStampCoversOnlySharedBatches`, `TestSurvivingRecordProvesCheckpointWithoutLineage`,
and the earlier ones in `unrecorded_copy_test.go`.

## What remains

`second-recovery-at-version-2`: data of version 2 has no lineage. It is proven only by an epoch below 1,024, which no recovery precedes, or by a surviving record. Otherwise the checkpoint is refused,
the reads wait, and `evac status` says why. The objects stay, so `evac cluster restore` into another cluster still gets them. `TestBackedReplicaUsesItsCheckpointAfterSecondRecovery` is marked as expected to fail at version 2.

Hosts that all start from [old data directories](../../docs/data-directory.md#copies) continue a chain without a recovery, and so without a new branch.

## Later

`second-recovery-at-version-2` is closed: the operator names the replica and the checkpoint together. See [collect, plan, apply](collect-plan-apply.md).
