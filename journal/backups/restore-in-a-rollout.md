# A restore left a VM stopped whose rollout had shut it down

**Found by** an independent test of the operator's tools (a model), on real processes.

**How it showed.** The cluster was lost while a rollout uploaded a VM's snapshot. `evac cluster restore` exited with 0, and the VM stayed stopped.

**Cause.** The head had only the intent, which a rollout sets to stopped.

**Fix.** The head has the phase of a rollout that has stopped a running VM. A restore or recovery starts the VM if that rollout had not begun to write. Otherwise the disk may belong to the other spec, so the restore fails for that VM and says why.

**Cost.** One field in the head.

**Tests.** `TestClusterRestoreStartsAVMWhoseRolloutWasSavingItsDisk`, and the script `restore-in-rollout-leaves-vm-stopped`.
