# When a writer removes a member from its log, and takes it back

## Problem

In the first protocol every write waits 1.5 s for a silent replica, because a removal is expensive: the copy becomes a former one and needs a resync.
With a log, a removal is one Raft commit, and the replica later copies only what it has missed. The timeout can be short. But a short timeout lets a
slow writer blame healthy replicas, and a replica that answers polls but cannot sync stalls the writes at each return.

## Options

| Option | Verdict |
|---|---|
| Remove on any error or timeout | Rejected on paper. After an outage of the writer's own link all members have failed, and the third to answer again would be removed. |
| Remove only a member that lacks a round which two others have | Built. It is the only rule for faults. An idle writer sends a probe when a member's host becomes suspect or restarts. |
| Let the leader time how long a replica is outside the log | Rejected. A writer with two members cannot remove the silent one, so the record would show nothing, and a new leader starts its timers again. |
| Let the writer mark a slow replica as leaving | Rejected. In a cluster of three hosts the mark would stay for good. |
| A report `IsLagging`, which the writer sets and clears | Built. The leader treats such a replica like one on a failed host. |

The first lag timeout was a flat 100 ms. A writer that lost 10% of its packets then removed healthy members in two of four runs of a minute: one retransmission by TCP
takes 200 ms, and hits one connection at a time, so the comparison with two others does not help. The writer now sends a datagram per tick to a member that is behind.
The timeout is 200 ms if the host answers none, and 1 s otherwise; no run of 25 then changed the record. That alone would never remove a member that always needs 700 ms,
so the short timeout also applies after a verdict of `replicalag.Detector`, and for a minute after a removal.

Both timeouts grow to 20 times the recent wait for the second acknowledgement, and while the writer's host is slow; `replicalag` computes that for both protocols.
Lag is counted in ticks, and the time until a report in successful reads of the record, so neither a freeze nor a partition of the writer counts.
A removed member stays out for 1 s, and twice as long after each further removal. It is reported after 10 s outside, or after 1.5 s if fewer than two members work.

## Measurements

Simulated time, one-way latency of 0.1 to 0.5 ms, one write every 50 ms, and the group's voters outside the log (`go test ./internal/disk/diskservice -run 'Slow|Silent' -v`):

| Fault | Result |
|---|---|
| One member is partitioned for 2 s | One write takes 201 ms, the next slowest 1 ms. The member returns. |
| One member needs 700 ms per sync | Writes wait for it for 30 s. In the next minute 5 are delayed, by up to 201 ms, and the replica is replaced. |
| The writer is partitioned for 3 s, runs once per 900 ms, or loses 10% of its packets | The record does not change in a minute. |
| All members need 0.4 to 1.2 s per sync | The record does not change in a minute. |

On eight real agents in network namespaces, one client per VM wrote a block every 2 ms while a holder was paused with `SIGSTOP`, or lost its link and was killed. That holder
led none of the disks' groups. In 8 faults at a load average of 30 to 65, the slowest write of 13 disks took 204 to 214 ms. In 8 faults at a load average above 100, it took up to
300 ms for 9 of 14 disks, and 389 to 735 ms for the others.

## The leader of the disk's group

If the silent member also leads the group, the removal waits for an election, which starts after 1.5 s.

| Option | Verdict |
|---|---|
| A faster election for disk groups | Rejected. A pause of 200 ms would wake every group of the host. |
| Lead from the owner | Rejected. Every migration would move the leader, and every failover would need an election. |
| Move only the disk group's leader | Rejected. It follows the leader of the VM's group, which changes its voters. |
| Move the VM group's leader to a voter without a replica | Built, in the reconciler. A leader on the owner stays, because its guest stops with it. |

The first version acted on the periodic sync, and so woke groups that had been idle for up to 30 s. A group whose voters all hold replicas, as with three hosts or
groups of three, has no such voter and keeps the longer stall.

## A member whose reads hang

An idle writer sends no round that would expose it. After a read has timed out, the device repeats it in the background, and reports the replica as lagging if that
takes 32 s although its host answers heartbeats.

## An answer from before the removal

A random seed ended with a disk in two zones, two minutes after its last fault. Within 0.1 s the writer had changed the members about 90 times: a crashed replica and a stalled one replaced each other.
Both had answered a poll while an earlier command waited for the Raft group, and the writer kept those answers as long as it had any change to propose. An answer readmits a replica whatever its return delay.
Each removal doubled that delay, so both stayed out for a minute and counted as lagging for another. No write was lost.

A removal now discards the answer. `TestAnswerFromBeforeItsRemovalReadmitsNoMember` failed in 10 of 10 schedules before, and passed in 30 of 30 afterwards.
Four earlier forms of that test passed without the fix, because the answer must arrive during a command that is not the removal.
