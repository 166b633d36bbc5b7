# A lost journal frame of an unknown replica

**Found by** an independent test of the disks (a model), on real processes. 6ef76d0 has the bug too.

**Symptom.** The only host of a fleet loses power within a second after a VM's last write, and the sector with that record's header is zeroed. Records of another VM follow it.
The first VM started and read the value from before its acknowledged write.

**Cause.** The replay knew that it had lost a synced frame, but marked a replica only if its record numbers had a gap or an invalid frame named it. A last record without a header shows neither.
The [witness](volume-snapshots.md) lags by a second, and a sole replica was trusted because all recorded replicas had answered.

**Fix.** The replay counts the missing frame numbers. Unless the gaps and the invalid frames account for all of them, it sets `State.MayLackRecords` on each replica without a frame after the last loss.
Such a replica is trusted only if another one, its writer or the disk's final stamp confirms it, or after `evac vm recover`. The mark is stored, because the next start has an undamaged journal.

| Rejected, not built | Why |
|---|---|
| Mark those replicas as having lost records | One sector would make every idle replica of the host unusable, including merge sources and last complete copies that a peer can confirm. |
| Name the owners of earlier frames in each frame | Any bounded list can be lost with them, so the rule above would still be needed. |

**Cost.** One stored field, from cluster version 3. After such damage, the other idle disks of a fleet of one need `evac vm recover` too, unless their VMs were stopped.
Version 2 cannot store the mark, and takes the first rejected option.
A lost frame of a replica whose deletion is in the journal has the same effect, because the replay attributes frames only to existing replicas. The marked replicas keep their data.
This follows from `hasUnattributedLoss`, and has no test.

**Tests.** `TestEveryReplicaThatLostAFrameIsMarked`, `TestReplicaThatMayLackItsLastRecordNeedsConfirmation`.
