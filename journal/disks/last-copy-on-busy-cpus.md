# Busy CPUs halved the rate of a last copy

**Found by** repetitions of [two](start-of-a-last-copy.md) [earlier](link-for-urgent-copies.md) reproductions on a busy machine. One lost a disk in 8 of 16 runs.

## Where the time went

Two disks of 40 MiB share three hosts on links of 100 Mbit/s, which get a notice of 5 s. A copy needs 3.6 s. These runs had a load average of 160 on 32 cores, and sampled
the receivers' files and `/proc/PID/task/*/schedstat`.

| | Before | After |
|---|---|---|
| CPU time of a receiver during the notice | 0.30 to 0.36 s | 0.27 to 0.37 s |
| Time of its threads in the run queue | 8.5 to 10.9 s | 8.9 to 11.1 s |
| Mean wait per wake-up | 4.7 ms | 4.1 ms |
| First data on a receiver | 1.0 s | 1.5 s |
| Rate of the fastest copy | 6.1 MiB/s | 11.1 MiB/s, which is the link's |
| Its bytes at the deadline | 25 MiB | 40 MiB |

The agents needed a fourteenth of a core, and got it. **The earlier guess, that no priority creates the missing CPU time, was wrong:** they lacked prompt wake-ups.

## Cause

A bucket held at most 12 ms of tokens, and a window covered at most 16 ms. Any longer wait of the sender or the receiver was link time lost for good, and a copy needed
650 such wake-ups a second on each side. A first copy that waited for 20 ms also lost its priority to second copies.

## Fix

A critical link tracks the longest recent lateness of its probe timer. Buckets, windows and the lifetime of a priority cover three times that, up to 500 ms, and a quantum grows to an eighth of it.
The burst after a wait leaves a queue, which keeps the link busy during the next one. Nothing changes on an idle machine, or for other transfers.

| Option | Verdict |
|---|---|
| A fixed allowance of 100 ms | Not built. Every critical copy would delay Raft by that much. |
| Let a critical copy exceed `--link` | Not built. It would pass every reproduction whose links only the scheduler limits, and save no disk on a real link. |
| Raise the agent's CPU priority under a notice | Not built. Its guests already rank below it, and its children would inherit the priority. |

## Cost

On busy CPUs a critical copy can keep a queue of up to 500 ms on its links.

## What remains

The copy begins 1 to 1.5 s after the notices at that load. Each notice moves the leadership of the disk's group and voids the addition of replicas in flight, so a disk's replicas are often
prepared twice. With ten busy loops beside ten nodes on two cores, on top of that load, it began after up to 3 s, and two of three runs lost a disk both before and after the fix.

**Test.** `TestCriticalCopyMakesUpItsWaitsForAProcessor`.
