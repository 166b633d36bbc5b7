# One predictor of completion

## Problem

Five rules answered "will this VM leave in time": the plan, the warnings, the forecast of `evac host plan`, the choice and admission of a target, and a
target's verdict on the sources that share its link. Each counted other links with its own arithmetic, and none counted CPU time. `evac host plan` therefore
passed on a starved host that would have missed its deadline, and a VM could restart without a warning because its source counted on a whole link that it shared.

## Options

| Option | Verdict |
|---|---|
| A fluid simulation with max-min fairness on every link, as the target's rule had | Not built. One prediction is quadratic in the VMs, and the plan needs one per VM every 20 ms |
| **Each resource serves the flows in order, and the slowest resource decides** | Chosen. It is linear, and exact for one resource. It became the right model once targets [grant their links in order](link-grants.md) |
| One set of resources for all callers | Rejected. The plan cancels transfers and a warning can shut a guest down, so neither may act on a guess about a target. A forecast should |

`completion.Predict` takes flows, each with a deadline and a list of options, and returns an outcome and a duration for each. An option lists the work that it needs
from each resource. "Stay on this target, or start over on the fastest" is two options. A suspension to a standby copy would be another option with a third outcome.

The target's own rules need two things that this model lacks, and compute them as inputs: the time that a slow source loses while faster ones precede it, and the
bytes that other sources deliver on an evenly shared link. The waits for standby loads, which occupy no resource, stay a separate lower bound of the forecast.

## Comparison with the old rules

A temporary build called the old plan, warning and forecast beside the new ones at every step of the planner, on the same snapshot. It already had the link grants.

| Differences in | 100 random fleets on slow links, seeds 2001 to 2100 | Scripted tests of shared links, sole targets and late guests |
|---|---|---|
| The plan: saved VMs, their order, the duration | 0 of 107,035 | 0 of 75,534 |
| Whether a guest is late | 0 of 83,316 | 596 of 43,658 |
| The forecast's VMs at risk | 15 of 36,965 | 942 of 25,850 |
| The forecast's duration | 154 of 36,965 | 1,861 of 25,850 |

- All 596 are a VM whose only target has granted its link to another source. The old rule did not warn it.
- In 718 forecasts the new rule names that same VM. The 15 of the random fleets also name one more VM, and the durations that I sampled are longer. A wait for a grant
  would explain both; I did not trace them.
- In 224 forecasts the old rule named a small VM as well as a large one that cannot fit its target's link. It charged that link with the large one, which in fact
  gets the lowest rank. The small VM moves live in that test.

The live fraction per seed is in [link grants](link-grants.md#random-fleets).

## CPU time

Profiles of a full host, with ten hosts on eight saturated cores, gave the source's CPU seconds per GB of non-zero memory. The model is 0.35, plus 1.5 per GB on the link:

| Standby copy | Bytes on the source's link | Measured | Model |
|---|---|---|---|
| Resident on the target | 5% | 0.38 | 0.43 |
| In a file on the target | 43% | 1.05 | 1.00 |
| None | 93% | 1.75 | 1.75 |
| In a file on a third host | 6% | 0.94 | **0.44** |

The model is too low for the last case, where the source copies each page before it hashes it. The constants are those of one Xeon.

| Source of the CPU rate | Verdict |
|---|---|
| Idle time in `/proc/stat` | Misses quotas, and is zero on a busy host although the agent's weight would get it cores |
| The rate of past migrations | A host that has never sent a VM has none |
| **Keep half of the Go processors busy for 0.3 s, and read their CPU clocks** | Chosen. It covers weights, affinity and quotas |

Only `evac host plan` measures, in a call of its own, because a status must arrive within 0.7 s. A result is reused for 5 s. The rebalancing does not read it, so that a plan moves no VM.

One run each of a real agent on one core beside 40 busy loops, without weights, with a VM of 750 MiB and a link of 25 Gbit/s:

| | `evac host plan --notice 5s` | A notice of 12 s |
|---|---|---|
| Before | 0.4 s, exit status 0 | The VM restarted |
| After | 9.9 s, exit status 8 | Live after 9.4 s |

Two first versions were wrong. Beside 8 busy loops, a move without a deadline took 55 s against a plan of 14 s: its flows kept a guest's nice value and shared one slot of the bulk budget. Under a deadline they
stopped yielding only by an estimate that assumes at least a quarter of the link. The source now compares its whole plan with the rate that it achieves, and lifts both limits while that misses the goal.
The probe then had too few threads, one per slot, and predicted 13.6 s for a move that took about 6 s.

## What remains

The targets' CPUs and the holders' links are not measured. The warnings of a running evacuation do not count CPU time, so a guest on a starved host may be warned late.
