# Guest memory: installing pages, and the write history

## Installing pages into an empty memfd

A 25 Gbit/s link needs 3.0 GB/s. The first version, MADV_POPULATE_WRITE and a copy, reached about
3.0 GB/s with 8 flows and less with 16. `perf` put 40% of all samples at one spinlock release with
interrupts disabled, which we take to be the page cache lock of the memfd.

GB/s and system CPU seconds for 2 GiB in 256 KiB runs, one run each, on 32 shared vCPUs:

| Threads | Populate and copy | UFFDIO_COPY on the agent's own mapping |
|---|---|---|
| 2 | 1.75, 2.5 s | 2.70, 1.8 s |
| 4 | 3.00, 2.9 s | 4.56, 2.0 s |
| 8 | 2.98, 5.8 s | 3.75, 4.7 s |
| 16 | 2.97, 11.5 s | 3.33, 10.4 s |

A whole unpaced migration of 4 GiB over TLS, seconds, three runs:

| Method | 8 flows | 16 flows |
|---|---|---|
| Populate and copy | 1.48, 1.45, 1.38 | 1.52, 1.74, 1.48 |
| fallocate per frame under a mutex, then the same | 3.16, 3.26, 3.09 | 2.83, 3.01, 3.03 |
| **UFFDIO_COPY** | 1.19, 1.20, 1.24 | 1.40, 1.40, 1.36 |

- The guess that one thread allocates much faster without lock contention was wrong: serializing
  the allocation halved the throughput.
- Spreading the threads over distant addresses gained 15% at most.
- With populate and copy, one flow gave 0.26 to 0.62 GB/s and four gave 1.3 to 2.6 GB/s.
- Installation is not limited to the best count of 4 threads. In a virtual machine, memory that
  was never touched fills at 0.3 GB/s per thread, so the flow count allows 200 MB/s per flow.

Pages are never installed through the guest's mapping before the handoff: a mapped stale page
would need a hole punch, about 5 us each, inside the pause. The source reads with pread, which
allocates neither holes nor page tables.

## Write history

One byte per page holds the logarithm of a decaying write count. A shift register of the same size
would cover only 8 scans and depend on the scan interval, which varies from 25 ms to a minute.
With its bitmaps, a 16 GiB region has 5 to 7 MiB of tracking state.

The background scan interval is the largest of 1 s, 2 us per page and 60 us per rewritten page.
At 1.5 us per write-protection fault, that is at most 2.5% of one guest thread. This is calculated
from the fault cost, not measured end to end. A scan of 16 GiB with 1,000 written pages takes
2.9 ms (`BenchmarkScan`).

## A scan of a dead guest

The written bits live in the guest's page tables, so a scan after its exit must not report that
nothing changed. A test expected every scan after SIGKILL and wait to fail, and was wrong: the
address space outlived the process by 19 ms or more, and those scans were complete. The invariant
is "complete or an error", and each scan ends by checking that the address space still exists.

## Huge pages for incoming guests

The lock of the memfd's page cache limited a target to 3 GB/s. Several memfds per guest would change the driver
interface, and `shmem_enabled` is a system setting. `MADV_COLLAPSE` ignores that setting, needs no privilege and
fills holes, provided that each 2 MiB has one page. A C program that fills 4 GiB, one run each, at load 27:

| Method | Threads | GB/s | CPU s | Freeing, s |
|---|---|---|---|---|
| Populate and copy | 8, 16, 8 | 1.8, 3.0, 3.6 | 19, 23, 9.6 | 1.3 to 1.4 |
| Collapse 16 MiB, then copy | 1 (the first run), 4, 8, 16 | 1.1, 22, 35, 36 | 3.7, 0.6, 0.8, 1.4 | 0.02 |
| Collapse 2 MiB, then copy | 4, 8, 16 | 6.7, 28, 18 | 1.6, 0.7, 0.8 | 0.02 |

A target now collapses the region of a guest that is three quarters non-zero and at least 256 MiB, on up to four
threads, while the transfer runs. The handoff waits for calls in progress, so no mapped page is ever replaced.

I expected the factor of 10 to show in drills. It did not: there, 16 GiB took 2.3 to 4.7 s to allocate, or 4 to
7 GB/s. The fast runs above had reused memory that was freed a moment before. The hypervisor probably takes
back free memory after 2 s (free page reporting), and then has to fault it in again.
[performance-tuning.md](../performance/performance-tuning.md) has the drills. Not tested: a host whose memory is fragmented, where
the calls compact it and the first failure ends the allocation.

**Withdrawn** (the code is in f5a8501). The shortened variants had hidden a loss: the unchanged `full-size` took 8.2 to 12.7 s per move
with huge pages and 12 flows, against 6.4 to 7.8 s for the baseline in the same alternating runs (ratios 2.37 and 1.91, against 1.29 and 1.46).
No collapse failed and nothing was compacted, so the hypervisor's faults remain the suspect. Without huge pages, with 16 flows and with the
former page tables, the next run took 6.3, 6.9 and 7.3 s. The three were taken back together, so their shares are not known.

## A limit on allocating threads

In a full copy of 16 GiB, 16 flows spent 8.1 of the target's 35.7 CPU s on the page cache lock. Four threads fill a memfd fastest, but
memory that a hypervisor has yet to supply needs all 16. So four threads allocate at a time, and the limit is lifted for 250 ms
whenever they average over 5 µs per page. `BenchmarkMigrateProcess/8GiB/empty` at a load of 25 to 35, alternating, CPU s per GB of both hosts:

| Without the limit | With it, and with fewer scans |
|---|---|
| 5.60, 5.89 | 4.81, 5.76 |

On that machine the gain is within the noise, probably because preemption lifts the limit. Scans were another 3.2 of the source's 30.5 CPU s,
mostly TLB shootdowns, so a round now scans at most once a second while it sends pages that were not written for two minutes.

What remains on 8 quiet cores, of 3.0 to 3.3 CPU s per GB: AES-GCM 0.75, allocation about 0.9, sockets about 0.6, `pread` 0.25.
