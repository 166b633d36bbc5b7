# The fault scenarios, run by run

Each run had one virtual machine of 8 cores and 32 GiB to itself, with the scenario unchanged. `faults` nearly
saturates such a machine when a zone is cut off.

| Commit | Scenario | Seeds | Result |
|---|---|---|---|
| 1e610ff | `smoke` | 1 to 3 | passed |
| 1e610ff | `faults`; `capacity` | 1, 2; 1 | passed |
| 1e610ff | `last-copy`, `repeated-waves` | 1 | **failed**: three VMs missed the deadline; a disk was lost ([cause](../disks/repair-scheduling.md)) |
| 1e610ff | `missed-deadline` | 1 | **failed**: no high-priority VM was on a revoked host ([cause](../migration/placement.md)) |
| f75d305 | `last-copy`; `capacity` | 1 to 4; 2, 3 | passed |
| f75d305 | `repeated-waves` | 1 to 4 | seed 2 **failed** the byte cross-check ([cause](drill-checker.md)) |
| f75d305 | `faults` | 3, 4, 5, 6, 3 again | the first run of seed 3 **failed**: restart in 11.5 s. The VM booted after 8 s and answered slowly on the saturated machine; nothing was changed for it |
| f75d305 | `missed-deadline` | 2, 3 | **failed** as above; the placement change was not in yet |
| 32b4dcc | `last-copy`, `repeated-waves`, `capacity` | 11 to 15 | passed |
| 32b4dcc | `smoke`; `missed-deadline` | 11 to 13; 11 | passed |
| 32b4dcc | `faults` | 11 to 15 | four **failed** the pause limit with 695 to 1,367 ms ([cause](../migration/handoff.md)) |
| 32b4dcc | `short-notice` | 11 | 30 of 30 live, but **failed** the pause limit with 803 ms; 315 VMs are too many for 8 cores |
| 678bda3 | `faults` | 11 to 15 | passed |
| 678bda3 | `last-copy`, `capacity` | 21 to 25 | passed |
| 678bda3 | `repeated-waves` | 21 to 25 | seed 25 **failed** the pause limit with 244 ms; its machine showed heavy CPU steal |
| 678bda3 | `smoke`; `missed-deadline` | 21 to 23; 21 | passed |
| 63dd707 | `faults`, `last-copy`, `repeated-waves`, `capacity` | 701 to 705 | passed. `repeated-waves` was fully redundant 301 to 458 s after its crash; moves for a better zone spread then took until about 740 s of the 840 s that the drill allows |
| 63dd707 | `smoke` | 701 | passed |
| 63dd707 | `missed-deadline` | 701 | **failed** the pause limit with 298 ms, in a migration of the first 5 s, with about 90 runnable threads. Not traced further |
| 63dd707 | `short-notice` | 701 | 29 of 29 live, but **failed** the pause limit with 1,478 ms. The machine had under 5% idle for half of the run, and the slowest disk write took 42 s |

## Speed scenarios on the same 8-core machines

Commit 678bda3, seeds 21, 22 and 23.

| Scenario | Ratio | Pause p99, ms | Result |
|---|---|---|---|
| `hot-writers` | 2.09, 1.25, 1.15 | 3,193, 786, 58 | the first two **failed**, under CPU steal. Seed 11 at 32b4dcc passed with 1.14 and 50 ms |
| `mixed-hosts` | 1.21, 1.24, 1.23 | 29, 45, 59 | passed |
| `uneven-vms` | 1.19, 1.15, 1.20 | 43, 53, 63 | passed |
| `link-collapse` | 1.18, 1.19, 1.20 | 80, 66, 159 | the third **failed** |
| `dirty-jump` | 1.14, 1.15, 1.15 | 32, 34, 24 | passed |

## Disk writes during a revocation

The slowest write of `capacity` took 98 to 281 ms in 12 runs (seeds 31 to 33 before 0d87a87 was rebased; 161 to 163,
171 to 173 and 181 to 183 with a build that logged each round of more than 80 ms and each attachment). The guess that
this was the VM's own pause explains only part of it. The logged rounds that were examined each sent one request per
replica and waited for one slow answer; none waited for a change of the replica set.

| Part | Evidence |
|---|---|
| The VM's own migration | Up to 226 ms: a pause of 30 to 170 ms, and then the attachment, which is a commit and two rounds (median 68 ms, maximum 175 ms, with 20 to 60 runnable threads on 8 cores). |
| A neighbor that seeds its disk | 204 to 260 ms at 1.7 to 2.0 s, when `capacity` creates VMs; also in the warm-up. Both remote replicas answer late and the local one at once. Batches grow until they take 200 ms and share a connection. The largest is 2 MiB, which is not scaled: two copies take 350 ms on this link and 1.3 ms at 25 Gbit/s. |
| A lost packet | 278 to 281 ms in the first 0.7 s, in three runs. That is inferred from the 200 ms of a retransmission timeout, and from `tc`: in 13 of 16 shortened runs, the queues towards targets dropped 2 to 61 packets in that second. |

