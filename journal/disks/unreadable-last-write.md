# An unreadable block of the last write kept the whole disk on its host

**Found by** an independent test of the disks (a model), on real processes. 6ef76d0 has the bug too.

**Symptom.** Reads of one block of a sole replica's last write return `EIO`. The host restarts, others join, and it gets a notice. No rebuild copied anything, and the disk was lost at the deadline.

**Cause.** After a restart, a replica does not know that its last batch is acknowledged. A rebuild appends that batch before it copies any extent, and `ReadChanges` failed for the unreadable block.
Only a corrupt block had a way past that step.

**Fix.** A host with a deadline returns such a block as corrupt. The [rules for a corrupt batch](former-copies.md#rules) then apply: every other copy is asked first.
The block keeps its stamp, so the rebuild still takes its value if a later read succeeds, and gives it up only in the last 10 s.

**Rejected, not built.** Doing so without a deadline would let a short outage of a device put corrupt blocks into other replicas, although waiting loses nothing.

**Cost.** Under a notice, a transient read error is sent as corruption too, unless one immediate second read succeeds. The block is then corrupt on a replica that appends the batch, until a
later read of the source repairs it. In the reported case, the next start of the VM waits 30 s for the revoked host, as beside a corrupt batch. No message changes, so the fix also holds at cluster version 2.

**Test.** `TestDiskLeavesItsHostAlthoughItsLastWriteIsUnreadable`.
