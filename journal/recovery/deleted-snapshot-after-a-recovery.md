# A recovery brings back a deleted snapshot, which stops the collection of objects

**Found by** an independent test of recoveries (a model), on real processes.

**Symptom.** A voter was off while a snapshot was deleted and its objects were collected. After `evac recover` from that voter, the snapshot was listed again, the bucket grew with every checkpoint,
and `evac status` reported `checkpoints_failing`. No data was lost.

**Cause.** The surviving record still has the pin, and `Collector.CollectGarbage` deletes nothing unless it can read the manifest of every pin.

**Open** as `deleted-snapshot-after-a-recovery`. No fix was tried. The collection could skip a pin that precedes `Checkpoints.FirstVersion`, whose objects are never candidates.

**Test.** `TestCollectionContinuesAfterRecoveryOfDeletedSnapshot` is marked as expected to fail.

## Later

The collector now skips a pin below `FirstVersion`, and the plan of a recovery that rebuilds the disk's group drops each pin whose manifest the bucket lacks. See [collect, plan, apply](collect-plan-apply.md).
