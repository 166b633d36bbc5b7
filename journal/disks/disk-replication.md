# Disk replication: one chain of batches per disk

[disk-data-path.md](disk-data-path.md) extends this design to several batches in flight.

## Problem

Three operations must decide which replica is right: an attachment after a crash, the detection of
rolled-back files, and a rebuild that runs beside live writes and migrations. An attachment is on
the path of every migration, so it cannot scan a 100 GiB disk.

## Options

| Option | Outcome |
|---|---|
| Independent writes with per-block stamps; the highest stamp wins | Rejected on paper. An attachment needs a log of in-flight blocks, and a returning replica that is *ahead* would resurrect a write whose absence a reader has seen. |
| Several batches in flight | Rejected on paper. Replicas can then differ by a window of batches, and each must keep the blocks of the whole window. |
| One batch in flight; each batch names its predecessor | Chosen. Replicas differ by at most one batch, and all three operations become a comparison of two stamps. |

The cost is that a write waits for the batch before it: up to two rounds under load. Measurements
are in [disk-local-storage.md](disk-local-storage.md).

## Holes found while designing

- **The epoch does not identify a writer.** An agent that attaches twice under one epoch would
  reuse stamps. The record counts attachments, and the count is part of the stamp and the fence.
- **Choosing the head is not final by itself.** An unreached replica can hold one more batch and
  be added again later. An attachment therefore ends with an empty batch, at the cost of a second sync.
- **A copy can be ahead of the replica that receives it.** The source may hold a batch that a
  takeover then discards. A rebuild installs only blocks older than its first live batch.
- **Reads need the fence too.** A stale owner with a local replica could read old values for ever.
  Each read waits for a concurrent probe of all replicas. Reads then stall, like writes, until a
  crashed replica is removed.
- **An owner that can send but not receive** sees its local replica answer and the others fall
  silent. A removal is proposed only after a linearizable read has returned.
- **Raft's rollback check does not cover block files**, because block writes do not advance the
  Raft log. A restarted replica is not trusted alone. The price: if two hosts are gone for good and
  the third has restarted before their removal was committed, an operator must recover the disk.
- **During a change of leader two controllers add replicas.** Retrying a failed compare-and-swap
  blindly would give six rebuilds, so the retry stops at the planned count.

## Do the tests detect a missing safeguard?

Each safeguard was removed in turn, and the package's tests were run with 40 random seeds.

| Removed safeguard | Scripted tests that failed | Random seeds that failed |
|---|---|---|
| The fence | 2 | 4 |
| Waiting for every replica | 9 | not reached; the run aborted |
| The probe before a read returns | 0, so `TestIsolatedOwnerDoesNotReadItsOutdatedLocalReplica` was added | 0 |
| Waiting until a read value is acknowledged | 1 | 0 |
| Distrust of a restarted replica | 1 | 0 |
| Copies skip live writes | 1 | 0 |

The guess that 40 random seeds would find each of them was wrong: most need a narrow interleaving,
and the scripted tests carry that load. With all safeguards, 500 seeds passed
(`go test ./internal/disk/blockstore -run Random -first-seed 1000 -seed-count 500`).

## Not built

A rebuilding replica's live writes are not merged with an older copy from a former replica. It
would help only if every complete replica is lost during a rebuild. Checksums are verified by reads,
by rebuilds and by a slow scrub.

## A batch's share of a slow link

In `capacity`, writes stalled for up to 309 ms during a revocation, each time behind the batch of a new VM that
filled its disk: a batch grew until it took 200 ms. A lower target duration would cut the throughput on disks with
slow syncs. A batch is instead limited to 40 ms of the link, which changes nothing above 1.3 Gbit/s. Longest write
of a VM that is not migrating, in a shortened `capacity`, both variants at the same time:

| | Two drills at a time, ms | Six at a time, which overloads the machine |
|---|---|---|
| Before | 113, 64, 268 | 177, 297, 209 |
| After | 59, 45, 71 | 223, 220, 275 |

The change made `TestWaitingRebuildsMoveToFreeLinks` fail in 45% of its runs, and showed that the test could not
fail before. A rebuild fetches the disk's last batch by an unpaced call, and that batch had been 40% of the test's
disk: with relocation disabled, the six copies took 25 to 27 s against a limit of 30. They now take 27 to 36 s with
relocation and 39 to 43 s without, and the limit is what one link needs. Two links could do it in 20 s; the gap is
unexplained. In 100 runs at 2a50837 the copies took 28 to 36 s against a limit of 38.5, whether two or three had moved, so the receiving links are not the limit.
The test also requires that at least two of the six copies end on the new host, which does not depend on their speed.
