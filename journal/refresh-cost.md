# What a refresh costs, and where the worst host's time goes

## Problem

The [deadline refresh](deadline-refresh.md) took 1.4 cores per 100 GiB of guests for each copy, against a goal of one for all. Its worst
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
square root of that rate, and "least written first" does the opposite. The simulation of [standby-holders.md](standby-holders.md), with six guests whose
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
