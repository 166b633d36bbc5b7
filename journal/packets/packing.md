# Packing by host pair

## Problem

An agent packed only the packets of one VM's batch, and a gateway those of one read. A fleet therefore sent about one datagram per packet, and the
[gateways of 400 hosts](gateway-congestion.md) failed at the packet rate of their machines. In a profile of a busy agent, the Go scheduler took 28%.

## Decision

Each node has one send queue per peer for all VMs, and empties it once per packing interval. The interval grows from zero at 10,000 sent records a second to 0.9 ms at 30,000.
`max_datagram_rate` raises it up to 15 ms. One goroutine of an agent serves the overlay socket and all guests' sockets. The package comment of `internal/route/overlay/tunnel` has the rules.

| Target | Result |
|---|---|
| Twice the packets per gateway core | **1.3 times** with the same 49 hosts. About 2.5 times against 5e8de8cd with 400 hosts, which is mostly the gain of address pools |
| 90,000 packets/s on half an agent core | 0.50 to 0.53 cores at 94,000 through one gateway, from 3.2. **0.92** if each VM uses three gateways, from 3.7 |
| The round trip's p99 grows by at most 2 ms | By 1.5 ms with three gateways. **By 3.2 ms** if one gateway carries all of the host's packets |
| The pause does not grow | p50 17 ms, from 32 ms. Other changes since 5e8de8cd are included |

All figures are from an otherwise idle virtual machine with 32 AMD EPYC vCPUs, in three runs that alternated with 5e8de8cd. Two measurements ran at a time, on 16 vCPUs each,
except for those with 400 hosts and those of the agent's round trip. Nothing ran on a network card.

## Roofline

| Per packet on a gateway | Share in a profile before the other changes |
|---|---|
| One TUN write or read, with one copy and a pass through the IP stack | 47% |
| Its share of a datagram's system call, copy and wake-up, at 0.43 datagrams per packet | 25% |
| Up to ten readings of the clock, one of them a system call | 15% |
| One pass of AES-GCM | 4% |
| One copy into the send queue, or two through the fair queue and the expiry trailer; lookups | 9% |

Perfect packing and no clock would thus give at most 1.7 times that rate. More needs a device without a system call per packet.
An agent needs one write and one read per guest and interval. They take a third of its time now, the scheduler 14%, and the overlay socket 10%.

## Gateway

`BenchmarkFleet`: one core, payloads of 64 to 512 bytes, Zipf-distributed VMs, open loop, MTU 9,001. The peak is the highest rate with under 1% loss and a p99 under 10 ms, in steps of 10%.
A quiet fleet's p99 was already 5 ms, so the peaks are coarse. *Outer* is all packets between the nodes, heartbeats included, per guest packet.

| 49 hosts, 500 VMs | Quiet, 2,000 packets/s: p50, µs | Busy, 100,000: cores | Outer | p50, µs | p99, ms | Peak, thousands/s |
|---|---|---|---|---|---|---|
| 5e8de8cd | 317, 312, 317 | 0.96, 0.96, 0.96 | 0.88 | 644, 433, 545 | 9.0, 4.8, 6.5 | 117, 140, 96 |
| Fixed interval of 0.9 ms | 358, 363, 334 | 0.81, 0.83, 0.82 | 0.67 | 1,661, 1,796, 1,734 | 6.5, 6.4, 6.6 | 154, 170, 140 |
| Adaptive, as in 0ef14bbe | 279, 286, 305 | 0.78, 0.79, 0.83 | 0.69 | 1,524, 1,434, 1,791 | 8.6, 5.9, 8.3 | 154, 170, 140 |

**The two intervals differ for a client that waits for each reply.** In `BenchmarkEcho` its round trip took 900 µs with the fixed interval, 121 to 139 µs with the adaptive one, and 94 to 128 µs at 5e8de8cd.
`Packing.MinInterval` selects the fixed one. The adaptive row includes the rule for overload below; without it, a busy gateway has the fixed interval.

With 400 hosts and 6,000 VMs behind one gateway, 5e8de8cd reached 60,000 and 65,000 packets/s and once no step. This design reached 60,000 once and twice no step. **Packing gains nothing without pools**,
because a pair then has less than one packet in ten intervals.

Two later attempts to repeat this comparison, on a machine with a load average of 160 to 1,500, found no peak in all but one run, because the p99 exceeded 10 ms from the first step.
With 49 hosts and 100,000 packets/s, this design took 0.57 to 0.81 cores in five runs, and 5e8de8cd 0.71 to 0.86 in four. With 400 hosts, 5e8de8cd lost 6 to 100% of that load in five runs.

