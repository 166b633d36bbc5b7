# Tuning the evacuation after the baseline

Figures are from a shared 32-vCPU machine at a load of 45 to 500, unless marked quiet. Ratios
tolerate that noise better than pauses do. Placement differs from run to run.

## Each change alone

| Change | Problem | Without | With |
|---|---|---|---|
| Leave a starved target (`maxRetargetCount = 0` disables it) | The other VMs left, and one stayed on a link at a tenth of its rate | link-collapse ratio 2.50 (one run) | 1.20, 1.20, 1.24 |
| Claim the target's link (`IsForced` disables it) | Two sources chose one target, or a fast source a slow one | mixed-hosts ratio 1.27, 1.31, 1.36 | 1.26, 1.29, 1.38 |
| The last two transfers share a rank | The last VM ended alone on a slower target | mixed-hosts ratio 1.23, 1.27, 1.55 | 1.26, 1.29, 1.38 |
| GOMAXPROCS by link rate | Idle processors cost time at each wake-up | 8.9 CPU s | 8.2 CPU s |
| Timer slack of 500 us for sysmon | It slept in steps of 20 us all the time | 8.2 CPU s, 224,000 context switches | 7.0 CPU s, 161,000 |

CPU seconds are those of 6 agents with 90 VMs at scale 256 during 8 s of steady load, by
`perf stat`, one run each. The GOMAXPROCS row compares two commits, so it includes other changes.
What remains is flat: overlay packets 26%, the Go scheduler 20%, then RPCs and the disk journal.

The noise hides any separate gain of the claim and of the shared rank. All changes together took
mixed-hosts from 1.34, 1.54, 1.94 to 1.26, 1.29, 1.38, and on the quiet machine from 1.38 to 1.22.

Not measured alone: plans use a one-second average of the link rate; a transfer's start-up no longer
counts as an underused link, which had started up to four pre-copies at once; a VM moves onward
during post-copy.

## Post-copy or throttling

dirty-jump, three runs each, with `chooseStrategy` forced:

| | Ratio | Latency p99, ms | Guest write fraction | Needs both hosts |
|---|---|---|---|---|
| Post-copy | 1.19, 1.19, 1.22 | 33, 38, 59 | 0.93, 0.97, 0.98 | while the working set moves |
| Throttling | 1.17, 1.21, 1.35 | 11, 25, 64 | 0.77, 0.80, 0.82 | never |

Time and latency do not differ beyond the noise here; in virtual time, throttling takes 1.20 against
1.11 ([migration-engine.md](../migration/migration-engine.md)). It costs a fifth of the writes of all VMs on the
host. Post-copy is therefore the choice under a deadline. Throttling is chosen for a drain without
a deadline, and for a target that is leaving while the source has twice the time that it needs.

## Wrong guesses and open points

- GOMAXPROCS was expected to remove most of the wake-up cost. It removed 8%.
- On mixed-hosts, 1 to 4 migrations per run are aborted. The one inspected had sent nothing, so its
  target had probably received a notice at the same moment.
- One pause of 212 ms on a small machine suggested a lost packet and a retransmission timeout. The
  cause was not found. No completed migration in the quiet runs after these changes exceeded 115 ms.

## Spreading voter replacements over the notice

In one `wave-cold` run at load 19 the pause p99 was 125 ms, although no cutover took more than 21 ms on its
source. Nine of the ten longest gaps belonged to migrations that began within a second of a notice. Three
`demo` runs per variant, each on two cores of a busy machine, compared what starts at that moment:

| Variant | Pause p99, ms |
|---|---|
| Everything at once | 122, 176, 161 |
| Background disk copies wait 4 s | 137, 167, 109 |
| Voter replacements wait 1 to 2.5 s | 99, 88, 78 |
| Both | 158, 132, 77 |

The guess had been the disk copies. The runs are noisy, and the last row contradicts the third, so the gain is
likely rather than shown. A group whose only problem is one voter under notice now waits for a part of the
notice, at first 2 to 10% and [later](wave-overload.md) 6 to 15%. A group with a second leaving, silent or missing voter is repaired at once.

## Three runs of each scenario on a quiet machine

