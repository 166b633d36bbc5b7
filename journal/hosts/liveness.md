# Liveness: echoed timestamps on aligned ticks

## Problem

An agent shares Raft groups with up to 180 hosts and must idle under 2% of a core. Elections need a
verdict in about 1.5 s, and gossip takes 12 s or more. A host that can send but not receive must
count as failed, and a host that was itself frozen must not conclude that everyone else has died.

## Options

| Option | Assessment |
|---|---|
| One-way heartbeats | Cheapest, but blind to one-way partitions. Not built. |
| Ping and reply | Four datagrams per interval when both hosts watch. Not built. |
| Each heartbeat echoes the peer's latest send time | Two datagrams per interval, and proves a round trip. Chosen. |

Two simpler contact rules were discarded on paper. Taking the echoed time as the contact time gives
1 s of silence between healthy hosts, so one lost datagram reaches the 1.5 s timeout. Counting
contact only when the echo advances does the same with aligned ticks, because two ticks race and the
echo repeats. The rule is `min(arrival, echoed time + 750 ms)`. Its cost is that the loss of only the
outgoing direction is detected up to 750 ms later.

Silence is measured on a clock that counts at most 600 ms between two readings. A status query that
runs before the timer after a freeze therefore needs no special case.

## Measurements

CPU of one process (getrusage), three samples of 5 or 6 s, loopback, on a shared 32-vCPU AMD EPYC
virtual machine. The peers ran in a second process. No Raft node was running.

| Process | % of a core |
|---|---|
| Liveness alone, 180 peers | 0.84 to 1.04 |
| With gossip and 15 ports; 1 peer, no gateway | 0.52 to 0.78 |
| With gossip and 15 ports; 41 peers, 2 gateways | 0.91 to 1.23 (three runs) |
| With gossip and 15 ports; 180 peers, 12 gateways | 1.72 to 2.46 (two runs) |
| The same with GOMAXPROCS=4 | 1.57 to 1.71 |
| 180 peers, 12 gateways, gossip every 500 ms to 6 nodes | 1.99 to 2.17 (1.94 to 2.46 beside it) |

The guess that datagrams dominate was half wrong: a process with one peer already uses 0.6%. At full
size the budget has no slack on this machine. The slower gossip tick gains about 0.2 points but
delays every metadata change, so it was not adopted. Not tried: sendmmsg for the tick, and unaligned
ticks, so the gain of the alignment by itself is unknown.

## Silence that a voter has not witnessed

All switch ports were down for 20 s, and one zone's came up 2.5 s after the others. A third of the VMs restarted: the voters had counted their
own isolation, and the leader waited only 1.5 s after it regained a quorum.

| Option | Verdict |
|---|---|
| The leader waits 4 s after its first quorum check | That check follows the election, so every ordinary failover would take about 2 s longer. |
| Stop the clock while no peer at all answers | Zones that stay connected internally defeat it. |
| Each voter counts only while it is in contact with a majority of the group | Chosen. After a crash the other voters have been in contact all along, so nothing changes. |

The count restarts with each loss of that majority. Adding up the intervals would charge the owner for the half second before the outage,
which is most of the margin in this case.
