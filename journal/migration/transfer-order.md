# The order of transfers when targets are slower

## Problem

`mixed-hosts` exceeds its ratio of 1.25 in about one run of three. The planner sends the smallest VM first, so a host with
40 Gbit/s ends with its largest VM alone on a target with 25 Gbit/s. `slow-targets` was written to isolate this: every target
is slower than its source, and VMs have 2 to 48 GiB.

## Options

1. Smallest first.
2. Largest first while the plan needs less than half of the remaining time (c164fe4).
3. Smallest first, but a VM starts early once its target's rate would make it outlast all others (b04275b).
4. The same, only if the whole plan would fit at the rate of the slowest target (ca7d7df).

A fluid model of 9 VMs, a source of 40 Gbit/s and targets of 25 gave these figures over 1,000 draws. Time is relative to a full
link, as the median and the 95th percentile. "Saved" is the mean share of VMs that have left if the link fails at a random moment.

| Option | 4 to 16 GiB: time | Saved | 1 to 48 GiB, log-uniform: time | Saved |
|---|---|---|---|---|
| 1 | 1.039 / 1.059 | 0.49 | 1.089 / 1.227 | 0.64 |
| 2 | 1.012 / 1.020 | 0.31 | 1.003 / 1.010 | 0.17 |
| 3 | 1.026 / 1.036 | 0.49 | 1.029 / 1.085 | 0.61 |

Ratios in drills, alternating. The first series had up to 25% CPU steal, most of all in the run with 1.34.

| Scenario | Seeds | Option 1 | Alternative |
|---|---|---|---|
| `mixed-hosts` | 1501 to 1503 | 1.27, 1.245, 1.18 | 2: 1.16, 1.34, 1.15 |
| `mixed-hosts` | 1511 to 1515 | 1.23, 1.22, 1.21, 1.19, 1.20 | 3: 1.20, 1.20, 1.22, 1.26, 1.20 |
| `slow-targets` | 1511 to 1515 | 1.34, 1.33, 1.26, 1.22, 1.31 | 3: 1.20, 1.13, 1.15, 1.18, 1.14 |

An earlier attempt ran the six drills of the first series at once. It overloaded the machine and gave 1.37 to 1.58.

## The wrong guess

The model made option 3 look free, because it gives each VM a target of its own. Two independent reviews by models gave
all VMs one target. The early VM then holds that target's link, and the small ones miss the deadline behind it. VMs live, with 20 s of notice:

| Case | Option 1 | Alternative |
|---|---|---|
| One VM of 48 GiB and ten of 2 GiB; target of 10 Gbit/s | 10, 10, 10 | 3: 7, 7, 7. 4: 10, 10, 10 |
| Three sources share a target of 25 Gbit/s; three VMs of 28 GiB and up to 21 of 2 GiB | 16, 21, 21 | 4: 9, 12, 9 |
| One VM of 28 GiB and nine of 2 GiB; the target's link falls from 25 to 10 Gbit/s | 9, 9 | 4: 3, 4 |

Dividing the target's rate among the leaving hosts gave 18, 16 and 14 in the second case, and cannot help in the third.

## Decision

Smallest first stays. Option 3 saves 12% of the time in `slow-targets` and nothing measurable in `mixed-hosts`, where the deadline is far away
in both, and options 3 and 4 lose VMs when it is near. A safe version would have to demote the early transfer when its
measured rate no longer fits the plan. That was built [later](deadline-scheduler.md).