Halving each stream's credit window from 8 to 4 ms did not end the drops (7 of 9 runs, against 6 of 7), so it was
left alone. The report now has `stationary_disk_write_ms`, which leaves out the first part and the warm-up only.

At 63dd707 its maximum was 293, 256, 309, 71 and 138 ms (seeds 701 to 705). Every write above 200 ms was scheduled at
1.5 to 1.8 s, and every other took at most 138 ms, so the limit is still **missed**, by the second part. A lower `targetBatchDuration` should remove it, at
the cost of throughput on disks with slow syncs, where batches would stay small. That has not been tried.

Connections between hosts now retransmit after 50 ms instead of 200 ms, which bounds the third part. It is rare: one run
at 219 ms prompted the change, and then none of 11 shortened runs without it exceeded 142 ms, nor any of 11 with it
150 ms. The gain is therefore argued, not measured. The kernel counted no spurious timeout either way.

## Disk writes after a zone is cut off

A crash of one replica's host stalls writes for 0.8 to 2.0 s. When `faults` cuts off a whole zone, the eight VMs
that write fastest fall behind for up to 26 s, counted from the scheduled time. **That is a queue in the client,
behind a saturated machine.** The replicas of the zone were removed within 1 to 5 s. Then 39 boots, 108 disk repairs
and the standby uploads kept about 90 threads runnable on 8 cores for 40 s, with under 5% idle, and the median write of
the other VMs took 60 to 150 ms. A fast writer's client offers 60 operations a second on 5 connections, each of which
the guest serves in order, so it falls behind whenever an operation takes more than 83 ms.

| Variant | Seeds | Slowest write | Slowest restart |
|---|---|---|---|
| Unchanged | 31, 31, 32 | 18.7, 13.5, 13.6 s | 10.005 (**failed**), 9.1, 8.7 s |
| `--no-standby` | 31, 32 | 4.9, 11.8 s | 8.9, 9.1 s |
| Data directories on tmpfs | 31 | 2.1 s | 8.4 s |

Each figure is one run on its own machine, and machines differ by up to a factor of 2. Without a fault, these
machines are already half busy. The failed restart booted after 8.6 s and took 1.4 s more to answer.

## Timed runs on a shared 32-core machine

| Commit | Scenario | Seed | Ratio | Pause p99 | Verdict |
|---|---|---|---|---|---|
| 32b4dcc | `wave-cold` | 201 | 1.16 | 125 ms | failed: pause, latency; other work used about 7 cores |
| 1e610ff | `wave-cold` | 201 | | | stopped in its final checks, which other drills had starved |
| ae92281 | `wave-cold` | 202 | 1.16 | 73 ms | failed: 15 connections were still in backoff at the end. Test runs had starved the machine after the evacuation, and replies took 5 s |
| ae92281 | `wave-cold` | 203 | 1.17 | 115 ms | failed: pause |
| ae92281 | `full-size` | 202 | 1.69 | 49 ms | failed: ratio, latency; the three moves took 8.6, 9.1 and 7.2 s |
| 1e610ff | `full-size` | 202 | 1.33 | 46 ms | failed: ratio, latency |

## Seeds 801 to 805 at 6b7d00f: a lost disk

The same method, with the batch limit of [disk-replication.md](../disks/disk-replication.md). 10,000 simulation seeds from
900000 passed. The 18 drills that ended had no violation.

| Scenario | Passed | Restart, s | Pause p99, ms | Longest write of a stationary VM |
|---|---|---|---|---|
| `capacity` | 3 | | 113, 52, 58, **292**, **212** | 135, 61, 80, **684**, **208** ms |
| `faults` | 4 | 9.98, 8.86, 8.72, 9.34, **10.93** | 35 to 192 | 7.7 to 32.6 s |
| `last-copy` | 5 | 6.7 to 7.7 | 37 to 60 | 1.1 to 1.5 s |
| `repeated-waves` | 3 | 7.3 to 7.7 | 77 to 122 | 1.4 to 1.9 s |

**`repeated-waves` with seed 802 lost a disk.** Host b-2 was still moving disks at its deadline of 190 s, c-3 crashed
at 195 s, and at 226 s the disk of ledger-6 was reported lost, with one host in its record. Its second copy was
evidently not complete in time. Only the console log was kept, so the cause is not traced. That commit delayed
repair by 7 to 18 s after a notice; the delay is now removed, and the drill has not been repeated since. The order
of rebuilds and their relocation are the other suspects: six copies on two links take 30 s where 20 s are possible.
Seed 805 had converged, and was stopped during its final checks.

