# Disks while many hosts are slow at once

## Problem

A run on 400 hosts with 6,000 VMs collapsed in its setup, without any fault. When all disks were seeded at once, the machines' shared network
queued packets without losing them, and the median round trip grew to 1.9 s. Within 8 s the writers removed 1,936 members on 238 different hosts. They changed members
15,000 times in 150 s, and leaders added 4,285 replicas. Each change is a Raft commit that wakes a group. The first protocol had passed the same setup.

[The rule for removals](log-members.md) compared a member with two others of the same disk. That protects against a slow writer, and against hosts that are all equally slow. It fails
when queues differ: many disks then have two fast members and a slow one. The code showed five more reactions that turn delay into load:

- A log of two members raises its commit limit through Raft for every write.
- Each disk sent 40 probes per second to a late member, and read its record twice per second while a write waited.
- A new replica's host had 1 s to answer. It created the replica, answered late, and the leader tried the next host. That fits the 3,595 replicas that were deleted without a write.
- A placement took the hosts that answered within 40 ms of the first, and so those with short queues. Together with the unused replicas, that fits the 81 replicas on some hosts
  against a mean of 45. Neither cause was confirmed in that run's logs.
- If no host answered within 1 s, the placement went on to ask the whole fleet.

## Options

| Option | Verdict |
|---|---|
| A timeout of 1.5 s again | Rejected. It gives up the stall of 200 ms after a crash, and queues can be longer. |
| Only a budget of changes per agent | Rejected on paper. One removed host per agent, on 400 agents, is a third of that storm. |
| Estimate the delay from the age of a heartbeat's echo, and excuse silences for disks only | Built first. It ended the changes, but saw no outbound delay below 500 ms, and left the elections. Replaced by [the round trips](../hosts/recovery-from-delay.md) that all components use. |
| Use only the delay factor of those round trips | Not enough; it is the baseline below. It follows the majority of peers in steps of 250 ms, and a removal needs only 150 ms on a minority. |
| A common delay, one verdict per host, and budgets | Built. |
| Keep a removed member out while the network is congested | Rejected on paper. A log of two costs a Raft commit per write, and has one copy less. |

## The rules

- The *common delay* is the round trip that an eighth of the peers, and at least two, have reached in the last 10 s. It is zero below 100 ms. A dead host has no round trip, so it does not count.
- A member's timeout is at least 20 times the common delay, and so is the wait before a blocked writer reads the record. Requests, and the reads that count towards a replacement, get four times that delay more.
- One verdict on a host holds for all disks of the writer's host. A verdict on a further host waits for a backoff of 2 to 60 s with jitter, unless the previous host has gone silent.
  A member returns only after 1 s in which no disk has found its host late.
- A host gets one probe per 25 ms for all disks, and none while there is a common delay.
- A leader's host tries to replace two merely lagging replicas per second. Rebalancing, and moves of fills that are not urgent, wait while most round trips exceed 500 ms. Losses and notices have no budget.
- A placement waits for the usual round trip.

The price: writes wait for slow members. Of several hosts that stop together, only the first leaves the logs after 200 ms, and the others after 1.5 s.

## Measurements

`go test ./internal/disk/diskservice -run Congested -v` simulates 12 hosts with 24 disks that each write twice per second. For a minute the queues of some hosts drift between zero and a maximum.
Cells have the range of three runs without, and then with these rules. Both have the scaled timeouts of Raft and the heartbeats. The test keeps the first and the last row.

| Slow hosts, longest queue | Member changes | Added replicas | Changes of groups, on all voters | Thousand packets | Writes |
|---|---|---|---|---|---|
| A third, 0.5 s | 219-221; 0-4 | 15; 0 | 12,800; 0-118 | 223-225; 43-45 | 2,240; 2,090 |
| A third, 2 s | 325-336; 3-5 | 22-24; 0 | 17,000; 64-134 | 261-263; 34-35 | 1,780; 1,275 |
| Half, 1 s | 4; 0 | 0; 0 | 130; 0 | 67; 34-36 | 1,468; 1,468 |
| Five of six, 2 s | 0; 0 | 0; 0 | 0; 0 | 69; 18 | 657; 657 |

At round trips of 0.8 s, the six replicas of a revoked host had successors after 2.4 to 2.5 s, against 6 to 11.5 s before. Those of a crashed host had them after 11.6 to 11.8 s, against 11.6 to 14.9 s.

The first version of the test slowed five of six hosts. With the original timeouts of Raft and the heartbeats it showed 91 to 113 changes, 22 to 27 additions and up to 82 extra replicas.
The scaled timeouts alone made it pass, and hid that a slow minority is the worse case.

Adding the delay to the unlimited timeout of a checkpoint's upload first overflowed, and so failed snapshots. One scenario with a latency of up to 60 ms found that.

The rules were not measured one by one. With two disks per host the backoff between verdicts hardly applies, so only unit tests cover it and the placement. Slow storage does not raise the common delay.
