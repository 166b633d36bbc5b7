# The handoff: who commits, and what the other two groups have to know

## Problem

A VM has three Raft groups (VM, disk, address) that cannot commit atomically. A handoff has to move
all three, fit in a pause of tens of milliseconds, and stay safe when any party stops at any step.

## Options

| Option | Commits before or in the pause | Outcome |
|---|---|---|
| Record the successor epoch in the disk and address groups before the pause, then commit in the VM group | 3 before, 1 inside | The starting design. Not built. |
| The source proposes the commit after the target's confirmation | 1 before, 1 inside | One more one-way trip in the pause. A source that dies after its last page loses a VM whose complete copy exists. |
| **The target proposes the commit; the disk and address groups follow afterwards** | 1 before, 1 inside | Chosen. The commit has since [left the pause](confirmed-handoff.md). |

The successor records turned out to protect nothing. A node claims an epoch only after the VM group
has committed it, so a gateway may accept any authenticated epoch that is at least the one it has a
lease on. A forced takeover still ends that lease, because it commits a still higher epoch in the
address group. The disk needs one commit after the resume either way, and only disk I/O waits for it.
Dropping the records removes two commits per migration, and their cleanup after an abort.

The first end-to-end run, six agents on loopback, paused a 64 MiB guest for 3.3 to 4.1 ms.

## Details that were wrong at first

- **Who picks the migration's epoch.** If the group allocates it, a `BeginMigration` that timed out
  can apply after the source has given up, and nobody knows which epoch to abort. The source now names
  `LastEpoch+1`, and `AbortMigration` burns that number even if the begin has not arrived.
- **Refusing an assignment.** An owner without room first answered with `Release`. Reading the code
  for delayed commands showed a hole: room appears, a second sync boots the guest, and the old
  `Release` then applies. The next owner skips the lease wait because a release promises that the
  guest has ended, so two instances can send. `Decline` is now a separate command that is rejected
  once the epoch has booted.
- **One boot per epoch.** The boot ID is committed before the guest starts. That makes a late sync
  harmless, and gives every boot ID change its event by construction.

## Forced takeover always waits for the lease

Waiting for every gateway's acknowledgement would save about 3 s per failover, but needs the set of
gateways in consensus and a way to remove dead ones. Gateways are not registered at all; most of the
lease [overlaps the failure timeout](../hosts/failover-time.md) instead. An orderly stop, such as a missed
deadline, waits for neither.

## Moving onward during post-copy

A VM that is still arriving may begin its next pre-copy, so the two transfers overlap on the two
directions of the host's link. Its next cutover waits for the last page. A chain of page sources was
left out: it would make the VM depend on two hosts under notice instead of one. A VM with standby
pages waits for the last page before it begins.

## An election inside the pause

With standby pages all of a host's VMs cut over within two seconds of the notice. In `faults`, three of four
runs then failed the pause limit, for two reasons:

- The crashed target also led another VM's group. That VM was parked for 684 ms until the election ended. The
  source now has the target reach a leader with a quorum just before it parks, and continues the pre-copy if
  that took long. A remaining gap of 240 ms in the first regression test looked like a stale leader hint,
  but was the packet interval of its idle guest.
  Only a leader that dies in the remaining milliseconds can stretch the pause.
- The checker charged a retry with the 1.2 s pause of the attempt whose target had crashed, because the retry
  starts as the guest resumes. That gap now counts only for the failed attempt, which is listed apart.
