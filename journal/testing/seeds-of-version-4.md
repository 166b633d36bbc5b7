# Random seeds at version 4

## Problem

The [random simulation](simulation.md) had not run more than a few hundred seeds since the new disk protocol, the suspension and the waves without free capacity were added. The goal was 10,000 new ones, each run once.

## The cost of a seed

A seed now runs up to four clusters, and took 14 CPU seconds on a machine whose 32 cores were all busy. It took [3.3](simulation-replay.md#result) with one cluster. So 10,000 need about 39 core-hours there.
The profile of four seeds is flat: decoding CBOR takes 13%, the allocator 10%, growing stacks 9%, TLS handshakes 8%, and the garbage collector 2%.

| Variant | CPU seconds for seeds 11 to 14 | Verdict |
|---|---|---|
| Unchanged | 38.5 | |
| Huge pages for the heap, and stacks that start at 16 KiB | 36.1 | Rejected. The runs of one seed differ by up to 45%, and the kernel's share rose. The commit is "scripts: give the replayable runtime huge pages and larger stacks". |
| That with profile-guided optimization | 38.9 | Rejected. Its build also took 6 core-minutes. |

Each figure is the mean of three alternating runs, or two for the last row, at load averages of 100 to 280. The two changes of the second row were not measured apart.
A cache of decoded Raft records could save 11%. It was not built, because their callers may modify them.

## Seeds

Each seed ran once, and none was dropped. A failed one was replayed only to trace it.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| ea3eb67f | 2000001 | 635 | 2000033 |
| c7227c3c | 2000636 | 1063 |  |
| c847e393 | 2001699 | 395 |  |
| 0daeb33b | 2002094 | 93 |  |
| fea5d563 | 2002187 | 129 |  |
| 58e7251d | 2002316 | 565 |  |

That is 2880 seeds of the goal of 10,000.

## Failures

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 2000033 | A host removed a replica with an acknowledged value, beside only one other copy. | The checker. The replica was 0.4 s old and empty. The disk was down to one copy, so a discard of all its blocks was waiting, which made zeros a valid value of each. A debugger on the replay showed all 16 blocks as held. | The zeros of a copy that has received nothing count as no discard. That also keeps such a copy from justifying the removal of another. `TestOracleCountsNoEmptyCopyAsHolderOfADiscard` |
| 14, of a build with an unrelated change | A disk stayed in two zones for two minutes. | The product: [an answer from before a member's removal](../disks/log-members.md#an-answer-from-before-the-removal) readmitted it. | There |

A build with one more value in the error message passed seed 2000033. A failure repeats only with the same binary, so keep that, and attach `gdb` to its replay.