Each change alone, in an earlier series with an interval of 0.75 ms and clients that slept:

| Added | Cores at 100,000 packets/s | Peak, thousands/s |
|---|---|---|
| 5e8de8cd | 0.98, 0.97, 0.98 | 127, 120, 119 |
| Packing | 0.96, 0.96, 0.95 | 147, 147, 138 |
| Two readings of the clock per packet to a client, and one per batch from clients | 0.95, 0.93, 0.98 | 146, 155, 156 |
| A busy shard sleeps up to 0.1 ms between rounds | 0.79, 0.83, 0.82 | 158, 147, 120, on 0.87 cores |

In `BenchmarkGateway` on one core, other VMs' p99 in a flood was 2.1 to 2.9 ms, from 3.6 to 4.7. On four cores it stayed at 4.1 ms, and bursts of full-size packets reached 5.9 to 7.5 Gbit/s, from 7.4 to 7.9.

## Agent

A drill at scale 1 with 15 process guests on one host, each with 2,900 requests/s on 50 connections. The cores are those of the whole agent over 10 s. A further client measured the round trip of `PING`.

| One gateway | Agent's cores | Gateway's cores | Datagrams per packet | Round trip p50; p99, ms |
|---|---|---|---|---|
| 5e8de8cd | 3.19, 3.19, 3.25 | 2.8 | 0.65 | 0.55; 1.6, 1.4, 1.5 |
| First packing, MTU 9,000 | 1.99, 1.95, 1.97 | 0.89 | 0.086 | |
| One goroutine, interval by packet rate, 0.75 ms | 0.56, 0.54, 0.42 | 0.68 | 0.036 | |
| The same with MTU 1,500 | 0.62, 0.52, 0.59 | 0.73 | 0.20 | |
| 0.6 ms | 0.59, 0.60, 0.58 | 0.68 | 0.038 | 2.0; 4.5, 3.4, 4.3 |
| **0.9 ms** | 0.53, 0.50, 0.50 | 0.67 | 0.034 | 2.2; 4.6, 4.4, 5.9 |
| Three gateways without pools: 5e8de8cd | 3.82, 3.63, 3.67 | | | 0.58; 1.5, 1.8, 1.8 |
| The same: **0.9 ms** | 0.87, 0.92, 0.96 | | | 1.9; 3.3, 2.9, 3.6 |

The goroutine and the change of the interval's rule were not measured apart. 5e8de8cd needs only 1.05 cores for 79,000 packets/s if it has 6 vCPUs instead of 16 (one run, on a loaded machine).
A shorter interval does not meet the p99 with one gateway. The likely cause is that one host's packets now use one shard, which is then two thirds busy.

## What failed

| Attempt | Outcome |
|---|---|
| An interval that keeps a node at 4,000 partial datagrams a second, with full datagrams sent at once | With one peer it settled at 0.25 ms, and each datagram woke most guests. An agent's cost follows the batches per guest, not the datagrams. |
| Up to 3 ms while sends overload a shard (0ef14bbe) | The peak was the same as with the fixed interval, in all three runs. With one busy host, the p99 rose to between 5.7 and 9.4 ms. |
| A peak from a closed loop | The fair queue collected the whole window at the busiest VM, so the rate showed no batching. |

## Choices

| Question | Choice | Reason |
|---|---|---|
| A send queue per shard, or shared | Shared, with a second mutex for the system call | Eight shards would divide each pair's rate by eight. |
| Steering by VM or by host | By host | A datagram holds many VMs. A mutex per VM still keeps its epochs in order on the device. |
| A timer per peer, or slots | Slots on one grid | 49 peers share one wake-up. |
| The interval in heartbeats or in datagrams | Two bytes in each datagram | It arrives within a round trip. |
| A guest that exceeds its share of the link | Its own goroutine waits, and the poller stops reading it | The shared goroutine must not sleep. |
| Path MTU: a timeout, or a small probe behind the large one | The small probe | A slow peer would time out, and smaller datagrams would add to its load. A path that shrinks silently loses large datagrams for up to 0.2 s and a round trip. |
| Control records in large datagrams | Never | If both directions shrank, the acknowledgements of the probes would be lost too. |

[A later entry](agent-wake-ups.md) has newer figures for the agent. Not built: an agent that ignores its guests until the next slot, which could save a part of the scheduler's 14%.