## Seeds 1201 to 1205 at 80b5179

The same method, with `vmstat` beside each run, by a model that wrote none of the code. No run was repeated, and none had
a violation. 10,000 simulation seeds from 1200000 passed, in 11 core-hours.

| Scenario | Passed | Restart, s | Pause p99, ms | Longest write of a stationary VM | Mean CPU steal, % |
|---|---|---|---|---|---|
| `faults` | 5 | 5.6, 6.5, 6.3, 6.0, 5.9 | 64, 113, 125, 157, 98 | 17.1, 22.7, 20.7, 21.9, 16.2 s | 0.6 to 4.8 |
| `last-copy` | 5 | 4.4, 4.4, 4.4, 4.6, 4.6 | 38, 112, 130, 36, 108 | 1.9, 1.7, 1.3, 1.9, 1.8 s | 0.7 to 1.9 |
| `repeated-waves` | 5 | 4.7, 4.9, 4.7, 4.4, 4.4 | 178, 90, 91, 128, 54 | 1.9, 1.5, 1.4, 1.4, 1.6 s | 0.9 to 9.9 |
| `capacity` | 5 | | 129, 84, 145, 91, 79 | 133, 121, 188, 131, 156 ms | 0.5 to 2.9 |

`repeated-waves` was fully redundant 309 to 385 s after its crash. Five passes do not prove the cause of the lost disk:
a loss in one run of five would still be absent from a third of such series. With the VMs that were themselves migrating,
the longest write of `capacity` was 207, 121, 188, 171 and 266 ms.

One run each with seed 1201:

| Scenario | Ratio | Pause p99, ms | Mean steal, % | Result |
|---|---|---|---|---|
| `smoke` | 0.10 | 58 | 0.3 | passed |
| `missed-deadline` | 0.49 | 132 | 2.3 | passed; 13 of 27 live |
| `link-collapse` | 1.21 | 58 | 1.8 | passed |
| `dirty-jump` | 1.14 | 22 | 0.1 | passed |
| `hot-writers` | 1.24 | **389** | 5.3 | **failed** the limit of 200 ms. The four slowest of 21 moves, 213 to 389 ms, all used post-copy. While they ran, steal was at most 2%, but 30 to 100 threads were runnable |
| `uneven-vms` | **1.28** | **115** | 17.8 | **failed** the limits of 1.25 and 100 ms |
| `mixed-hosts` | **1.35** | 97 | 1.6 | **failed** the limit of 1.25 |

Steal does not explain `mixed-hosts`. The host with 40 Gbit/s sent its largest VM last, alone, to a target with 25 Gbit/s,
so its link was 57% busy for the last 5.6 s. At its earlier 93% the ratio would have been about 1.22. Nothing was changed.

## Runs at 2f7e35e

Seed 1441, on 32 cores while `short-notice` ran beside them. All passed, as they had with seed 1341 at 90c95fb.

| Scenario | Restart, s | Pause p99, ms | Longest write of a stationary VM |
|---|---|---|---|
| `faults`; 22 stale writes and 1,463 stale packets rejected | 5.6 | 55 | 6.3 s |
| `last-copy` | 4.7 | 99 | 1.7 s |
| `repeated-waves` | 4.5 | 139 | 1.7 s |
| `capacity` | | 30 | 44 ms |
| `missed-deadline`; 57% live | | 22 | 50 ms |
| `smoke` | | 15 | 72 ms |

## Runs at eb097d3

Seed 1601, on 32 cores. No run had a violation.

| Scenario | Restart, s | Pause p99, ms | Longest write of a stationary VM |
|---|---|---|---|
| `faults`; 19 stale writes and 1,505 stale packets rejected | 5.2 | 16 | 2.0 s |
| `last-copy` | 4.6 | 68 | 1.5 s |
| `capacity` | | 23 | 43 ms |
| `smoke` | | 29 | 48 ms |
| `repeated-waves`, beside the three above; **failed** | 4.4 | **278** | 1.7 s |
| `repeated-waves`, repeated once alone | 4.3 | 194 | 1.3 s |

Three cutovers, 0.2 s after the first notice, paused for 229 to 278 ms. `last-copy` had begun to move its disks 4 s earlier, on the
same physical disk. For 0.4 s the median disk write of both clusters rose from about 10 to over 200 ms, while the median request without I/O
stayed under 6 ms. The commits therefore probably waited for `fsync`. The 194 ms of the second run were not traced.
