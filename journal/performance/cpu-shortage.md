# Pauses when CPU time is short

## Problem

On 8 cores, `busy-guests` and `hot-writers` paused for 208 to 863 ms, and `postcopy-busy-cpus` for about 500 ms on 4. Guests were parked for
only 12 to 57 ms of that. A script compared each longest probe gap with those of the other guests on its host, and listed disk writes by the second.
All runs are on shared machines of 8 cores, whose speed varies by a factor of 2 from one minute to the next.

| Observation | Cause | Change |
|---|---|---|
| All guests of a leaving host stalled together, 1.4 to 2 s after the notice | Voters yielded to migrations only if one was leaving. Two hosts of a zone take two of five, so most groups changed members at once | Any minority yields. Three of five are exposed as two of three already were |
| Disk writes waited up to 7.5 s in the first 30 s of `busy-guests` | First fills left 4% of the CPU time idle. A guest with 140 serial writes per second falls behind once a write takes 7 ms | A fill slows down below 25% idle time. The machine then stayed at 15 to 20%, and the fills took 65 s instead of 35 |
| The same for 1.2 s when the last migration ended | Every delayed replacement began within 1.5 s | They also yield to a shortage of CPU time, within the same 40% of the notice |
| One gap of 4.5 s, and requests that waited for 20 s | A throttled guest went to post-copy with 116 s to spare. It was second in rank when its link collapsed, and the estimate undershot | Only the first in rank can be late, and only after 8% of the remaining time |
| Write faults took about a tenth of the machine | Every guest was scanned each second, also without a standby copy | Busy guests without a copy are scanned at most every 4 s |

Only the last change was measured alone. Two drills of `postcopy-busy-cpus` ran at once on four cores each, and changed sides:

| | Longest pause, ms | Request p99, ms | Ratio |
|---|---|---|---|
| Before | 283, 391, 418, 321 | 210, 235, 185, 187 | 1.62, 1.66, 1.60, 1.66 |
| After | 258, 198, 169, 255 | 143, 157, 136, 150 | 1.51, 1.47, 1.46, 1.56 |

The timer lateness that uploads already used did not hold back the fills: it tolerates 2 ms, which is a third of such a write's budget at every hop.
The price of the new rule is that a host without idle time protects a new VM up to eight times later. Refresh does not yield to it.

## What failed

**Kernel priorities.** `perf sched` showed guest threads waiting up to 450 ms for a core, so I expected most from these. 4df2412 gives the agent a time
slice of 0.1 ms, guests one of 0.5 ms, and a migrating guest the agent's nice value and slice until 2 s after its move. Single runs looked good (79 ms
against 128), but that was the machines' variation. In nine simultaneous pairs:

| | Longest pause, ms | Median |
|---|---|---|
| Without | 214, 201, 219, 138, 187, 210, 162, 307, 152 | 201 |
| With | 254, 162, 255, 104, 357, 202, 255, 308, 114 | 254 |

The ratio was higher in seven of the nine. A drill's hosts are scheduling groups of equal weight, and no priority inside one helps while the group itself waits.
A host with cores of its own may differ; that was not measured.

**Fewer transfers at once.** Without the extra transfers for an underused link, pauses stayed within the variation, and so did the ratio, from 1.3 to 3.1.

## A budget per host and a weight per guest

A trace of a full host showed two queues. Eight migrations ran 256 bulk goroutines on 20 processors, and packet goroutines waited up to 174 ms among them. Guests, at nice +5,
waited up to 90 ms at once for a core. All migrations and standby loads of a host now share slots for half of its CPUs, and each guest has a scheduling group.

Longest pause of each run, alternately, with the data on a tmpfs. The drills had cores of their own, but the other 26 had a load average of 70 to 170, and the hypervisor took time from all.

| `full-host`, 6 cores | Longest pause, ms | Median pause | Request p99 | Ratio |
|---|---|---|---|---|
| Before | 276, 285, 561 | 179, 169, 366 | 297, 280, 540 | 1.01, 1.05, 2.84 |
| Budget alone | 232, 231, 231 | 142, 166, 133 | 165, 168, 215 | 1.58, 1.53, 2.19 |
| Weights alone, with 10 slots instead of 3 | 139, 222, 142 | 63, 93, 91 | 128, 128, 135 | 1.28, 1.35, 1.44 |
| Both | 151, 118, **202** | 72, 70, 133 | 98, 94, 167 | 1.25, 1.44, 2.04 |

