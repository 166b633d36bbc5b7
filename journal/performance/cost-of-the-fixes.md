# What the correctness fixes cost

## A wave

`evac drill run scenarios/wave.yaml` ran on an otherwise idle machine with 32 vCPUs, alternately with 6ef76d0 and a9670d8, three times each. All six runs passed, with every VM live.

| In the order of the runs | 6ef76d0 | a9670d8 |
|---|---|---|
| Median pause, ms | 26.0, 21.5, 26.1 | 26.0, 30.4, 32.3 |
| Longest pause, ms | 73.5, 69.4, 55.1 | 78.8, 73.0, 68.9 |
| Evacuation, s | 5.95, 4.79, 4.37 | 5.51, 4.87, 4.90 |
| Release, s | 14.6, 17.0, 14.1 | 17.1, 19.6, 17.9 |
| Disk write p99, ms | 258, 246, 242 | 281, 285, 279 |
| Commit p99 while evacuating, ms | 61, 38, 61 | 247, 111, 76 |
| CPU time, s | 6,422, 5,823, 5,818 | 5,998, 6,204, 6,274 |
| Time that the vCPUs waited for their host, s | 53, 7, 7 | 77, 12, 84 |

The release, the disk writes and the commits were slower in every run, and the pauses and the evacuation overlap. The newer build also lost more time to the hypervisor, so the
commits' share is uncertain. No fix was measured alone. The suspects are the [permits](../packets/delayed-packets.md) for the median pause, and the
[last full replica](../disks/last-full-replica.md) and the [wait for gateways](../packets/release-while-forwarding.md) for the release.

## Disk writes

a9670d8 precedes the [undo log](../disks/undo-log.md), and 235ed6d has it. The [benchmarks](../performance/earlier-figures.md#disk-writes) ran alternately on the same kind of machine, without a warm-up.

| In the order of the runs | 6ef76d0 | 235ed6d | Change of the median |
|---|---|---|---|
| Random 4 KiB writes per second, ext4, depth 1 | 1,428; 1,624; 1,369 | 1,135; 1,174; 1,070 | -21% |
| Depth 32 | 8,647; 7,530; 8,332 | 6,511; 6,644; 5,994 | -22% |
| Depth 256 | 10,709; 9,481; 11,527 | 7,433; 8,391; 8,609 | -22% |
| tmpfs, depth 1 | 2,864; 2,893; 3,072 | 2,491; 2,785; 2,627 | -9% |
| Depth 32 | 28,996; 29,279; 28,840 | 19,741; 20,579; 20,502 | -29% |
| Depth 256 | 56,422; 52,962; 52,524 | 32,550; 37,125; 33,474 | -37% |
| Sequential 1 MiB writes, MB/s, ext4 | 521; 426; 457 | 495; 476; 459 | +4% |
| tmpfs | 1,009; 1,106; 1,095 | 1,041; 1,045; 1,036 | -5% |
| 128 KiB, ext4 | 343; 336; 326 | 325; 361; 332 | -1% |
| tmpfs | 607; 859; 858 | 832; 904; 847 | -1% |

The sequential writes, which go to new blocks, are within the old range.

## All fixes

Both comparisons were repeated in the same way after the later fixes.

| In the order of the runs | 6ef76d0 | 717fa46 |
|---|---|---|
| Verdict (exit status) | passed (0), **failed (1)**, passed (0) | **failed (1)**, **failed (1)**, passed (0) |
| Median pause, ms | 24.1, 25.5, 26.6 | 27.6, 33.6, 29.2 |
| Longest pause, ms | 80.6, **320.0**, 62.7 | **112.9**, **115.2**, 57.2 |
| Evacuation, s | 5.23, 5.57, 4.76 | 6.09, 4.92, 5.35 |
| Release, s | 16.45, 17.11, 15.00 | 24.23, 20.14, 18.75 |
| Disk write p99, ms | 243, 298, 295 | 295, 302, 297 |
| Commit p99 while evacuating, ms | 48.6, 232.1, 299.9 | 90.5, 105.7, 56.8 |
| CPU time, s | 6,609, 6,173, 6,200 | 6,310, 6,497, 6,311 |
| Time that the vCPUs waited for their host, s | 30, 72, 66 | 42, 114, 16 |

The three failures are the scenario's pause limit of 100 ms. No run had a violation, and every VM moved live. The median pause and the release were worse in every newer run,
and elections rose from 124, 129 and 153 to 173, 169 and 185. None of that was traced.

| In the order of the runs | 6ef76d0 | d342cdc | Change of the median |
|---|---|---|---|
| Random 4 KiB writes per second, ext4, depth 1 | 683; 897; 1,187 | 718; 974; 894 | 0% |
| Depth 32 | 5,875; 6,021; 6,370 | 4,238; 3,719; 4,968 | -30% |
| Depth 256 | 8,244; 8,334; 8,054 | 5,609; 5,529; 5,075 | -33% |
| tmpfs, depth 1 | 1,813; 2,105; 1,884 | 1,831; 2,311; 2,089 | +11% |
| Depth 32 | 19,105; 21,358; 21,627 | 13,437; 14,667; 16,233 | -31% |
| Depth 256 | 33,905; 38,510; 40,066 | 20,867; 19,925; 24,495 | -46% |
| Sequential 1 MiB writes, MB/s, ext4 | 271; 345; 295 | 323; 340; 327 | +11% |
| tmpfs | 674; 840; 789 | 725; 834; 870 | +6% |
| 128 KiB, ext4 | 191; 175; 234 | 220; 204; 196 | +7% |
| tmpfs | 476; 653; 682 | 510; 647; 617 | -6% |

This machine was 23 to 43% slower with 6ef76d0 than the one above, so only figures within one table are comparable.
