# Standby memory

The refresh and the choice of zones have changed since: see [deadline-refresh.md](deadline-refresh.md) and
[standby-holders.md](standby-holders.md).

## Problem

A host holds 150 GB and gets 30 to 120 s. The target is an evacuation in at most 0.25 of the time
that its link needs for its non-zero memory.

With a working set of 15%, 10% zero pages, a compression ratio of 0.78 and 9% overhead, sending the
working set once gives 0.15 / 0.9 x 0.78 x 1.09 = 0.14. The cold pages are five times as many. If they
cross any one link in sequence, the ratio is 0.8 again, so they must load on many hosts at once.

All drills below ran on 32 cores that others kept at load averages of 100 to 450. Each figure is one
run unless it says otherwise, and pauses are not reliable. Unless noted, the scale is 1/256 and the
data directories are on tmpfs.

## Decisions

**Hashes are computed at the notice.** Stored hashes would be 8 bytes x 4 Mi pages x 15 VMs = 480 MiB,
twice the tracking budget, and would be only as right as the dirty tracking of every earlier owner.
The source instead hashes its live pages during the migration. The bitmap of current pages thus became
a hint, and so did the file: no sync, no recovery, and a copy passes to the next owner as one bitmap.
The price is one read of all cold memory at the notice, and hashes of 0.2% of its size on the link.

**The file is the memory image, with direct I/O.** A log of compressed frames would be 22% smaller but
needs an index and compaction (not built). Blocks of 256 KiB are read and written whole.

**Loads start ahead of their turn on the link.** Such a migration is queued until the evacuator gives it a
rank, loaded VMs first. At first all started at the notice; [wave-overload.md](../performance/wave-overload.md) says why not now.

**An idle source reclaims pages** from the top of memory while the load works from the bottom, behind
every other sender. A slow or silent holder therefore needs no tuned timeout: with an isolated holder,
a simulated migration stays within 25% of its link time.

**A holder is the best of 10 sampled hosts** by held bytes, with bytes of the same zone counted 3 times
and of the same owner 9 times, and a penalty if it lacks memory for the VM. In `wave`, 59 of 60 VMs
landed on their holder, and a host's first fill (457 MB) took about 50 s of the 120 s warm-up.

## Each mechanism alone

10 hosts, 143 VMs shaped like those of `wave`, 120 s of warm-up. The host with the 4 GiB/s VM is revoked.

| Variant | Ratio | Seconds | Projected | Load average |
|---|---|---|---|---|
| `--no-standby` | 0.910 | 42.3 | 43.3 | 170 |
| Standby | 0.107, 0.107 | 4.99, 4.99 | 4.33, 3.95 | 170, 120 |
| Refresh budget 0 | 0.137 | 6.50 | 4.63 | 170 |
| Holder not preferred as target | 0.247 | 11.9 | 4.25 | 450 |
| Loads start only at the VM's turn | 0.205 | 9.48 | 4.70 | 450 |
| Neither of the last two | 0.444 | 21.2 | 4.41 | 450 |

The last three ran under much more load, which exaggerates their loss; their order is as expected. The
two variants are one line each: the call of `reserveOnHolders`, and `maxStartedCount = 0`. The ratio
is below 0.14 because part of a Zipf working set is not written within two minutes; the projection was
still rising at the notice. In the second standby run the link was 94% busy except in the last
post-copy, which used 40% of it for 1.8 s. That is the whole error of the projection.

`wave` itself, on the real disk, moved its last VM after 6.2 s (ratio 0.14), but at load 260 the gateways
had been seconds behind since the warm-up. Forwarding then waited for their leases, the ratio was 0.27,
and the run failed with unresponsive connections. `short-notice` moved its 29 VMs in 17.9 and 20.1 s at
load 400, and was interrupted because its disks did not converge. Both need a quiet machine.

## Full size: a miss

`full-size` needs 14 GiB loaded in 1.9 s, or at least 6 GB/s from the holder's disk beside a full link.
This machine's disk reads 1.3 to 2.0 GB/s with `dd iflag=direct` at any depth and request size, and
all holders share it, so striping over holders (not built) could not show a gain. The roofline is a
ratio of 0.63 to 0.75. Measured at load 60: 6.1 s, ratio 1.14, with 4.9 GiB from the disk and the rest
from the source. On tmpfs at load 170 it was 9.2 s, so on this machine the target's rate of filling
new memory is a limit too.

## Where standby cannot help

6 hosts with 6 VMs of 8 GiB each; seconds, on and off at the same time.

| Case | On | Off |
|---|---|---|
| Every page hot | 13.30 | 13.26 |
| Notice 1 s after boot, first version | 15.66 | 13.04 |
| Uploads yield during a migration | 14.79, 14.68, 15.08 | 14.02 |
| Uploads yield from the reservation on | 13.51, 13.87, 14.01 | 13.31, 13.47, 13.35 |

