# Notices left a partitioned writer as the only member

**Found by** the random search with enforced deadlines (a model's test).

## How it showed

Two of three members were revoked, and the writer could not reach their successors. Both ended, and then the third crashed. The successors had every write, and the disk was reported lost.

## Cause

A takeover needs the answer of a member, which proves that the old writer can no longer read. The leader closed the log only if *all* members were about to end, so it relied on the last one.

## Fix

The leader closes the log once fewer than two members outlast the next 30 s beside successors. A takeover no longer counts a leaving member in its last 30 s, because the writer would
otherwise open the same log again. Both are steps that the model allows at any time.

Fencing the reads through the record would need no member at all. It was rejected by argument: every read of a disk with a commit limit would wait for its Raft group.

## Cost

Such a writer's reads stop up to 30 s earlier. Its writes had already stopped then.

**Tests.** `TestDiskContinuesAfterItsPartitionedWriterCrashesAsLastMember`, and the scenario `LogIsClosedBeforeNoticesLeaveItOneMember`, which failed in 4 of 4 variants before.
