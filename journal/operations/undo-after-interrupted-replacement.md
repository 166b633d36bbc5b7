# An undo after an interrupted replacement reverted the update before it

**Found by** a review of the code (a model). It was not shown on real processes.

**How it shows.** `evac apply` replaces every VM of one entry, and is interrupted while it waits for them. `evac rollout undo` with a wider selector then gives the other VMs their disks from before an earlier update.

**Cause.** A replaced VM took its [pending update](pending-updates.md) with it. The command gave the update to the new VMs only afterwards, with its canceled context.

**Fix.** The deletion of a replaced VM stores its pending update in the replacement, and the new VM's first record has it, also if the cluster resumes the creation. That is one more field of format version 5.

**What remains.** A VM with a lost disk has no pending update to pass on, and an update whose VMs were all deleted leaves no trace. The events of those VMs name no update, so they cannot tell a later
update from a pruned member of the same one.

**Test.** `TestReplacementInheritsThePendingUpdate`.
