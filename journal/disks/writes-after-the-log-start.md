# The writes after the start of an open log

## Problem

An independent check lost disks under `EVAC_DISK_LOG=1` in three ways, each of which the first protocol survives. All three have one assumption: that the
writes after `Log.Start` are the members' concern, and that a working writer keeps the members safe. `Log.Start` moves only with a change of members, so on a
healthy disk it is zero or the last attachment, and nearly every write is after it.

| Loss | Cause |
|---|---|
| All three members crash, and one volume returns under a new host ID or without its manifest. The host deletes that last copy. | Three empty spares had every write up to a `Log.Start` of zero, which counted as evidence. |
| All members are revoked while the writer is cut from their successors, stuck in a takeover or suspended for a migration. Nothing crashes. | Replicas outside the log copied only up to `Log.Start`, and the leader never closed the log of a running writer. |
| The only holder of the latest writes is revoked while the holders of the earlier ones are down. | A lost disk got no new replica. |

## Rules

1. **A copy is deleted only beside two that have every write of it.** `Status.HasLaterWrites` adds the part after `Log.Start`, for the leader and for the host.
   A member in its recorded incarnation may have the last entries pending. For an orphan, whose stamps are unknown, only such members or a closed log count.
   A member with a hole or with damage no longer counts either: its `CompleteThrough` of zero had passed a `Log.Start` of zero.
2. **Every replica that stays follows the commit point.** If the writer has not added it after 5 s, the leader sends it a probe with the highest `Applied` of the log's
   writer. That opens a hole, and the ordinary fill does the rest. The model always had copies without a precondition; the code had not.
3. **The leader closes a log that its writer cannot move.** That is a log which a takeover has frozen for 2 s, or one whose members all end within 30 s beside two successors.
   Those count although the writer reports them as lagging, and no takeover opens a log on leaving replicas alone.
4. **A lost disk gets replicas while a leaving host answers for it.** A part of the history is worth as much as the rest, which may return.

## Options

The rejections are by argument.

| Option | Verdict |
|---|---|
| Count only members as evidence | Rejected. It depends on a role, and still counts a member with a hole. |
| Rule 2 alone | Not enough. The last entry of a suspended or fenced writer stays pending, and a log whose members are gone has no provable end, so every VM would need an operator. |
| Rule 3 alone | Not enough. The whole disk would have to move in the last 30 s, and a single restarted member cannot close a log. |
| Close the log as soon as the notice arrives | Rejected. The guest's reads would stop for the whole notice, and a busy writer could lose its log during every wave. |
| Suspend a stuck takeover before closing | Rejected. The device attaches again at once, which voids the leader's compare-and-swap. The leader uses the takeover's own attachment instead (`sharesAttachments` in the model). |
| Start rule 2 after 1 s | Run. The copy then precedes the ordinary closing of a dead writer's log. It lost nothing, but ended before the crash in `OperatorRestoresFormerCopyAfterUnfinishedTailCopy`, which needs an unfinished one. With 5 s the ordinary cases keep their order. |
| Always add replicas to a lost disk | Rejected. A new replica counts as a possible source until its fill is blocked, so each addition ends the report of the loss for 30 s or more. |

## Why 10,000 seeds missed them

- **No seed moves a volume or loses a manifest.** An unlisted copy was therefore always a former replica, whose removal had just moved `Log.Start` past its writes. The model had the same gap, and
  now has the step `moves`. The mutation `count-nonmember-as-evidence` is the old rule.
- **The check excuses the second and third loss.** A host that still has a replica at its deadline counts as destroyed, and a missing block after two destructive faults passes. A failure to
  evacuate was so counted as a fault of the environment. Once the seed's budget of destructions is spent, the deadline is not enforced at all.
- **Faults are short and single.** A partition cuts one link or isolates one host until the next repair, and a takeover soon replaces a stuck writer. These losses need a writer that
  runs and is cut from exactly the successors for a whole notice, or a notice after 30 s of unavailability.
- **The model has no deadlines.** It proves that a completed revocation loses nothing, and not that a revocation completes.

## What remains

- An acknowledged entry stays pending for up to 1 s, and then ends with members that crash. [Those that leave](answers-that-outlast-a-member.md) pass it on.
- The losses beside [a cut leader](leader-without-spares.md), beside one writable successor, and [in a salvage](../recovery/branches-of-a-log.md#what-the-tests-changed) were fixed later.
- The seeds still have the gaps above. The scenarios `ReplicasOutsideOpenLogJustifyNoDeletion`, `DiskLeavesRevokedMembersThatItsWriterCannotReplace` and `LastWritesOfLostDiskLeaveTheirRevokedHost` cover these losses.

## Results

Only the last commit of the series was tested, at a load average of 60 to 260. No seeds beyond the default ones ran, and no real programs.

| Test | Result |
|---|---|
| The new scenarios, 29 variants | Passed four times each. |
| All of `diskservice`, without the open scenarios | Passed once. |
| `diskservice` with `-race` | `TestRandomFaults` passed once; the rest was stopped unfinished. |
| `replicaserver`, `diskleader`, `takeover`, `diskprotocol` and `diskclient` with `-race`; the simulation's `TestDiskLog` tests | Passed once. |
| The model's short searches, `repair` and `conversion` | Passed once, with 1 s in rule 2. |
| An independent run with a cut writer that is one of three voters, with 1 s in rule 2 | **The disk was lost in 4 of 15 runs.** That fits a writer that leads the group, which was not verified in those runs. |
| The same check with three full members, a crashed writer and one writable successor | **The disk was lost.** |
