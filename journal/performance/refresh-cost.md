# What a refresh costs, and where the worst host's time goes

## Problem

The [deadline refresh](../migration/deadline-refresh.md) took 1.4 cores per 100 GiB of guests for each copy, against a goal of one for all. Its worst
host in `short-notice-heaps` took 20.1 s, against a goal of 15. The two pull in opposite directions: a lower projection needs more sweeps.

## CPU time per page

`go test ./internal/memory/standby -run '^$' -bench BenchmarkRefresh` sweeps 512 MiB over loopback, with the file on ext4. Three alternating
runs on a busy machine, in CPU microseconds of both hosts per refreshed page:

| Variant | File | Resident |
|---|---|---|
| Before | 34.1, 35.6, 34.8 | 18.2, 12.5, 13.9 |
| The write reuses the query's read; four blocks per round trip; resident pages are read from their mapping | 21.1, 22.7, 19.6 | 11.2, 9.0, 9.4 |
| The same with a write buffer of 256 KiB, not kept | 19.3, 19.2, 19.6 | 9.3, 9.8, 8.8 |

The three changes were not measured one by one. The profile is now flat: sockets and their encryption 5 us, the disk 4, the file's cipher 2.6,
hashes 1.6, the owner's read 1.4, and the scheduler 1.5. The buffers of a batch come from a pool, so an idle stream keeps none.

Not built: a log of patches beside the file. A sweep changes a third of each page that it touches, so the log would be compacted
every third sweep. By arithmetic that halves the writes, and adds up to 45% to the reads after a notice.

## Which pages to sweep

I expected a third from this: with patches, a page's divergence grows with its write rate, so the best interval is the inverse
square root of that rate, and "least written first" does the opposite. The simulation of [standby-holders.md](../migration/standby-holders.md), with six guests whose
write rates differ by a factor of 15, gave much less. Averages over minutes 30 to 60, per 100 GiB of guests and for both copies:

| Sweep | Band | Projection, s | Link | Pages per second | MB/s swept |
|---|---|---|---|---|---|
| Five minutes of budget | 30 to 50% | 13.6 | 10.5% | 38,400 | 254 |
| Longer by the ratio of whole pages to patches | 30 to 50% | 13.6 | 10.4% | 35,600 | 218 |
| The same, and more often for staler guests | 30 to 50% | 13.7 | 10.7% | 36,300 | 217 |
| **Longer** | **20 to 45%** | 12.0 | 10.8% | 40,600 | 256 |
| Longer | 20 to 40% | 10.9 | 11.1% | 45,200 | 292 |
| Five minutes | 20 to 40% | 10.9 | 11.0% | 44,700 | 288 |
| Longer | 15 to 35% | 9.6 | 11.4% | 50,800 | 342 |

The longer sweep was kept for quieter hosts: at 0.3 of that write rate it halves the swept bytes, from 121 to 64 MB/s. It gains nothing in the
lowest bands. Weighting by staleness gained nothing and was dropped.

## A lower band

At 9dafc5a, with seed 2001, hosts took 13.6 to 17.7 s against projections of 12.5 to 13.8 s. Their links were over 90% busy, so the time is bytes. A third of
the VMs found no room in their zone and went to their cold copies, which the projection does not count. They were the smallest VMs, not the quietest: on
one host, 5 of 17 VMs sent 27 of 59 MB.

So the band moved to 20 to 45%, for 14% more pages, and VMs whose cold copy lacks at most a tenth of the memory more now ask their holders last.

## Runs

`short-notice-heaps` on four machines of 8 cores. All passed with every VM live.

| Commit | Seed | Warm-up, minutes | Hosts of wave 1, s | Hosts of wave 2, s | Pause p99, ms | Link | $ per day |
|---|---|---|---|---|---|---|---|
| 9dafc5a | 2001 | 10 | 15.8, 13.6 | 17.7, 16.6 | 98 | 6.3% | 3.76 |
| 0151efc, the old band | 3001 | 30 | 17.0, 20.0 | 15.5, 20.3 | 112 | 9.1% | **4.21** |
| edf66d2 | 4001 | 10 | 13.6, 11.8 | 11.6, 14.0 | 81 | 7.9% | **4.14** |
| edf66d2 | 4003 | 10 | 14.2, 13.5 | 13.0, 11.3 | 88 | 7.7% | **4.28** |
| 9a54b95, before its last rebase | 4002 | 10 | 12.7, 12.1 | 18.5, 16.9 | 90 | 7.7% | 3.70 |

The band and the order of asking were not measured apart. After 30 minutes, the slowest VMs were those whose second holder was revoked with
them: they lost the race for the other's room and loaded over its link alone, in up to 19 s. They now ask first. Only the last run had that
change, and its second wave was the slowest of the three. Whether the change or the seed caused that is not known.

`refresh-cost` at 6e24f3b: of 120 s of `perf` samples, the three agents spent 0.041 cores in this package and 0.006 in streams. Their
scheduler took 0.25 cores for 0.60 of work. Kernel threads are not counted. Each holder read 11.9 MB/s, against 33 MB/s at 9dafc5a. Subtracting a run without
standby did not work: its agents used 0.97 cores against 0.86, on the same machine a quarter of an hour later.

## The pause of 223 ms

It did not recur, with the same seed or with four others, and that run's logs are gone, so **its cause is not established**. I first credited
9ef85b3, which lets small disks wait for migrations. That was wrong: these disks need 1.1 s of the link, so 81 of them still got a replica within
0.2 s of each notice. The longest pauses of seed 2001 fell into that burst of commits, and into one of 70 to 110 changes of voters per second from 7 s on.
The longest spent 70 of its 76 ms after the target had the handoff. The machines were 60 to 80% busy, and their speed varies by a factor of 2.

## Failures on the way

- **The budget between zones leaked.** Probes come in bursts, and what exceeded one interval's budget was forgotten. They were also planned at 344 bytes
  and counted at 536. A simulation spent 1.28 times its budget, 1.23 with the sizes equal, and 1.004 with the excess carried over. My first
  carry-over charged the probes that were granted, which an uploader does not run during its fill, and left the cold copies no refresh at all.
- **One holder for all of a host's VMs.** In `real-size-fleet` the score looked guilty. In fact the replicas of sparse disks had reserved over 80% of every other
  host's disk, and those refused all copies. Between 80 and 90%, copies may now take half of the gap. At scale 1/64 the ratio fell from 1.05 to 0.21, and to 0.10 on
  disks that have room for all of the scenario's VMs.

## Loads that share a link

In `notice-curve`, the third host to leave had 20 s, and its holders had room for three VMs. Eleven loads went to two empty hosts, shared their links
evenly, and all missed the deadline. One after another, about four would have ended. The plan counted only the source's link.

- Ranking the streams would starve the later loads, which their stall timeout of 3 s then cancels.
- I made a load wait while its target's running loads needed the link until the deadline. On five hosts with four such loads, that kept 8 of 10 VMs against
  9 of 10 without, one run each. The holders' links were shared too, which the rule ignored. It was dropped; the plan needs both kinds of links.

Targets now [admit loads](../migration/deadline-scheduler.md#loads-that-share-a-link) through their leases. The holders' links are still not counted.
