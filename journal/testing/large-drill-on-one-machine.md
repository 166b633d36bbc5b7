# A large, noisy fleet on one machine

## Problem

One machine of 32 cores carried 42 hosts, so every bug of a large fleet needed a hundred machines to show. A run on 400 hosts then ended without a verdict: it reported 1,100
problems, of which most followed from about 180 failed queries.

## Decisions

| Subject | Choice | Other options |
|---|---|---|
| Load | Requests and disk writes only for a sample, and for the VMs that an event affects | Stopping the page writes too would save a tenth more, but every standby copy would be current at the notice. Opening connections late would leave nothing old to break. |
| CPU of a slow host | Stop its agent for a part of each second | A cgroup has a global name, and outlives a drill that is killed. Stopping the guests too needs a list of all processes per period. |
| Its storage | A failpoint holds each sync | A frozen loop device outlives the drill as well, and every host would need one in advance. |
| Probes | None on a slow host until a VM migrates | 180 probes at 10 ms would take about 12 cores, by arithmetic. |
| A failed final query | One violation; the checks that need its answer are omitted | Ignoring it would let a drill pass without evidence. |

## Results

`slow-wave` at a quarter of its size: 30 hosts, 460 VMs, three slow hosts and three revocations, on a machine with a load average of 100 to 240. [The full size collapsed](../hosts/slow-wave-collapse.md).

| Seed | Live | Restarts | Failed creates | Worst evacuation | Pause p99 between healthy hosts |
|---|---|---|---|---|---|
| 1 | 46 of 46 | 0 | 0 | 76 s, of the host with a fifth of its CPU time | 98 ms |
| 2 | 47 of 47 | 0 | 0 | 43 s | 199.5 ms |

The second run took 6.2 cores, 9.8 GB of memory and 5.9 GB of files.