I had assumed that the lowest link priority was enough. Targets that were in their first fill received
migrations at 25 to 70% of the link. A unit test later showed one reason: upload streams were opened
unpaced and kept 4 MiB of credit. That fix came after these runs.

With the paced streams, three seeds each, alternating; the two cases ran at the same time:

| Case | On | Off | Median |
|---|---|---|---|
| Every page hot (working set 0.9, uniform, 1 GiB/s) | 13.38, 13.36, 13.23 | 13.30, 13.29, 13.68 | +0.5% |
| Notice 1 s after the load began | 13.10, 13.17, 13.22 | 13.08, 13.20, 13.08 | +0.7% |

## Quiet times

Both runs at the same time, 75 to 115 s after the start:

| | On | Off |
|---|---|---|
| Page writes achieved / requested | 1.000 | 1.001 |
| `VM.INFO` p50, p99 in ms | 1.17, 6.64 | 1.05, 5.85 |
| Agent CPU, % of a core | 6.0 | 5.5 |
| Standby traffic, % of the link | 1.25 | 0 |

Standby adds no scans, so guests take no more faults. The p99 differs by 13%, and by 0% in the run with
budget 0; this machine cannot resolve 3%. The traffic is 1% of refresh and 0.25% of first uploads, which
end when every page has been sent once. Unscaled, refresh is 112 GB per hour. Disk space equals memory.

## Same zone or another zone

13 hosts, 165 VMs; 2 of the 5 hosts of one zone get 12 s, which equals 30 s at 10 Gbit/s.

| Holders | Live | Ratio | Cost per host and day at 3 revocations, $0.02 per GB |
|---|---|---|---|
| Other zones | 25 of 25 | 0.086 | $54 refresh + $14 fills |
| Same zone | 26 of 28 | 0.288 at the deadline | $0 |

A quarter of the same-zone holders were revoked with their owners, as in `wave` (3 of 13), and two
others lacked room. Other zones are the default because only they meet the deadline. But $68 exceeds the $55
of an on-demand host, so docs/standby.md tells operators when to choose otherwise. With this workload
the default budget also falls behind the drift at 10 Gbit/s, which needs 1.7%.

## A holder that crashes

One VM was revoked three times, at 0, 25 and 60 s. Its holder crashed with the second notice and came back
on an old disk. All 20 moves were live and verified, with ratios of 0.068, 0.259 and 0.071.

## Failures on the way

- Starting 15 migrations in one instant stalled all guests of the source for 170 to 350 ms. I suspected
  hashing, then the growth of the descriptor table. A trace showed the agent's four threads busy with
  TLS handshakes and Raft, and descheduled. With one start per 20 ms and bulk work on half of the
  threads, the delay was 60 ms at load 340 and 10 ms at load 120.
- Unlinking 4 GiB delayed other syncs by 75 ms; truncating in steps of 64 MiB, by 26 ms.
- In the overloaded `short-notice`, 438 copies were lost and filled again. I blamed renewal timeouts and
  made them more tolerant, but the logs show that the holders had dropped the copies, probably because
  abandoned disk replicas filled their disks. The tolerance stays, since refills add to any overload.

## `wave` on a quiet machine: a miss

`bin/evac drill run scenarios/wave.yaml --seed SEED --output-dir DIR`, unchanged, at scale 1/256, on 32
AMD EPYC vCPUs with ext4 and no other work. The baseline 1e610ff with `--no-standby` alternated with
4e3f006 with defaults, in this order. All six runs failed.

| Commit | Seed | Live | Seconds | Ratio | Pause p50 / p99, ms | Latency p99, ms | Load at the end | Failure |
|---|---|---|---|---|---|---|---|---|
| 1e610ff | 101 | 62 of 62 | 44.1 | 0.96 | 25 / 186 | 167 | 38 | Ratio, pause, latency |
| 4e3f006 | 101 | | | | | | 141 | Killed by a 520 s timeout, no report; 583 disks degraded, 621 VMs of 630 listed |
| 1e610ff | 102 | 57 of 57 | 46.6 | 1.03 | 29 / 186 | 323 | 51 | Ratio, pause, latency |
| 4e3f006 | 102 | 58 of 58 | 25.0 | 0.52 | No sample | 115,194 | 16 (5 min: 100) | Ratio, pause, latency, 41 violations |
| 1e610ff | 103 | 59 of 59 | 45.5 | 1.00 | 24 / 118 | 93 | 33 | Ratio, pause |
| 4e3f006 | 103 | | | | | | 157 | Killed by a 520 s timeout, no report; 548 disks degraded |

The baseline had no violations, and its 12 projections were within 11% of the actual time. All four
reports have a guest write fraction of 1.00.

With standby and seed 102, the projected and actual seconds were 18.2 and 23.8, 21.3 and 25.0, 20.3 and
23.2, and 13.7 and 14.5: 6 to 24% too low. Standby sent 41.0 GB, 26.6 GB of it before the notice,
although 42 first fills are about 19 GB. There were 503 elections. Only the first two violations were
kept; both are missing probe replies around a cutover. In both killed runs the disks' replicas were still
being replaced, and some disks had one complete replica.

