# One limit per host on unfinished work

## Problem

**Found by** the drill [`slow-wave`](slow-wave-collapse.md), and reduced by an independent test of the limits (a model). 36 agents on 4 CPUs have 288 writing and 1,500 stopped VMs, and need under 2 CPUs. They are confined to one CPU for 40 s.
Minutes later they still used all four, a sixth of the writes completed, and the status timed out.

**Cause.** Lateness created work, and nothing bounded it. The slots for voter changes and disk passes were freed after 1 s, so they stopped limiting exactly when steps were slow. The finder's patch with two fixed slots ended the collapse.
An adaptive limit alone did not, so the other loops below matter as much.

## Design

`retry.WorkLimit` is shared by the voter changes, disk passes, record reads of replicas, orphan lookups and repeated summaries of one host. Each priority has its own slots, so a last copy never waits behind an audit.
A waiting step is classified again when its input changes. The limit halves when a step reaches 2 s, and rises by one per second while no step needs 1 s.

A step that waits for an absent host must not hold its slot. The hosts of a step are often unknown, as for a summary whose catalog shard has no majority. So the rule is the reverse: a step keeps its slot beyond 1 s only while the host
sees delay. That is the existing common delay of the heartbeats, the host's own slowness, or a Raft sync of over 250 ms. A host without any of them behaves as before. An overload that none of the three shows is therefore bounded only by 16 starts per second and priority.

## What each change gained

One run each with the case above, each row including those before it. The machine had 32 cores and a load average of 150 to 290 from builds, simulations and other clusters, which shared the four CPUs. Single runs under that load rank the changes, and no more.

| Build | Result after the shortage |
|---|---|
| Before | Collapsed at 130 s: 44 writes/s of 285, 4.4 GB, no status. Three guests were ended. |
| The limit | Collapsed at 70 s: 54 writes/s, 3.4 GB |
| Gossip sweeps only led groups. Sweeps, hedges, relays and lookups are rarer by the limit's factor. An orphan is checked again at its turn. | The hosts stopped being slow after about 50 s, and the status answered. The gateway then stalled for 50 s, and the last slow hosts were drained. |
| Slow hosts keep their leaderships while a quarter of the hosts are slow, and a change of slowness triggers no step. | 35 elections in 10 s on four hosts instead of 213, and half the Raft messages. The gateway stalled for 45 s, and 1,510 replicas were created and never written. Not healthy at 87 s. |
| Raft ticks are throttled under overload, an addition waits up to 30 s for late replicas, and a common slowness restarts the time until a drain. | Healthy at 68 s |
| A late addition is repeated with the same host. A nudge renews only the updated routes. | Not healthy at 81 s. The waits of 405 additions expired together just after the shortage. |
| The limit rises only while no step is slow. A slow leader waits 2 minutes for silence that it has not witnessed. The leases of stopped VMs are renewed once per round, not once per voter. | Healthy at 63 s, with 4 additions instead of 462 |
| A leader without contact to a majority adds no replica for silence. | Healthy at 75, 35 and 54 s. The load was back near 2 CPUs within 55 s each time, no guest restarted, and all 288 disks were read back. The build before this row took 37 s. |

The last row came from the simulation. When all links got a queue of 1.5 s at once, each leader saw every other host fail before any round trip showed the delay, and gave itself a replica: 156 for 81 disks, and none afterwards.

The gateway was the second bottleneck. It renewed each of 1,788 routes for each of five voters twice a second, which took half of its share of the busy CPUs. Its tick was then late, which voids all leases.

## Overloads that it was not tuned to

- **A shortage during a wave,** once: the same cluster, and four notices of 120 s just before the shortage. No guest restarted, all VMs had left by the deadline, and all disks were read back. But the CPUs stayed busy until then,
  **the four hosts were not released in time,** and the status was clean only 97 s after the shortage. Memory peaked at 4.6 GB and fell to 2.7. The load average was up to 440.
- **Creations on one core** still fail. With 15 hosts, 106 of 205 timed out. No disk was reported lost. Creations are outside the limit.
- Delays of all links and of all storage ran only in the simulation.

## Wrong guesses

- The nudges seemed to cause the gateway's load, because a benchmark put a round at 2.5 ms. With cold caches it takes ten times as long. Limiting the nudges changed its profile from 66 to 50 ms per second.
- Steps without work are timely, and at first raised the limit as fast as late ones lowered it. That is inferred; only the run after the change logged the limit.
- Rebalancing at first stopped altogether under overload. After the simulated wave, whose links stay limited, the disks then needed 94 s to over 2 minutes to reach three zones, instead of 59 s. It now only takes a slot.

## Tests

The simulation has no CPU time, and recovers without these changes too. `TestOverloadCreatesNoWorkAndEndsWithItsCause` stalls all agents, delays all links, delays all storage, and stalls the agents during a wave. Without the changes its case for links fails, by the replicas above.
`TestLateStepsShrinkTheLimitToTheMinimumOfTheirPriority` and its neighbors test the limit, and `TestNudgesDoNotMultiplyRenewals` the gateway. `test/bugs/fixed/collapse-after-cpu-shortage.sh` is the case above.

**`slow-wave` has not run with these changes,** because it needs an idle machine.

## Other bounds

The transport's limits of 16,384 handlers and 512 MiB of requests now apply to the process instead of each connection. A connection keeps 64 calls and 1 MiB beyond them. Stream handlers and the Raft loop's queue of tasks still have no limit of their own.
`ChooseVoters` ends with its context, instead of excluding the fleet host by host. The budgets for hedges, searches and replacements of lagging replicas remain, because that work outlasts the step that starts it.

## Costs

Without overload the limit costs nothing measurable. Twelve agents had 296 VMs, of which 96 ran. The runs alternated with cee779b5, and the new build also had other fixes of the disks. The times include polling.

| Seconds until | cee779b5 | With the limit |
|---|---|---|
| The VMs of a killed host run again | 6.5, 6.7, 6.3 | 6.0, 6.9, 7.0 |
| Every disk has three complete copies after that | 6.9, 6.8, 6.4 | 6.4, 7.5, 6.9 |
| The same after two notices of 120 s, most of which is the deliberate delay of replacements | 49.0, 49.4, 48.9 | 49.0, 49.1, 49.0 |

- On an overloaded host, a crashed host's replicas are replaced after up to 30 s instead of 4, and after up to 2 minutes if the leader is slow and has not witnessed the silence. Failovers do not wait.
- Raft elections take four times as long on an overloaded host with more than 48 awake replicas.
