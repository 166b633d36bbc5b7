# A restore that took the abandoned history

**Found by** an independent test of the operator's tools (a model). Two sides of a cluster were recovered separately, and then joined. After later writes and snapshots the cluster was lost.
Six of eight VMs were restored without those, and the command exited with 0.

**Cause.** A recovery's time gives the versions of its checkpoints, but not which recovery prevails. The restore takes the highest version.

**Fix.** An uploader of a recovered disk lists its objects before each upload and in each sweep. If another recovery has higher versions, the checkpoints continue above them, with a whole upload.
No object of either history is deleted. That waits until every replica is full, because a backed one would fetch from the highest version meanwhile. An uploader does it at most once per hour, since both
sides may still run. While it waits, `evac status` reports `checkpoints_failing`.

**Cost.** A listing per checkpoint of a disk that was ever recovered. An idle disk whose uploader ran throughout notices the other history only in its hourly sweep.

**Test.** `TestCheckpointsContinueAfterThoseOfAnAbandonedRecovery`.