32 vCPUs, unchanged scenarios, alternating with the baseline. wave-cold ran alone; hot-writers ran beside
two sequences of the other five. Each cell lists the runs in order, as ratio (pause p99 in ms). Bold runs
failed. No run had a violation.

| Scenario | 1e610ff | 0e098cf |
|---|---|---|
| wave-cold | 1.238 (100), **1.284 (192)**, **1.177 (147)** | 1.153 (65), 1.157 (53), 1.153 (84) |
| hot-writers | 1.255 (55), 1.144 (108), 1.134 (26) | 1.137 (48), 1.135 (32), 1.135 (45) |
| missed-deadline, live fraction | 0.54 (47), 0.62 (41), **0.42 (28), a broker was lost** | 0.54 (23), 0.56 (22), 0.50 (19) |
| mixed-hosts | **2.382 (28)**, **1.341 (22)**, **1.691 (21)** | 1.180 (19), 1.200 (26), 1.166 (30) |
| uneven-vms | 1.142 (19), 1.233 (37), 1.162 (22) | 1.155 (19), 1.158 (18), 1.159 (67) |
| link-collapse | **2.374 (170)**, **4.144 (158)**, **4.359 (67)** | **1.350 (77)**, 1.209 (82), 1.200 (75) |
| dirty-jump | **1.347 (38)**, 1.153 (32), **1.474 (19)** | 1.142 (23), 1.134 (26), 1.138 (27) |

wave-cold's latency p99 was 88, 205 and 84 ms against 17, 21 and 17 ms. A whole round took 8,199 CPU s
against 6,119 (medians). The logs of the failed link-collapse run were not kept. 24 further runs at dc3f15d
on the shared machine did not repeat it: ratios of 1.19 to 1.22, pauses of 48 to 92 ms.

## Agent memory during migrations

`scripts/measure-agent-memory` on the shared machine, one run per row unless several are listed. The script
had stopped working when the agent began to check `--memory` against the machine.

| State | Source, MiB | Target, MiB |
|---|---|---|
| Before | 376 | 679 |
| Pooled frame buffers, lazy read buffers, a shared window of 24 MiB, heap growth by scanned bytes, page tables released in the background | 226 | 413 |
| A writer releases tables itself when the background is behind; empty queues hold no block; small batches | 216 | 256 |
| Window of 20 MiB, 256 tables (dc3f15d) | 210 | 241 |
| A sole migration keeps its tables and its window, and a small heap its default growth (b84defb) | 213, 210, 221 | 249, 253, 280 |

The changes within a row were not measured separately. In the second row 165 MiB were page tables: one
goroutine could not drop them as fast as 16 flows created them. The mapping is also not aligned to 2 MiB,
which left one table per call. What remains is mostly 75 MiB of tracking state, 30 MiB of program text and
the target's unread frames.

## full-size: a regression that is only partly explained

Quiet machine, unchanged scenario, alternating; each cell has the three migrations of a run. Only the
newer commits ran with debug logging. "Wait" is the time that the vCPUs waited for the hypervisor.

| Commit | Ratios | Pauses, ms | Wait, s |
|---|---|---|---|
| 1e610ff | 1.127, 1.139, 1.126 | 16, 24, 18 | 9 |
| dc3f15d | 1.290, **1.509, 1.872** | 32, 23, 32 | 189 |
| 1e610ff | 1.148, 1.125, 1.127 | 23, 20, 26 | 12 |
| dc3f15d | 1.204, **1.338, 1.301** | 35, 23, 26 | 7 |
| 1e610ff | 1.138, 1.148, 1.118 | 21, 41, 16 | 9 |
| dc3f15d | **1.406, 1.444, 1.473** | 39, 21, 45 | 19 |
| dc3f15d with the change of d617331, a single run | **1.541, 1.355, 1.425** | 33, 43, 35 | 60 |

To separate the memory changes, one drill moved full-size's large VM 21 times among 27 hosts, without the
two small VMs and without debug logging, and rotated the settings between migrations:

| Shared window, MiB | Table limit | Heap limit | Seconds |
|---|---|---|---|
| None | None | No | 6.20, 6.69, 5.99 |
| 20 | None | No | 6.42, 6.07, 6.03 |
| None | None | Yes | 6.22, 6.13, 6.74 |
| None | 256 | No | 6.73, 6.33, 6.44 |
| 20 | 256 | Yes | 6.74, 6.54, 6.37 |
| 40 | 256 | Yes | 6.60, 7.30, 6.37 |
| 40 | 1,024 | Yes | 6.73, 6.43, 6.36 |

