# The real-size drills after the confirmed handoff

## Runs

371905a7 against the previous release 5e8de8cd, in this order, on 32 EPYC vCPUs that ran nothing else, seed 1. The new build's agents logged at the level `debug`.
Each run is `real-size`, and then `postcopy-busy-cpus` under `taskset -c 4-7`. The wait is the time for which all vCPUs together waited for the hypervisor.

| Build | Wait, s | Moves of the 16 GiB VM, s | Sent, GB | Ratio | Longest pause, ms | Request p99, ms | Verdict | Busy CPUs: median and longest pause, ms |
|---|---|---|---|---|---|---|---|---|
| Previous | 17 | 1.09, 1.13 | 2.3, 1.8 | 0.210 | 45.8 | 50.3 | Failed | 41, 179 |
| New | 5 | 0.85, 1.21 | 1.4, 2.6 | 0.230 | 27.8 | 21.3 | Passed | 25, 74 |
| Previous | 5 | 1.17, 1.00 | 2.3, 1.7 | 0.229 | 41.1 | 51.6 | Failed | 36, 73 |
| New | 4 | 0.91, 1.30 | 1.4, 2.7 | 0.247 | 24.1 | 24.8 | Passed | 40, 58 |
| Previous | 73 | 1.19, 0.95 | 2.3, 1.7 | 0.228 | 57.8 | 90.1 | Failed | 34, 106 |
| New | 5 | 0.82, 1.27 | 1.4, 2.7 | 0.248 | 17.9 | 22.1 | Passed | 28, **195** |

The two builds differ by a whole release, so this table does not isolate the [confirmation](../migration/confirmed-handoff.md). The source's own figure for the cutover did not fall: 10 to 23 ms against 10 to 20.
The previous release's longest gaps exceed its cutovers by about 30 ms, so most of the gain lies outside of the cutover.

`real-size-heap` ran once, with the confirmation and a trace of the lifecycle events: 0.82 s, a ratio of 0.332, a pause of 17.5 ms and a request p99 of 13.6 ms. Its cutover's gap was 6 ms, and the longest gap lay in the pre-copy.

## What misses its goal

**The ratio, 0.25 against 0.15.** The first move goes to one of the VM's two replicas, and takes 0.15 to 0.17 of a full copy. The second goes to the [inherited replica](../migration/inherited-pages.md) in another zone, which the budget between zones has left 2.6 GB behind.
Those bytes alone need 0.15. The previous release sent less in that move, probably because it had one replica and filled a new one after the first move.

**The pause, 24 ms against 15.** In one traced run with two moves of the 16 GiB VM, parking took 1 ms, the last scan and pages 15 to 20 ms, and the target's part with the confirmation 4 ms.
A guest of 3 GiB with the same rates, on a loaded machine, needed 2 and 6 ms for the scan, and 16 and 15 ms to write 2,348 and 3,424 pages. The link would carry those in 3 and 5 ms.
Why they take longer was not traced. Urgent frames wait for the signatures of their patches, which a guest that rewrites whole pages gains nothing from; that is the first thing to measure.

**No gap over 150 ms on four busy cores.** One of three runs had 195 ms. That gap was not traced.

## Not run

The previous release's `real-size-heap`, further runs of the new one, and the [comparison with QEMU](qemu-comparison.md). Its last figures, 3.0 times sooner for Redis and 3.6 for the Go server, are below the goal of four.
