# Speed of the disk log

## Problem

The [new disk protocol](../disks/protocol-switch.md#speed) was to double the random 4 KiB writes of release 5e8de8cd at depth 32 on ext4, and to triple them with 32 disks at
depth 1. Sequential writes and rebuilds were to be no slower. It reached 1.17 times the random writes, 0.70 of the sequential 128 KiB writes and 0.44 of the rebuild rate.

All figures are from the benchmarks of `internal/disk/diskservice` on an otherwise idle VM with 32 cores: three hosts in one process, and **one virtio device with one queue** for all
three. Each series had a fresh VM, and the same binary varied by up to 30% between series, so only the figures within one row compare.

## Result

Three alternating runs, in their order. The release got the same `BenchmarkManyDisks`.

| | 5e8de8cd | Now | Ratio of the medians | Target |
|---|---|---|---|---|
| ext4, random at depth 32, writes/s | 5,885; 6,770; 5,997 | 10,602; 11,774; 10,243 | 1.77 | **2, missed** |
| The same, CPU µs per write | 672; 593; 643 | 182; 158; 183 | 0.28 | |
| ext4, 32 disks at depth 1, writes/s | 5,320; 5,489; 4,510 | 9,455; 10,383; 9,529 | 1.79 | **3, missed** |
| ext4, sequential 128 KiB, MB/s | 311; 311; 273 | 291; 307; 271 | 0.94 | 1 |
| ext4, sequential 1 MiB, MB/s | 461; 413; 385 | 426; 353; 391 | 0.95 | 1 |
| ext4, rebuild of 1 GiB, GB/s | 0.90; 0.76; 0.68 | 0.82; 0.72; 0.79 | 1.04 | 1 |
| tmpfs, random at depth 32, writes/s | 18,155; 18,770; 16,498 | 22,309; 21,490; 21,597 | 1.19 | |
| tmpfs, sequential 128 KiB, MB/s | 756; 791; 704 | 737; 673; 716 | 0.95 | |
| tmpfs, sequential 1 MiB, MB/s | 1,040; 1,010; 915 | 1,020; 917; 1,050 | 1.01 | |
| tmpfs, rebuild of 1 GiB, GB/s | 4.35; 4.29; 3.89 | 3.19; 2.86; 3.03 | 0.71 | |

The sequential medians on ext4 lie within the release's range, but five of the six pairs are lower, so a loss of about 5% is likely.

## Roofline

`fio` with direct I/O at depth 64 reached 80,000 random 4 KiB writes per second and 1.4 GB/s of 512 KiB writes (one run of 2 s each). The limits are arithmetic on those.

| Workload | The device's work | Limit | Reached |
|---|---|---|---|
| Sequential writes | Three copies of each byte | 470 MB/s | 290 to 390 |
| Rebuild | One read and one write of each byte, if a read costs as much as a write | 0.7 GB/s | 0.8 |
| Random writes | 3 blocks and 0.75 entry pages in place (47 µs), 12 KiB of journal (9 µs), and at least 3 journal requests per 16 writes (2 µs) | 17,000/s | 10,600 |

**Three times the release with 32 disks is 16,000 writes/s, which is that limit.** Twice the release at depth 32 needs 70% of it. Hosts with a device each would have three times these limits; that was not measured.

## Causes, and each change by itself

| Cause | Change | Measure | Before | After |
|---|---|---|---|---|
| An entry took whatever was queued, so most extents were split and went through the journal and then in place. The profile had 2.0 s in `applyChanges` against 0.26 s. | An entry ends at an extent's boundary, and takes a quarter of the demand | 128 KiB on ext4, as a ratio to the release; the second series has all changes | 0.70 | 0.94 |
| The constant 2.5 s of a rebuild was the leader's poll: 0.1 + 0.2 + 0.4 + 0.8 + 1 s | A replica announces the end of its fill | Last byte until the report | Up to 1 s | 1 to 16 ms |
| Each byte of a fill was in four new allocations | Pooled buffers, together with reads that overlap the sending | CPU s per GB on ext4; the release has 3.2 to 3.5 | 6.6 to 7.3 | 3.9 to 4.3 |
| One goroutine encrypts and sends a stream, at 0.75 GB/s | Up to three streams per source, with three requests each | GB/s on ext4, two pairs | 0.80; 0.69 | 0.98; 0.80 |
| | | GB/s on tmpfs, different series | 1.5 | 3.1 |
| A table commit wrote back all nine files of a replica at once. The kernel spent most of the process's time there, probably on the device's one queue. | One file at a time | Depth 32: writes/s, CPU µs (one pair) | 8,507; 446 | 10,064; 197 |
| | | 32 disks: the same | 6,814; 1,247 | 9,811; 656 |
| The first write after a commit took one of the four entries for itself | An entry waits for half of the queue depth while another is in flight | Depth 32 on ext4 | 8,652; 9,130; 9,520 | 9,618; 9,669; 10,435 |
| | | On tmpfs (one pair) | 21,233 | 25,011 |

The release had both rules for entries and several streams, and the rewrite had dropped them. The serial syncs would have helped the release too, so little of the gain is the protocol's.
They lengthen a table commit on a volume whose flushes are slow, which was not measured.

## Tried and not kept

These were temporary switches, and their code is not in the history.

| Variant | Writes/s without | With | Why not |
|---|---|---|---|
| Writeback of four slots at a time by `sync_file_range`, before the sync | 9,618; 9,669; 10,435 | 11,717; 11,211; 10,508 | The best next step. The call consumes the file's writeback error, so it must feed `syncErr`, and the simulated file system cannot test that. A large disk also needs a list of its dirty slots. |
| Acknowledging an entry at its sync, before the earlier entries are written in place | The same | 11,025; 11,122; 10,461 | Reads and offers expect an acknowledged entry to be pending already. 32 disks gained nothing. |
| Journal segments of 128 MiB | The same | 8,570; 9,995; 10,193 | The prototype had promised a third. They gained 16% before the serial syncs, and nothing after them. |
| Two entries in flight | 7,155 | 6,257 | Slower |
| Eight replicas at a time in a table commit, 32 disks | 6,836 | 6,365 | Slower. My first guess was too little concurrency, and the cause was too much. |
| Offers of 4 MiB, GB/s | 0.98; 0.80 | 1.01; 0.75 | No gain |

The CPU profile hid the writeback: a long system call gets one sample, so the profile had 19 s, setup included, of a run that used 26 s without it.

## A second series

The commit "disk: add switches for experiments on fills, table commits and early acknowledgements" has these variants. The machine and the method are the same, with two fresh VMs.

| Rebuild of 1 GiB on tmpfs, GB/s | Three runs | CPU s per GB, median |
|---|---|---|
| 5e8de8cd | 3.93; 3.76; 4.19 | 4.2 |
| Three streams per source | 3.22; 3.34; 3.38 | 4.8 |
| **Five streams (kept)** | 3.85; 4.08; 4.04 | 5.4 |
| Eight streams, from 32 MiB each | 3.63; 3.78; 4.07 | 5.8 |
| Six requests per stream | 3.43; 3.49; 3.47 | 5.1 |
| The same with offers of 1 MiB | 3.23; 3.12; 3.18 | 5.6 |
| Six streams with offers of 512 KiB | 3.39; 3.51; 3.40 | 5.9 |

I had suspected a fixed delay around the transfer, but the transfer took all but 3 ms of the fill. One goroutine per stream was the limit. Only a link above 18 Gbit/s gets a fourth stream. The rebuild on ext4 was not measured again.

| Random writes at depth 32 on ext4, writes/s | First VM | Second VM |
|---|---|---|
| 5e8de8cd | 6,061; 5,785; 6,806 | 5,954; 6,802; 6,184; 6,589 |
| Unchanged | 10,506; 11,472; 12,381 | 10,244; 10,213; 10,997; 10,853 |
| Writeback of four slots at a time | 11,421; 10,810; 13,019 | 11,319; 11,515; 12,253; 12,296 |
| Of sixteen | 10,817; 10,285; 11,762 | |
| An acknowledgement once the entry is pending, before the earlier ones are written in place | | 11,074; 10,905; 10,696; 10,871 |
| Both | | 12,430; 11,763; 12,731; 11,653 |
| Both, with segments of 96 MiB | | 10,858; 10,978; 12,501; 11,393 |

None is kept. Both together give 1.89 times the release, which still misses the target. The writeback gained 0% and 13%, and 4% with 32 disks. It waits for the device once per four slots, so
on a volume with a long latency it would slow the table commit, and with it all writes. No such volume was available.

Sequential 1 MiB writes on ext4 were equal in the second VM: 493, 459, 460 and 442 MB/s against 468, 448, 463 and 453. Those of 128 KiB were still 7% slower: 297, 301, 319 and 303 against
328, 335, 311 and 325. The rule that forms entries is that of the release, and the cause was not found.

## What remains

- **32 disks** send one message per write and member, with 228 allocations per write, and reach only 23,000 writes/s on tmpfs. `AppendMethod` accepts the entries of many disks in one request, but no writer sends that yet.
- **A rebuild on tmpfs** needs 28% more CPU time than the release. It copies each byte twice on the source and once on the target, and syncs the journal once per 2 MiB.

## In a Linux guest

The image of `scripts/build-debian-image` ran under TCG with one CPU and 512 MiB, on one of three agents whose directories shared an ext4 volume. `fio` used `libaio` and `--direct=1` on
a file of 512 MiB. The releases alternated while the machine's load average fell from 83 to 30, so only the first row of random writes shows a clear difference.

| | 5e8de8cd | Now |
|---|---|---|
| Random 4 KiB writes per second at depth 32, for 8 s | 2,501; 2,871; 3,168 | 4,017; 4,841; 4,331 |
| The same at depth 1, for 5 s | 240; 334; 505 | 371; 469; 354 |
| Sequential 1 MiB writes at depth 16, MB/s | 299; 335; 309 | 296; 266; 300 |
| Random 4 KiB reads per second at depth 32, for 5 s | 7,004; 7,453; 6,035 | 7,618; 6,713; 5,580 |
