# An adopted replica that counted as full

**Found by** the [review of the checkpoints](../backups/checkpoint-review.md), by reading. The status overstated a replica that still needed the store.

**Cause.** An adoption recorded every replica without a backing.

**Fix.** A second command records the backing if the replica has absent blocks. It needs no new format, but a crash between the two
leaves the former error until the fetch has ended.

**Tests.** `TestAdoptedReplicaWithAbsentBlocksIsRecordedAsBacked`.

## Later

The adoption and the backing are now one command. See [collect, plan, apply](collect-plan-apply.md).
