# A restore beside a running cluster succeeded for a stopped VM

**Found by** an independent test of the operator's tools (a model), on real processes.

**Symptom.** An operator stopped a VM and restored it into another cluster at once. The command exited with 0, and the disk lacked the last write, which reached the bucket later.

**Cause.** The heartbeat was only observed before a start. It is also the only evidence that no later checkpoint will follow.

**Fix.** It is observed for every VM, unless `--stopped` is given. The command then says that the source may still run.

**Cost.** A restore of only stopped VMs takes at least 20 s.

**Tests.** `TestClusterRestoreOfAStoppedVMFailsBesideItsRunningSource`.
