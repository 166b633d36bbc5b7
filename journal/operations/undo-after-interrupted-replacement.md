# An undo after an interrupted replacement reverted the update before it

**Found by** a review of the code (a model). An independent test of the rolling updates (a model) then showed it on real processes.

**How it shows.** `evac apply` replaces every VM of one entry, and is interrupted while it waits for them. `evac rollout undo` with a wider selector then gives the other VMs their disks from before an earlier update.

**Cause.** A replaced VM took its [pending update](pending-updates.md) with it. The command gave the update to the new VMs only afterwards, with its canceled context.

**Fix.** The deletion of a replaced VM stores its pending update in the replacement, and the new VM's first record has it, also if the cluster resumes the creation. That is one more field of format version 5.

**The first fix was incomplete.** `CompareVM` did not report a replacement as a change of the spec. So the command recorded no update for a VM that had never had a rollout, and there was nothing to inherit.
The simulation had set the pending update itself, and therefore passed.

**What remains.** A VM with a lost disk has no pending update to pass on, and an update whose VMs were all deleted leaves no trace. The events of those VMs name no update, so they cannot tell a later
update from a pruned member of the same one.

**Tests.** `TestReplacementInheritsThePendingUpdate`, `TestReplacementChangesTheSpec` and the script `undo-after-interrupted-replacement`.
