# An agent that lacks CPU time falls behind its packets

## Problem

A drill had 36 hosts and 540 VMs of `slow-wave` on 8 cores, and revoked five hosts while the first standby copies were still being filled. Each agent got about a quarter of a core.
For 3 s after the notice, all VMs of a revoked host had round trips of 0.2 to 1 s, and those of other hosts 20 ms. The cutovers themselves mostly took under 90 ms.

**Wrong guess:** that the packets' goroutine waits in the Go scheduler's queue, behind the work that a notice starts. An execution trace of five hosts over those 3 s gave:

| State of that goroutine | Time, s | Longest, ms |
|---|---|---|
| Running, which includes its thread's wait for a CPU | 1.5 to 1.9 | 92 |
| Waiting for input | 0.6 to 0.9 | 46 |
| Runnable | 0.3 to 0.4 | 77 |
| Waiting for a mutex | 0.1 to 0.2 | 56 |

No single wait was long. But a round read at most 16 datagrams, and then paid a write, a read and a datagram for each guest. The price of a packet did not fall with the backlog.

## Change

An agent whose read is full continues for up to 128 KiB, so that each guest gets its backlog in one write. For the next 100 ms it packs its output as a busy node does. A gateway's worker flushes its shards together, so a burst for one host leaves in one datagram.

| Build | Load average at the start | Pause: median, longest, ms | Request p99, ms |
|---|---|---|---|
| Before the [gateway's workers](gateway-workers.md) | 78 | 226, 550 | 507 |
| With them | 56 | 228, 734 | 634 |
| With this change and later ones | 28 | 109, 711 | 345 |
| The same, with tracing | 38 | 185, 525 | 292 |
| The same, with a time slice of 0.3 ms for every thread | 46 | 205, 613 | 384 |

Each is one run, other work shared the cores, and the last three had half of the warm-up. **They suggest a gain, and do not prove one.** All failed the limit of 200 ms.
**Cost:** up to 0.9 ms for the output of an agent that has just found 16 datagrams waiting.

## What stands in the way

A probe passes the agent twice and the guest once, and each of the three waits for a CPU. In one of those runs a revoked agent's threads waited 12 to 17 times as long as they ran, and a guest has a third of their weight.
Twice all VMs of one host stalled together, for 280 and 700 ms; no trace caught that. With enough CPU time the same 36 hosts had a median of 21 ms and a maximum of 49 ms.

| Tried or considered | Outcome |
|---|---|
| Short time slices | The last row above. The kernel ticks every 4 ms. |
| A thread of high priority for the packets | Not built. The Go runtime preempts a goroutine every 10 ms, and an ordinary thread must then hand its processor back. It would not help against a hypervisor. |
| A timerfd in place of Go's timers in the process guest, which takes 8% of `slow-wave`'s machine | Its context switches fell from 34 to 20 a second, but its CPU time only by 13%. Not kept. |

**Test.** `TestAgentTakesItsBacklogInOneBatchAndPacksItsOutput`.
