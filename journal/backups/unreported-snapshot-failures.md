# Scheduled snapshots that failed unreported

**Found by** an independent audit of the store's contract (a model). With a refused access key and an idle disk, 71 attempts failed in 90 s beside a clean status.

**Cause.** Only the tasks of the replicas reached the status.

**Fix.** Every background task of package `backup` keeps its last result, and the host reports the oldest failure as `checkpoints_failing`.

**Tests.** `TestStatusReportsFailingSnapshotsOfAnIdleDisk`.