I had expected the smaller window to be the cause. The medians are 6.1 to 6.2 s without a table limit and
6.4 to 6.6 s with one, probably because of TLB flushes, so a sole incoming guest now keeps its tables. That
did not repair full-size (last row of the first table). As a precaution, b84defb also exempts a sole migration
from the window and the heap limit; it has not run on a quiet machine.

Not excluded: debug logging, the hypervisor, disk repairs among only six hosts, and any other commit since
ff6c276, where one run had 1.15. 0e098cf was not measured. On the shared machine, a 6 GiB version gave 4.2
and 2.6 with the memory changes and 3.8 and 1.5 before them, which is too noisy to decide anything.

The client's gap at the cutover was 24, 20, 26, 17, 21, 30, 15, 26 and 29 ms in the nine migrations whose
history was analysed, 3 to 14 ms more than the source's pause. The assumption that the reported pause is the
cutover was wrong: in seven of them a gap of 23 to 45 ms during pre-copy was longer.

At 6b7d00f, without debug logging, most of the regression is gone. Alternating, with 25 to 43 s of wait per run:

| Commit | Ratios of the three runs | Pause p99, ms |
|---|---|---|
| 1e610ff | 1.140, 1.176, 1.198; 1.120, **1.332**, 1.168; 1.147, 1.169, 1.176 | 36, 32, 48 |
| 6b7d00f | **1.313**, 1.244, 1.205; 1.149, 1.188, 1.226; 1.242, 1.204, 1.177 | **61**, 42, 45 |

## Two cores

At scale 1/256, a source agent with 15 guests used 0.7 cores in the 8 s after its first cutover (not pinned,
`perf record`): 25% Go scheduler, 26% guest packets, about 19% stream writes and reads, 3% Raft. Page copying,
compression and garbage collection were each below 3%, so there is no long bulk computation for a cutover to
wait behind. The commit was 1.7 to 13.5 ms of a pause of 2.8 to 15 ms.

With GOMAXPROCS at 2, a busy runtime polls the network only every 10 ms, so I tried a minimum of 4. `demo`
without standby, the whole drill pinned to two cores of the shared machine at load 60, pause p99 in ms:

| GOMAXPROCS | Runs |
|---|---|
| 2 | 62, 83, 126, 95, 108, 105 |
| 4 | 65, 74, 113, 83, 190, 134 |

There was no gain, so the change was dropped.

## Waiting for post-copy before an onward cutover

A host that relayed pages after an earlier cutover would be needed until the last page arrives too, so the wait
adds only the final round: at most the working set, once more. Only fetching pages directly from the first
source would free the host sooner, and that was not built. In `TestOnwardMoveMeetsDeadlineWhenPostcopyEndsLate`
the post-copy is held until 1.2 s before the deadline, and the VM stays live. A hot guest was not tested that way.

## The target's memory, bounded

A heap profile at the peak had 58 MiB of unread stream data, 25 MiB of buffers of 64 flows, and about 10 to 25 MiB of
garbage. Page tables were 13 to 43 MiB. `scripts/measure-agent-memory` on the shared machine:

| State | Target's peak, MiB |
|---|---|
| Before | 276, 273 |
| Bulk streams share 24 MiB of credit: unread data fell to 34 MiB, but this peak had 43 MiB of page tables | 287 |
| Also no exemption of a sole guest from the table limit, 8 flows, and 8 MiB of garbage (not measured separately) | 208, 210 |
| The same with 12 flows (7a1b138) | 220, 224, 219 |

## full-size: flows, huge pages and the stalls

All on a quiet machine, with shortened scenarios; the unchanged one was not run again. No run had a violation.

**Three moves 12 s apart**, alternating. The later moves overlap the verification of the guest's memory, and probably
with the freeing of its last copy, so they are slower than in `full-size`. Five of the six runs failed a limit.