The third runs had the highest load. The weights give most of the gain. I had expected that neither would help alone, as in a prototype whose copies were in files; here they are resident.
The budget's part beside the weights is within the noise, apart from the request p99 of the two quieter runs. The evacuation takes a quarter to a third longer, which is the CPU time that the guests now get.

`postcopy-busy-cpus` has one flow per migration, so only the weights matter:

| 4 cores | Longest pause, ms | Median pause | Request p99 |
|---|---|---|---|
| Before | 372, 195, 421, 391, 300 | 155, 120, 219, 220, 225 | 117, 78, 216, 210, 178 |
| **A group for each agent and each guest, all side by side** | 173, 198, 121, 165, 142 | 63, 46, 59, 69, 65 | 78, 100, 109, 146, 161 |
| A cgroup per host, with one for its agent and each guest inside | 265, 1,024 | 157, 396 | 265, 1,170 |
| Nice -10 for the threads of a migrating guest | 215, 196 | 160, 151 | 138, 136 |

With the data on the machine's disk, which the other work saturated, **all five runs failed**: 579 and 544 ms before, and 310, 425 and 305 ms with the weights, at load averages
of 66 to 275. The commit p99 was 316 and 1,019 ms before, and 471 and 130 ms in the first two after. No run had an idle disk.

The table explains the failure of kernel priorities above: the groups must be siblings of whatever they compete with. In a drill that is the other hosts' processes, so drills use the
kernel's automatic groups, which all have one parent. On a real host the competitors are the host's own guests, which are siblings in the unit's cgroup, and the unit has ten times the weight of other services.
**The gain on a host with cores of its own was not measured.** Nesting was worse than nothing in the drill, probably because a busy guest draws its host's weight to one core and leaves the agent almost none on the others.

The guests' cgroups are threaded. With the default type the unit's cgroup accepts no process once it has children, so systemd could not restart an agent beside its guests, and `DelegateSubgroup` needs systemd 254.
A test program with the packaged unit, on Debian 12 with systemd 252 under QEMU, kept a child's cgroup and set its weight across a kill, a restart, and a stop and start.

A fixed CPU reserve at admission would have to count virtual CPUs, most of which are idle. A host instead measures its guests over five minutes, and refuses new VMs above 75% of its CPU time.
The hosts of drills and development clusters share a machine, say so with `--allow-overcommit`, and omit the check.

## The drain of an exiting agent

Other hosts took the drain timeout of 10 minutes for a notice. With less than a quarter of the CPU time idle, replacements then waited 150 to 240 s, and
the rolling restart tests failed beside other tests. A heartbeat flag now marks such a deadline, and its replacements yield only to migrations.
A fixed limit on the delay would still have added that limit to the restart of every host.

## What remains

The commit is still inside the pause, so a saturated disk lengthens it. `postcopy-busy-cpus` asks for more than four of these cores have: gateways and clients take 1.2, guests 1.4 and agents 1.3. The agents' profile is flat,
and page transfer is a sixth of it. When a source's link collapses on a busy machine, the estimator can still take the queue for scheduling delay; in one run
of `busy-guests` a VM then changed its target twice.

## Runs

The figures in [the manual of that time](../performance/earlier-figures.md#scheduling) are from 8ee9044 with the changes of 9e697d1 and 1a7a6b1. Builds without those two gave:

| Scenario | Longest pause, ms | Other |
|---|---|---|
| `busy-guests` | 92, 90 | Longest disk write 544 and **1,162** ms, the latter while the link was degraded |
| `hot-writers` | 174, **308** | Ratio 1.27 and **1.34** |
| `wave`, two of seven machines losing over 20% to the hypervisor | 86 | Request p99 **103** ms, disk write p99 197 ms |
| `wave-cold`, the same | **101** | Ratio 1.164 |

With them, `wave` had a pause of 58 ms and a disk write p99 of 107 ms, against 41 and 114 for a4cf1d5 in the next run. From the notice on that p99 was 51 ms; the rest
is from the first fills, although a quarter of the CPU time was idle. Queues on the links are the untested suspect.

On the fleet of `filled-disks`, three hosts of one zone were empty after 8.7 s with disks 60 to 90% full, and after 8.8 s with empty disks, in one run each.
`filled-disks` at scale 1/1536 on one machine still had a gap of **215** ms at a cutover. Both runs with full disks were ended before their final checks.
