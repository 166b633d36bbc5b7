# A move onto a resident copy at memory speed

## Problem

`real-size` had ratios of 0.31 and 0.42, pauses of 89 and 117 ms, and a request p99 above 250 ms; version 1 had 35 and 23 ms
([the runs](version-2-runs.md)). The guess was that hashing all memory on both hosts caused that.

The runs below moved the 16 GiB VM of `real-size` alone, on 32 vCPUs that other work kept at a load of 15 to 70. The evidence is
`perf record -a` with call graphs, the scheduler's tracepoints, Go's execution trace, and the probe's replies on the same clock.

## Roofline

| Step | Amount | Rate | Time |
|---|---|---|---|
| Written pages | 1.4 to 2.0 GB | 25 Gbit/s | 0.47 to 0.67 s |
| Hashes of the other pages, on each host | 15 GB | 10 to 17 GB/s per thread, 8 threads | 0.2 s, beside the link's time |
| Start of the target's guest, write protection, 25 connections | | | 0.1 s |
| Last rounds and the pause | | | 0.05 to 0.1 s |

That is 0.65 to 0.9 s, or a ratio of 0.12 to 0.17 (arithmetic). The pause needs 2 ms for the scan, 3 ms for 2,000 pages, and one commit.

## What the traces showed

| Cause | Evidence | Change |
|---|---|---|
| The source read through a new mapping, into a buffer | 2.2 CPU s of page faults and 2.3 of copying, of its 11.2; hashing took 0.4 | The owner keeps its guest mapped while a copy is resident, and hashes in place: 8.5 CPU s |
| Verification was bound by the sender's mutex | With the first change the move still took 1.33 s. 57,000 frames each set and cleared 64 single bits, and waits for that mutex led the profile | One message per 4,096 pages, with one step per word: 0.86 s |
| Garbage collections | Three in the first 0.3 s on each host, which stopped the world for up to 11 ms. A target with a large heap collected 25 times a second, because each collection emptied the buffer pools | The heap may grow to 144 MiB, or by 48 MiB, while a migration lasts |
| A collection inside the pause | The handoff cloned three bitmaps of 512 KiB: 8 of 19 ms on the source, and 9 ms on the target in another move | Both ends reuse bitmaps |
| The target dropped the copy's page tables after the cutover | 1.0 CPU s, a third of it in TLB shootdowns that interrupt the agent's packet threads | The mapping stays, and serves the next move |
| A scan waited for its slowest thread | 2 to 7 ms for the same work | Threads take chunks of 128 MiB |
| Threads waited for a processor | The source's threads were runnable for 11.8 s in one second, with a p99 of 7 to 8 ms per wait, although a third of the vCPUs were idle | Less work. The rest belongs to the machine |

The last row multiplies the others: stopping the world, a scan and a contended mutex each last as long as one thread waits. That is
why the runs with the longest hypervisor waits had the longest pauses. Only the first two changes were timed alone, with one run each.

## Why both hosts still read every page

| Option | After the notice | Misses |
|---|---|---|
| Both hosts keep hashes from quiet times and compare digests | Nothing | An untracked write or a damaged page since the last pass; needs 8 bytes per page on both hosts and continuous passes |
| Only the holder keeps hashes | 1.4 CPU s | Damage since the last pass |
| **Both hash in place** | 2.8 CPU s, hidden behind the link's time | Nothing that precedes the migration |

Stored hashes would save a fifth of the processor time and none of the duration, and the guarantee would depend on the age of a pass.

The mapping costs the owner 2 MiB of page tables per GiB, as it does the holder, and 0.15 CPU s per GB once.

## Tried without gain

- **One digest per 64 pages** was dropped on paper: a page that the guest writes during the pass would make all 64 need signatures.
- **Touching the pages of a batch first**, to overlap their TLB misses: 0.054 to 0.10 s/GB with it, 0.058 to 0.10 without.
- **Prefetching the next page** in assembly: 314 to 473 ns per scattered page, against 412. Not worth a file per architecture.
- **Fewer threads.** With 8 bulk and 3 verifying flows a move took 2.6 s, and with 6 and 2 it took 1.6 s, although those moves also sent more.
  Their longest pauses, 28 and 18 ms against 23, showed no trend.
- **Scans as the cause of the gaps in pre-copy.** They interrupt the guest once per page table, but the gaps did not coincide with them.

## The unchanged scenarios

be23b95 against a4cf1d5 on a large machine that ran nothing else, seed 1, in this order. The wait is the time for which all vCPUs waited for the
hypervisor; at be23b95 it covers both scenarios. The last round had no time for `real-size-heap`.

| Commit | Wait, s | Scenario | Ratio | Pause, request p99, ms | Cutovers as the source logged them, ms |
|---|---|---|---|---|---|
| a4cf1d5 | 676 | `real-size` | 1.162 | 74, 56 | 61, 8 |
| be23b95 | 342 | `real-size` | 0.230 | 41, 39 | 19, 11, and 57 for a VM of 4 GiB |
| | | `real-size-heap` | 0.352 | 32, 29 | 8 |
| a4cf1d5 | 863 | `real-size` | 1.178 | 218, 65 | 17, 26, and 214 for a VM of 4 GiB |
| be23b95 | 808 | `real-size` | 0.257 | 51, 139 | 16, 17 |
| | | `real-size-heap` | 0.580 | 37, 43 | 22 |
| a4cf1d5 | 654 | `real-size` | 1.426 | 65, 214 | 13, 17 |
| be23b95 | 26 | `real-size` | 0.238 | 82, 101 | 16, 12, and 18 for a VM of 4 GiB |

On the shared machine, in a control group with a high CPU weight, fd192cf had 0.223, 32 ms and 29 ms, and an earlier state had 0.69, 25 ms and 24 ms in
`real-size-heap`. `demo` paused for 23 ms there, against 20 with a4cf1d5.

## What remains

The ratio of `real-size` holds in every run. The pause does not, and I was wrong to blame only the machine: the quietest run had the longest gaps,
68 and 82 ms, far above its cutovers. No trace of that run exists. Two differences from the traced runs are candidates, and neither is tested:

- Outside a control group, the kernel weighs each host's session as a whole. A guest then shares one weight with 24 busy threads of its agent,
  on a machine where gateways and clients have nine times that weight.
- Disk repair ran beside the move, and the shortened scenario had little of it.

In the traced runs, the gaps of 10 to 30 ms lasted as long as the bulk transfer did. The next step is `perf record -e sched:sched_switch -e sched:sched_waking`
in the unchanged scenario. Flows that patch a copy still do not [yield](../migration/precopy-stalls.md#alternatives), and the receiver's never do.

`real-size-heap` is bound by CPU time, about 3 µs per patched page, because the target reads each page twice: for its signature, and to check the patch.

`real-size-fleet` on six machines of four cores had a ratio of **0.95** against 0.25: [one host held all copies](refresh-cost.md) of the revoked host. Its disks
were 2 TiB then, and four creates were refused. It has not run at scale 1 since holders' admission was corrected and the disks became 8 TiB.