| | First move | Second | Third | Longest pause, ms |
|---|---|---|---|---|
| e025e20: 16 flows | 1.14, 1.17, 1.16 | 1.19, 1.23, 1.46 | 1.13, 1.38, 1.25 | 33, 56, 39 |
| 8 flows, huge pages, shared credit | 1.20, 1.18, 1.17 | 1.34, 1.60, 1.40 | 1.22, 1.23, 1.30 | 41, 37, 31 |

**One move**, with a log of the gaps in the source agent's timer, its input and the guest's output:

| Flows | Huge pages | Shared credit | Ratio | Pause, ms | Hypervisor wait, s |
|---|---|---|---|---|---|
| 8 | Yes | No | 1.25, 1.22 | 19, 18 | 3, 6 |
| 16 | Yes | Yes | 1.20, 1.23 | 40, 30 | 5, 14 |
| 16 | Yes | No | 1.30 | 53 | 36 |
| 16 | No | No | 1.97 | 300 | 103 |

**Four VMs of 16 GiB, moved 8 s apart**, six runs, with the setting rotated per move. The moves overlapped, and
every run failed its ratio. Seconds, the first moves of a run in bold; page tables are limited in every row:

| Flows | Huge pages | Seconds | Median |
|---|---|---|---|
| 12 | Yes | **6.28**, **6.46**, 6.51, 7.68, one that missed its deadline of 12 s | 6.5 |
| 8 | Yes | **6.32**, 7.67, 8.05, 8.65, one that changed its target | 8.1 |
| 16 | No | **6.71**, 7.79, 7.86, 8.60, 10.71 | 7.9 |
| 12 | No | **6.78**, 7.05, 9.59, 10.54 | 8.3 |
| 8 | No | **7.12**, 8.20, 8.71, 8.81, 9.54 | 8.7 |

12 flows with huge pages were kept. Huge pages repay the limit on page tables, which the memory budget needs, but
**there is no gain in the ratio over e025e20**: first moves give 1.18 and 1.21, against 1.14 to 1.17.

The stalls during pre-copy:

- Most are gaps in the guest's output or the agent's input while the agent's timer is on time and no collection
  runs, and VMs on other hosts keep answering. They grow with the flows and with the hypervisor's wait. That
  suggests single threads that wait for a processor; no scheduler trace was taken.
- One stall of 30 to 40 ms about 50 ms after the notice stops the whole agent, in some runs only. I guessed at the
  growth of the descriptor table, but the runs that compared an enlarged table had the stall on neither side.
  The export of the write history, which touches 8 MiB of new memory, is the other guess.

One more run, on the shared machine at load 100, got 0.3 to 0.6 GB/s, changed its target twice and missed its
15 s deadline. It failed the restart check, because old connections stayed unanswered.

## link-collapse again

Four more runs with 8 flows per 25 Gbit/s at load 100 to 170 passed, with ratios of 1.195, 1.192, 1.237 and 1.199
for the first revocation and 1.15 to 1.18 for the second. Each changed its target once. The run with 1.35 remains
unexplained, and nothing was changed for it.

## Runs at 90bd9c7

| Scenario | Machine | Seeds | Ratio | Pause p99, ms | Result |
|---|---|---|---|---|---|
| `full-size` | 32 cores, alone | 1201 | 1.37 | 38 | **failed**: ratio |
| `full-size`, first move, standby on; off | 32 cores, alone | 1201 | 1.15; 1.19 | 41; 23 | **missed** 0.35. A second run was stopped in its setup to free the machine |
| `hot-writers` | 32 cores, three at once | 1201 to 1203 | 1.24, 1.23, 1.25 | 781, 327, 600 | **failed**: pause, and twice latency; the long pauses examined were in post-copy |
| `short-notice` | 8 cores each | 1201 to 1203 | 0.26, 0.17, 0.26 | 2,601, 402, 1,513 | **failed**: 25 of 29, 28 of 28 and 27 of 28 VMs live |

Three runs of `hot-writers` at once had passed at 0e098cf, so I suspected a regression, for example from the shorter
retransmission timeout. A shortened scenario then ran with three builds at the same time: e025e20, a build from just before
that timeout, and 90bd9c7. They paused 121, 108 and 123 ms, at ratios of 1.18, 1.18 and 1.19, and all passed. That shows no
regression, but does not explain the longer pauses either; the hypervisor's share during the failed runs was not recorded.

`full-size` on a machine of its own, alternating with the baseline:

| Seed | Commit | Seconds per move | Ratio | Pause p99, ms | Disk write p99, ms | Hypervisor wait, s | Result |
|---|---|---|---|---|---|---|---|
| 1211 | 1e610ff | 6.1, 6.1, 7.2 | 1.34 | 39 | 57 | 67 | failed: ratio |
| 1211 | 90bd9c7 | 8.7, 7.9, 7.2 | 1.63 | 47 | 348 | 110 | **failed**: ratio, latency |
| 1212 | 1e610ff | 6.1, 6.0, 6.2 | 1.16 | 23 | 40 | 12 | passed |
| 1212 | 90bd9c7 | 6.2, 6.1, 6.7 | 1.26 | 57 | 47 | 12 | **failed**: pause |
| 1213 | 1e610ff | 6.5, 6.3, 6.2 | 1.21 | 37 | 50 | 57 | passed |
| 1213 | 90bd9c7 | 6.1, 6.6, 8.6 | 1.61 | 44 | 408 | 39 | **failed**: ratio |

**This is a regression** from 1.24 at 6b7d00f, and it is not traced. The suspects are the shared receive budget (a95f1ec), the smaller
heap growth (7a1b138), and rebuilds, which now journal while they receive and start during the migration. The slow disk writes point at the last.

`hot-writers` with seed 1204, unchanged and alone on the 32 cores, passed with a ratio of 1.14 and a pause p99 of 23 ms.

## Runs at 90c95fb and 2f7e35e

[cutover-contention.md](cutover-contention.md) traces the regression above. On a machine of their own, alternating with the
baseline; "wait" is the total time that the vCPUs waited for the hypervisor. Every VM stayed live, without a violation.

| Scenario | Seeds | Commit | Ratio | Pause p99, ms | Disk write p99, ms | Wait, s | Passed |
|---|---|---|---|---|---|---|---|
| `full-size` | 1371 to 1373 | 1e610ff | 1.25, 1.14, 1.19 | 36, 36, 49 | 66, 37, 54 | 38, 7, 35 | 3 |
| | | 90c95fb | 1.19, 1.42, 1.13 | 32, 54, 40 | 29, 44, 33 | 34, 127, 9 | **2** |
| `full-size` | 1451 to 1453 | 1e610ff | 2.53, 1.92, 1.41 | 1,920, 104, 49 | 12,358, 1,040, 109 | 849, 810, 283 | 0 |
| | | 2f7e35e | 1.91, 1.84, 1.18 | 57, 52, 53 | 87, 69, 44 | 808, 926, 88 | **0** |
| `hot-writers` | 1431 to 1433 | 1e610ff | 1.13, 1.27, 1.15 | 112, 29, 36 | 7, 55, 8 | 5, 513, 4 | 3 |
| | | 8e88010 | 1.13, 1.17, 1.13 | 21, 82, 24 | 6, 38, 7 | 4, 364, 4 | 3 |
| `wave` | 1451 to 1453 | 1e610ff | 0.93, 0.93, 0.92 | 248, 162, 121 | 90, 49, 70 | 119, 68, 415 | 0 |
| | | 2f7e35e | 0.104, 0.118, 0.108 | 47, 39, 50 | 193, 264, 161 | 44, 14, 54 | 3 |
| `wave-cold` | 1411 to 1413 | 1e610ff | 1.17, 1.25, 1.17 | 118, 101, 116 | 92, 84, 109 | 55, 19, 36 | 0 |
| | | 90c95fb | 1.17, 1.16, 1.17 | 65, 54, 94 | 22, 18, 33 | 19, 9, 51 | 3 |
| `wave-cold` | 1451 to 1453 | 1e610ff | 1.28, 1.17, 1.18 | 148, 145, 130 | 135, 122, 71 | 205, 45, 11 | 0 |
| | | 2f7e35e | 1.18, 1.16, 1.17 | 54, 46, 65 | 95, 15, 21 | 238, 11, 8 | 3 |
| `full-size`, on another machine after the failed series, not alternating | 1441 to 1443 | 2f7e35e | 1.25, 1.20, 1.13 | 31, 31, 23 | 47, 40, 22 | 126, 7, 6 (steal) | 3 |

