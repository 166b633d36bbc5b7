# A revived VM that the bucket still called deleted

**Found by** a reading of the [deletion markers](restore-of-deleted-vm.md) (a model), and shown in the simulation. `evac recover` ran on a survivor that had missed a
deletion. The VM was back, but the restore of a cluster omitted it without a word.

**Cause.** The collector removed such a marker only after ten minutes, because it listed the VMs before the markers and could not tell it from a new one.

**Fix.** The leader of a VM group that has had a forced recovery reads the marker with the VM's document. If a later read of the record shows no deletion, the marker is
outdated and is deleted. A failure is `checkpoints_failing`.

**Cost.** One more get per 30 s for each VM that was ever recovered.

**Tests.** `TestBucketListsAVMThatARecoveryHasRevived`.
