# One thread for a gateway's shards, and cheaper leases

## Problem

In `slow-wave` on one saturated machine, the longest pauses were no cutovers. Five hosts had the same round trips at the same time, up to 0.75 s, while others had 0.1 s. Hosts share a queue only in a gateway's shard.
The likely cause is that a kernel divides a group's CPU share among its runnable threads, so the busiest of 16 shards got a fraction of what it needed. That was inferred from the probes, not traced.

On 400 hosts a gateway used 1.6 cores for 30,000 packets/s, which one core forwards at a fifth of its capacity. A profile of one showed two more things:

| Where | Cores |
|---|---|
| The Go scheduler and its monitor thread, with the clients' | 0.64 |
| Renewals of leases, all under the route table's mutex | 0.31 |

That mutex was thus held for 31% of the time. Each shard needs it once a second for each route, and a contended Go mutex serves in order, so a packet could wait behind the heartbeats of all 400 agents.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| One worker serves all shards. It splits at 75% load, and two merge below 50%. | Cores at 3,000 packets/s | 0.39, 0.42, 0.36 | 0.20, 0.20, 0.19 |
| | At 27,000 | 1.15, 1.08, 0.92 | 0.45, 0.62, 0.57 |
| | At 60,000 | 1.31, 1.25, 0.82 | 0.87, 0.84, 0.68 |
| | At 200,000 | 1.95, 1.93, 1.11 | 1.88, 1.65, 1.28 |
| A lease is recomputed at half of its duration, at a lookup after its end, and before a change of its vouches | One round of 400 replies, ms | 33, 38, 52 | 10, 10, 13 |
| Heartbeats and scans queue for a mutex of their own before the table's | Not measured alone | | |

The rows are from `BenchmarkFleetOnEightCores` and `BenchmarkRenewals`, alternately, at a load average of 100 to 330 on 32 cores. The first includes the cheaper leases, of 500 routes.
In its third pair other work starved both builds, which lost 13% and 19% of 200,000 packets/s. The round trips were too noisy to rank: at 27,000 packets/s the medians were 1.6, 0.9 and 2.8 ms before, and 2.0, 1.5 and 10 ms after.

A lease ends when it did before. Every reply renews all remaining vouches of its agent, so the lease is a function of the vouches and the agents' send times, and may be computed at any moment before those vouches change.

On 400 hosts, in one run each, the 12 gateways took 14.7 cores in the warm-up, from 19.5. In a profile of one, the heartbeats took 0.06 cores, from 0.34, and 70% of the workers' rounds was system calls.

**Costs.** `BenchmarkGateway` on four cores, at a load of 40 to 57:

| | Before | After |
|---|---|---|
| Small packets, thousands/s | 415, 603, 513 | 502, 485, 737 |
| Bursts of full-size packets, Gbit/s | 4.8, 5.0, 5.0 | 4.2, 3.8, 6.4 |
| Other VMs' p99 in a flood, ms | 3.0, 2.2, 3.3 | 5.9, 5.0, 1.8 |
| Their maximum | 12, 9, 23 | 18, 26, 30 |

A flood shares its thread with all other shards for the first 20 ms. A worker that waits for a lock or a CPU stalls all of its shards.

**No gain in the pause** showed in a drill of 36 hosts on 8 saturated cores: its median was 226 ms before and 228 ms after, while the gateway's cores fell from 0.48 to 0.40. There [the revoked hosts were late](agent-backlog.md).

## Not built

| Option | Why |
|---|---|
| A split by the number of packets in a round | All probes of a drill arrive at one instant, and so do the requests of many real clients. Each burst would split a worker. |
| Fewer queues in the kernel | Permits and held packets belong to the shard of their host. |
| A target that runs before the gateway has acknowledged the revocation, with its output confined to that gateway | On 400 hosts about 60 cutovers took 85 to 100 ms, the lifetime of a short permit. Those of one host varied from 4 to 94 ms, so the gateway had stalls and no steady delay, and a client sees a stall with or without a cutover. It also needs new models of the permits and the handoff. |

**Tests.** `TestWorkerSplitsOnlyUnderLoadAndMergesAfterIt`, `TestNudgesDoNotMultiplyRenewals` and `TestDeferredRenewalDoesNotShortenALease`.
