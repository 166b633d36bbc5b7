# A refused restore of a snapshot left its VM stopped

**Found by** an independent test of snapshots (a model), on real processes.

**Symptom.** `evac vm snapshot restore` of a snapshot that was larger than the disk stopped the VM, failed, and left it stopped.

**Cause.** The command took every `failed_precondition` for "the VM runs".

**Fix.** That refusal has its own value of `Evac-Refusal`, and comes after the other checks. After a later failure or an interruption, the command starts the VM with the revision of its stop, which only succeeds if no import has begun.

**Cost.** None.

**Tests.** `TestRefusedSnapshotRestoreLeavesTheVMRunning`, `TestSnapshotRestoreTellsARunningVMFromOtherRefusals`.
