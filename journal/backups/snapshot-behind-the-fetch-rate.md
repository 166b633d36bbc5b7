# Snapshots that waited for the fetch rate

**Found by** the [independent check](../testing/independent-check.md) (a model), in which a snapshot took 53 s under a low fetch rate. The simulation then showed that the limit can do that.

**Cause.** The snapshot's own upload is urgent, but waited for the lock of a background upload. That one reads its objects back, and those reads shared the fetch rate with every fill.

**Fix.** An upload is urgent while any caller waits for it or behind it.

**Cost.** Its remaining bytes, with any compaction, pass the fetch rate and outrank other repair. They still yield to guest memory, and are then limited again.

**Tests.** `TestSnapshotDoesNotWaitForTheFetchRateOfARunningUpload`.
