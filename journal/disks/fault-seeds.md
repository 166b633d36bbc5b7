# The seeds that the disk protocol must pass

## Problem

Random faults rarely hit a step that lasts a millisecond, and the first version of `TestRandomFaults` in `diskservice` had disks of 8 extents, no damage, no object
store and no host that ends after its release. A seed of the whole simulation costs 14 core-seconds, too much for 10,000.

## What a seed does

Seven storage hosts get 40 faults while superseded writers keep running. Each block must be a linearizable register.

| Subject | How |
|---|---|
| Takeovers, changes of members, removals | The test provokes one, waits until the record shows it, and strikes within a few round trips. |
| Fills, table commits, deletions of files | A hook in the file system holds the operation while the files are cloned. |
| The strike | A crash, a restart, a destruction or a power loss of all hosts. Each keeps none, half or all of the unsynced pages. |
| Revocations | A host without replicas is replaced by a new one. One that has a replica at its deadline counts as destroyed. |
| Other faults | Partitions, pauses, slow and full volumes, stalled reads of blocks, corrupt blocks and entry pages, a rollback, lost replies of the object store |
| Variants | Two of five disks have 600 extents, of which about 20 or 70 are written. Half have an object store, and half a slow link. |
| Workload | Small and whole-extent writes, unaligned discards, growth, handoffs and aborted handoffs |

A disk that stays unavailable fails the seed after at most one destructive fault, and otherwise if the running hosts have every block, with
[one exception](last-member-after-a-restart.md#what-remains).

## What went wrong in the test

- Stalled reads stopped the simulated clock, because the engine reads entry pages and the blocks of a pin under a mutex. Only other reads stall now.
- `vfs.MemFS` copies a whole file for each sync and each clone. Sharing immutable pages took a seed from 1.9 to 1.2 core-seconds (ten seeds, one run each, load
  average above 100), although it has more extents since. A fifth of the rest is TLS handshakes after restarts.
- One of the first 800 seeds failed in the final check, which read a replica that a better placement had just replaced.

## Results

Seeds 100,001 to 110,000 each ran once, in 38 minutes on ten processes at a load average of 100 to 230. The code was still changing: four successive builds ran about
2,600, 3,400, 2,300 and 1,700 of them. The last build lacked only the [inherited incarnation](last-member-after-a-restart.md#related-rules).

| Outcome | Seeds |
|---|---|
| A wrong value, or an unavailable disk after at most one destructive fault | 0 |
| Available and at full strength | 9,975 |
| Some block is on no host, after two or three destructive faults | 9 |
| Every block exists, but at most one restarted member is left, after two or three destructive faults | 15 |
| Failed: the third replica never joined the log | 1 |

The failed seed did not fail again in 12 runs. A lost record message gives the same state, because a writer with two replicas that are both members has no reason to read the
record. The leader's query of the writer now carries it (`TestWriterThatMissesTheRecordMessageAddsANewReplica`).

The rate of unavailable disks varies more than chance suggests: seeds from 200,001 on, with the inherited incarnation, gave 9 in 1,000, 7 of them in the first 340, and no failure. Five of those 7 had no replay
before their second destructive fault, so that change is an unlikely cause. No other was found.

These seeds do not replace the simulation of whole agents. One of six of its seeds found what they had missed: a full volume, beside a log of two members without a
commit limit. Faults here are too short for a log to stay in that state.

## Results after the independent checks

Seeds 300,001 to 310,000 each ran once on one binary, in 34 minutes on twelve processes at a load average of 40 to 180. It had [every fix](before-the-gate.md#fixes-after-the-checks)
except two later ones: fills beside an object that keeps failing, and reads of a corrupt block beside a failed host.

| Outcome | Seeds |
|---|---|
| A wrong value, or an unavailable disk after at most one destructive fault | 0 |
| Available and at full strength | 9,958 |
| Some block is on no host, after two or three destructive faults | 14 |
| Every block exists, but at most one restarted member is left, after two or three destructive faults | 24 |
| Failed: the same beside an erased member, which the check counted as a survivor (304,203, 304,407 and 306,254) | 3 |
| Failed: after three destructive faults an interval of writes was on no host, although each block had its current value somewhere (305,381) | 1 |

The check now counts an erased member as lost, as [a takeover does](members-that-prove-nothing.md). It still reports the last state, in which no copy can know that the
missing writes were all overwritten. Unavailable disks rose from 24 to 42; apart from those four, I did not find out whether that is chance.

## Results of a third series

Seeds 400,001 to 410,000 each ran once, on eight processes with idle priority. The first 9,000 ran on the build of "repair: cover the blocks beyond a disk whose last extent has a lost
object", and the last 1,000 on that of "diskclient: keep the report of a lagging replica while it is leaving".

| Outcome | Seeds |
|---|---|
| A wrong value, or an unavailable disk after at most one destructive fault | 0 |
| Available and at full strength | 9,957 |
| Some block is on no host, after two or three destructive faults | 17 |
| Every block exists, but at most one restarted member is left, after two or three destructive faults | 24 |
| Failed: one entry was on no host after two destroyed hosts, although each block had a valid value somewhere (400,798) | 1 |
| Failed: after two corruptions and a rollback, the only copy of one write was corrupt, and the clients' history also allowed the block's older value (400,420) | 1 |

I explained both failures from the replicas' final statuses and the list of faults. Both have the cause of the next section: no copy can know that the missing write does not matter.
These seeds have no full hosts, so they could not find [the stalled deletion](displacement-without-a-role.md#a-deletion-that-outlasts-its-timeout) that the simulation of whole agents found.

## Why lost writes that were overwritten stay a limit

In seed 305,381 the writes of an interval were on no host. Each of their blocks had been written again, so the surviving copies had every current value, and the disk stayed lost.

A stamp says when a block was written, and nothing says which blocks a missing entry has written. So take the same history with one change: a lost write goes to a block that is
never written again. Only the destroyed hosts and the dead writer have seen that write, so every surviving byte is equal, and a rule that serves the first disk serves an old
value of the second. `LostWriteNeedsAnOperatorEvenIfItWasOverwritten` has both variants. In the first, `evac vm recover --source` returns the exact disk.

A writer could send the block numbers of the bypassed entries to a replica that joins. That is state without a bound in the writer, for a case that needs two destroyed hosts and
an overwrite of every lost write, so it is not built. The check of the seeds still reports the state, because it would otherwise have to believe the holes that it is to check.