The ratio of `full-size` follows the wait in both builds. **There is no gain over the baseline** in it, although the baseline's drill
lets the hypervisor reclaim touched memory.

Four drills at once, at 2f7e35e with seeds 1441 to 1443:

| Scenario | Ratio | Pause p99, ms | Ratio at 90c95fb, seeds 1351 to 1353 |
|---|---|---|---|
| `link-collapse` | 1.200, 1.193, 1.198 | 70, 49, 75 | 1.207, 1.208, 1.212 |
| `dirty-jump` | 1.156, 1.144, 1.145 | 26, 31, 35 | 1.137, 1.134, 1.143 |
| `uneven-vms` | 1.150, 1.148, 1.143 | 34, 29, 27 | 1.150, 1.138, 1.153 |
| `mixed-hosts` | 1.223, 1.214, **1.263** | 47, 45, 37 | **1.252**, 1.201, 1.188 |

In the run with 1.263, the host with 40 Gbit/s sent its two largest VMs last, each to a target with 25 Gbit/s, and the last one had
the link to itself for 1.7 s. Small VMs go first because that saves the most under a deadline. [transfer-order.md](../migration/transfer-order.md) compares
other orders.

`hot-writers` at 2f7e35e, alone, with seeds 1441 to 1443, **failed two of three runs**: ratios 1.14, 1.38 and 1.21, and a pause p99 of 29, 367
and 377 ms. Every VM stayed live. CPU steal was 8, 3,026 and 1,737 s, and the failed runs had a request p99 of 31 to 42 ms before the
notice, against 2. Steal is thus the likely cause, but no baseline ran beside them.

## Runs at eb097d3

Without failpoints this commit behaves like 2f7e35e. `hot-writers` ran at 57090ab, which also has an order of transfers that
applies only to unequal links. Seeds 1601 to 1603, alternating with the baseline on a machine of their own. No run had a violation.

| Scenario | Ratio | Pause p99, ms | Wait, s | Baseline: ratio | Pause p99, ms | Wait, s |
|---|---|---|---|---|---|---|
| `wave` | 0.106, 0.106, 0.096 | 61, 52, 79 | 129, 37, 19 | none, 0.916, 0.927 | none, 138, 208 | 49, 8, 19 |
| `wave-cold` | 1.176, 1.164, 1.169 | 56, 44, 53 | 13, 5, 7 | 1.174, 1.208, 1.269 | 184, 172, 149 | 20, 51, 361 |
| `hot-writers` | 1.130, 1.133, 1.128 | 42, 19, 21 | 3, 2, 5 | 1.167, 1.144, 1.162 | 133, 57, 39 | 57, 4, 3 |
| `full-size` | 1.175, 1.177, 1.134 | 40, 39, 48 | 26, 20, 8 | 1.156, 1.164, 1.176 | 45, 50, 45 | 47, 14, 20 |
| `mixed-hosts` | **1.260**, 1.214, 1.224 | 18, 18, 19 | 9, 58, 9 | 2.083, 1.341, 1.258 | 16, 23, 45 | 24, 17, 240 |
| `slow-targets` | **1.338**, 1.199, 1.206 | 16, 20, 16 | | 1.301, 1.284, 1.466 | 28, 27, 32 | |
| `uneven-vms` | 1.144, 1.138, 1.140 | 48, 18, 16 | | 1.153, 1.143, 1.185 | 46, 17, 66 | |
| `dirty-jump` | 1.148, 1.140, 1.135 | 23, 17, 30 | | 1.229, 1.334, 1.157 | 32, 297, 92 | |
| `link-collapse` | 1.206, 1.198, 1.200 | 66, 78, 69 | | 3.687, 4.023, 2.419 | 93, 47, 197 | |
| `missed-deadline`, share live | 0.54, 0.54, 0.50 | 23, 20, 17 | | 0.55, 0.57, 0.42 | 21, 64, 47 | |

The last six ran in pairs, and the wait of `mixed-hosts` covers all of them. `hot-writers` and `full-size` were repeated because
their last series had failed under CPU steal. They pass without it, which supports that explanation but does not prove it.

The baseline's first run of `wave` had not converged after 500 s and was stopped. The disk write p99 of `wave` was 552, 288 and 313 ms,
against 30 and 34 for the baseline and 161 to 264 at 2f7e35e. That is not traced.