The causes were [found later](../performance/wave-overload.md). This series could not isolate them: the two sides differ in both commit and standby, and the logs were not kept.
Killed runs may have left processes that affected later runs. These failures also show that other work
on the machine does not explain the earlier failure of `wave`. `short-notice` and `full-size` were not
run in this series.

## The projection, and VMs whose holder is full

A `wave` reduced to 12 hosts and 180 VMs, with 75 s of warm-up and two revoked hosts, at load 100 to 170.
Projected and actual seconds, per host:

| Commit | Every VM on its holder | One or two VMs elsewhere | `smoke` |
|---|---|---|---|
| e025e20 | 3.53, 3.68 | 4.37, **6.37** | 0.79, **0.33**; 0.74, **0.28** |
| 7a1b138 with 8 flows per 25 Gbit/s | 2.70, 2.69; 3.08, 3.43 | 3.09, **4.51**; 3.39, **4.39** | 0.43, **0.31**; 0.35, **0.21** |

All three reduced waves kept every promise and failed the pause limit, with 255, 153 and 197 ms.

- A load that crosses the holder's link was due at once, but waited behind the smaller VMs: it started after 1.3
  and 1.6 s. It now starts after 0.2 to 0.3 s, which gains that difference.
- The remaining 4.2 to 4.4 s are the time of one whole VM on one link, and the source's own link cannot help,
  because the target's is the limit. **The projection is still 23 to 32% too low on such a host.** It has that
  bound only for a holder that was full at the last renewal. Adding it always would be as wrong for the other
  hosts. Only memory that is set aside on holders would remove the cause; that was not built.
- The constant 0.5 s became the duration of the first load, less the stable pages that the link sends meanwhile,
  plus one planning interval per further VM. The last term is fitted to the runs above. `smoke` is now 0.12 to
  0.14 s too high, which is still more than 20%.

## Full size with huge pages

One move of 16 GiB after 45 s of warm-up, 16 flows, one run each on a quiet machine:

| Target's pages | Ratio | Projected and actual s | Pause, ms | From the disk |
|---|---|---|---|---|
| 4 KiB | 0.96 | 4.83, 5.12 | 31 | 4.7 GiB |
| Huge | 0.94 | 4.95, 5.03 | 21 | 5.3 GiB |

The memfd was not the bottleneck after all: the disk gave 1.1 to 1.2 GB/s and the link 2.3. With this disk
at its best and a full link, the ratio would be 0.63 to 0.75.

Loading from the file after the cutover would free the source after the working set. It was not built: a page
that then fails its hash, or a read error, has no other copy, and a bad copy would cost the VM instead of time.
Verifying the file before the source leaves takes the same reads as loading it.

## Runs at 90c95fb and 2f7e35e

Three seeds each, alternating, on 32 cores.

| Case | Commit | Figure | Standby | `--no-standby` |
|---|---|---|---|---|
| `wave` | 2f7e35e | Ratio | 0.092, 0.090, 0.090 | 0.918, 0.917, 0.922 |
| | | Pause p99, ms | 51, 84, 69 | 45, 45, 43 |
| | | Quiet p99, ms | 3.6, 4.1, 4.8 | 4.1, 3.7, 3.5 |
| | | Disk write p99, ms | 181, 184, 84 | 18, 22, 22 |
| `wave`, two pairs | 90c95fb | Ratio; quiet p99, ms | 0.093, 0.085; 4.7, 2.6 | 0.914, 0.916; 3.0, 3.2 |
| | | Disk write p99, ms | 52, 30 | 13, 14 |
| `short-notice` | 2f7e35e | Live; seconds | All; 17.7, 15.2, 17.6 | 0.34, 0.34, 0.36 |
| `full-size`, first move | 5cf2102, 90c95fb | Ratio | 1.04, 1.07, 1.05 | 1.15, 1.12, 1.11 |
| | | Quiet p99, ms | 1.91, 1.96, 1.57 | 1.96, 2.01, 1.86 |
| Every page hot | 90c95fb | Seconds | 13.18, 13.23, 13.17 | 13.23, 13.28, 13.28 |
| Notice after boot | 90c95fb | Seconds | 13.20, 13.17, 13.12 | 13.13, 13.12, 13.10 |

The disk write p99 of `wave` has ranged from 29 to 264 ms over several commits. The 42 first fills share one disk with every replica
there, which is the likely cause; it was not traced.

The first `wave` failed `max_refused_placements`. Its seed fills the fleet to 94% of the memory outside the reserve, and the six VMs of
16 GiB are created last. One found at most 15.5 GiB on any host. The refusal was correct, and the same seed without standby happened to fit.
Even spreading is what keeps each host's evacuation short, so it stays. Moving a small VM to make room was not built.
