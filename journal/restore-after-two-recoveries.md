# A restore that took the abandoned history

**Found by** an independent test of the operator's tools (a model). Two sides of a cluster were recovered separately, and then joined. After later writes and snapshots the cluster was lost.
Six of eight VMs were restored without those, and the command exited with 0.

**Cause.** A recovery's time gives the versions of its checkpoints, but not which recovery prevails. The restore takes the highest version.

**Fix.** The rule for [old directories](old-directory-deletes-objects.md) had an exception for this case, which is gone. Beside higher versions a disk uploads nothing, its snapshots fail,
and `evac status` reports `checkpoints_failing`. `evac vm recover` continues above those versions. An uploader of a recovered disk checks before each upload.

**A first fix failed.** The uploader continued above the other versions by itself. A second test (a model) then started hosts from directories that preceded a later recovery. They made their
outdated disks the latest checkpoints, and a restore returned those. The bucket is the same in both cases, so only the operator can choose.

**Cost.** That command for each affected VM, and a listing per checkpoint of a disk that was ever recovered. An idle disk notices the other history only in its hourly sweep.

**Test.** `TestOnlyAnOperatorContinuesCheckpointsAfterThoseOfAnotherRecovery`.

## What remains

`restore-after-two-recoveries` stays open. Until `evac vm recover`, the abandoned history has the spec and the highest version in the bucket. A restore returns that disk, starts the VM
if it ran in that history, and exits with 0. `TestClusterRestoreStartsNoVMOnTheHistoryOfAnAbandonedRecovery` shows it.
With real processes, 3 of 8 VMs ran on such a disk (one run).
