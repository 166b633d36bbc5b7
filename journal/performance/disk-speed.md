# Processor time of guest writes and rebuilds

## Problem

The [new data path](../disks/disk-data-path.md) missed its targets on tmpfs: 3 CPU s per rebuilt GB, 2 GB/s at 10 GiB, 600 MB/s of sequential
writes and 40,000 random writes per second at depth 32.

All figures here are from 32 vCPUs at a load average of 35 to 135, with three stores in one process. Rates then measure the run queue: one
binary made 14,000 and 35,000 writes per second a minute apart, and a rebuild at 0.74 GB/s had 3 threads running and 13 waiting for a
processor. Processor time and allocations were steadier. A higher priority did not help. Variants marked "paired" ran at the same time.

## Roofline

| Rebuild, CPU s per GB of both ends (`perf`, before the last change below) | |
|---|---|
| `pwrite` and `pread` on tmpfs; `dd` alone writes at 0.63 | 1.05 + 0.58 |
| Loopback sockets | 0.88 |
| AES-GCM | 0.78 |
| **Sum, which already exceeds the target** | **3.3** |
| Go scheduler and monitor thread | 0.33 |
| The one copy in user space; checksums; opening a descriptor per extent | 0.11; 0.09; 0.12 |
| The rest, up to the benchmark's 4.87 under `perf` | 0.9 |

The remaining limits are arithmetic on profiles:

- **Sequential writes.** One goroutine per replica encrypts and sends, at 0.86 s per GB, which allows 1.2 GB/s.
- **Random writes on tmpfs.** 40,000 per second at depth 32 is 0.8 ms per batch. The serial work for a batch of 16 is about 0.6 ms, and no step
  has more than a fifth of it. That leaves 0.2 ms for ten hand-offs between goroutines, so it needs idle processors.
- **Random writes on ext4.** Three replicas on one device turn a write into 3.75 random ones, counting entry pages. fio's 46,000 thus allow 12,000, before
  any journal. A trace showed the journals waiting in `fdatasync` and for table commits.

## Changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| [Large records](../security/record-layer.md), with the next row | Rebuild, CPU s/GB | 4.91, 5.23, 5.06 | 4.16, 4.69, 4.22 |
| Pooled payloads on both ends of a write | 128 KiB: CPU µs; allocated KB | 1,562; 634 | 1,169; 143 |
| | 4 KiB: the same | 118; 25.7 | 105; 8.4 |
| An extent's message is built and received in its slot buffer | Rebuild, CPU s/GB | 4.16, 4.69, 4.22 | 3.95, 4.27, 3.93 |
| Pooled journal writes and mixed batches | 128 KiB: allocated KB | 133 | 40 |
| A batch takes a quarter of the queue (with the next row) | 128 KiB: MB/s, paired | 112, 119, 94 | 121, 120, 115 |
| The handler writes its own response | 4 KiB: writes/s, paired | 8,300; 10,100; 18,500 | 10,300; 11,900; 21,000 |
| | A second series | 6,800; 11,700; 7,900 | 6,100; 10,500; 8,800 |
| Results go to callbacks, not to a goroutine per replica | 4 KiB: writes/s, paired | 6,100; 10,500; 8,800 | 8,000; 9,600; 7,700 |
| The direct descriptor stays open for 100 ms | Rebuild, CPU s/GB | 3.95, 4.27, 3.93 | 4.25, 4.08, 4.12 |

The last four changes show no gain beyond the noise. They stay because they remove work that the profiles showed, including three of the 13
hand-offs of a batch. They need a quiet machine to be judged. The NBD server's pooled buffers were not measured.

All changes after the records together, in three alternating runs:

| Request | CPU µs before | CPU µs after | Rate before | Rate after |
|---|---|---|---|---|
| 4 KiB, writes/s | 125, 165, 137 | 103, 108, 130 | 11,900; 22,200; 22,400 | 12,700; 10,200; 15,700 |
| The same, paired | 185, 158, 151 | 167, 134, 130 | 7,800; 9,800; 8,600 | 7,400; 9,400; 10,100 |
| 128 KiB, MB/s | 1,546; 1,711; 1,769 | 1,137; 1,112; 1,125 | 164, 150, 315 | 236, 294, 575 |
| 1 MiB, MB/s | 10,500; 10,000; 10,500 | 8,300; 7,900; 7,700 | 367, 289, 647 | 396, 514, 953 |

## What did not work

- **Acknowledging before the write in place.** I expected a tenth. Paired runs gave 8,300, 10,100 and 18,500 writes per second with it and 9,400,
  10,200 and 19,000 without. The commit "replicastore: acknowledge a batch before its write in place" has the code, and the next one reverts it.
- **Blaming the size of a rebuild.** 10 GiB took 3.95 CPU s per GB and 6 GiB took 3.63, no more than 1 GiB, so the earlier 3.4 s per GB in `pwrite`
  did not recur. Those two runs reached only 0.46 and 0.36 GB/s, at loads of 58 and 74.
- **Proving the first touch of memory.** `dd` alone went from 0.63 to 1.49 s per GB after 24 GB of tmpfs, so such a step exists without evac. It
  recurred in an immediate second pass, so a first touch alone does not explain it.
