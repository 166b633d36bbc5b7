# What `evac vm recover` refused or only claimed

**Found by** independent tests of the disks and of the operator's tools (models), and by a review of the replica lifecycle.

| Symptom | Cause | Fix |
|---|---|---|
| It exited with 0, and the disk stayed lost. | It returned once a merge was possible. | It returns once a replica is trusted and the record is not lost. |
| It refused a removed copy that had every write. | Nothing proves that no write has bypassed such a copy. | With `--accept-data-loss` it adopts one that lacks no batch known to be acknowledged, and names the host. |
| It refused volume snapshots, against its documentation. | A later checkpoint proved them outdated. | One of them becomes a backed replica of that checkpoint, after a listing of its objects. |
| After the loss of the disk's group it refused a resyncing copy. | A new record needed a whole copy. | The record names a pair for a merge. |

A record must have a complete replica, so the last case names a host that does not exist. Naming the resyncing source instead would exclude it from the merge.
Lowering `Record.Acknowledged` for the snapshots was rejected: it would serve data that is known to be old beside a newer checkpoint.

**Cost.** The command takes as long as the merge, and fails after two minutes while that continues. The checkpoint case needs cluster version 3.

**Tests.** `TestForcedRecoveryFailsUntilMergeHasEnded`, `TestOperatorRestoresFormerCopy`, `TestOperatorRecoversSnapshotsThatPrecedeCheckpoint`, `TestLostGroupIsRebuiltFromResyncingCopy`.
