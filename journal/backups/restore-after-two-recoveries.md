# A restore that took the abandoned history

**Found by** an independent test of the operator's tools (a model). Two sides of a cluster were recovered separately, and then joined. After later writes and snapshots the cluster was lost.
Six of eight VMs were restored without those, and the command exited with 0.

**Cause.** A recovery's time gives the versions of its checkpoints, but not which recovery prevails. The restore takes the highest version.

**Fix.** The rule for [old directories](old-directory-deletes-objects.md) had an exception for this case, which is gone. Beside higher versions a disk uploads nothing, its snapshots fail,
and `evac status` reports `checkpoints_failing`. `evac vm recover` continues above those versions. An uploader of a recovered disk checks before each upload.

**A first fix failed.** The uploader continued above the other versions by itself. A second test (a model) then started hosts from directories that preceded a later recovery. They made their
outdated disks the latest checkpoints, and a restore returned those. The bucket is the same in both cases, so only the operator can choose.

**Cost.** That command for each affected VM, and a listing per checkpoint of a disk that was ever recovered.

**Test.** `TestOnlyAnOperatorContinuesCheckpointsAfterThoseOfAnotherRecovery`.

## The restore before `evac vm recover`

The abandoned history still had the spec and the highest version, so a restore started the VM on it and exited with 0. With real processes, 3 of 8 VMs ran on such a disk (one run).

**Fix.** A host that finds such a checkpoint stores its version as `diverged/DISK`. A restore takes the same checkpoint as before, but reports the VM and leaves it stopped.
A later checkpoint outdates the marker, and the collection removes it once the disk's record has the last stored checkpoint. The lower bound on the version differs between two recoveries
and is read back every 30 s, so an idle disk notices the other history too. At cluster version 2 that bound is now stored for each recovered disk, and no longer overwritten by an outdated record.

| Rejected | Why |
|---|---|
| Restoring the history that stored the marker | Old data directories store it too, which is the failure of the first fix. |
| The parent's version in each manifest | It shows two histories, but not which one went on. Every later restore would be reported, also where the later recovery has prevailed. |

**Cost.** One more listing per collection, and one more read per restored VM. After old directories of a recovered cluster have run, its VMs are reported although they get the right disks.
The marker lags like the spec: a cluster that is lost within 30 s of the other history's end, or that cannot reach the store, may leave none. The previous release neither stores nor reads it.

**Tests.** `TestClusterRestoreStartsNoVMOnTheHistoryOfAnAbandonedRecovery`, `TestClusterRestoreAcceptsTheHistoryThatAnOperatorHasChosen`, `TestReportOfADivergenceEnds`. The marker has since become a field of the [head](head-object.md).
