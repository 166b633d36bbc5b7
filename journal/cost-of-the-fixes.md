# What the correctness fixes cost in a wave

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
commits' share is uncertain. No fix was measured alone. The suspects are the [permits](delayed-packets.md) for the median pause, and the
[last full replica](last-full-replica.md) and the [wait for gateways](release-while-forwarding.md) for the release.
