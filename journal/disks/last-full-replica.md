# The last full replica under a deadline

**Found by** a review of the checkpoints. An object that was damaged since its scrub lost its blocks, although the revoked holder had most of its notice left.

**Cause.** The holder gave up its replica as soon as its successors had listed the objects, if their fetch needed more than 2 s.

**Fix.** It keeps the replica until a successor is full, or until 15 s before its deadline, which leaves the time for its release.

**Cost.** A host can be released that much later. If the fetch outlasts the notice, that alone does not find damage in the unfetched objects.

## Reading the checkpoint from other hosts

A successor's one link limits its fetch, but any host can check an object. The first backed successor now hands the objects that it still needs to up to 16 staying hosts, last first,
because its own fetch begins at the front. For a damaged object it copies only that object's extents from the full replicas, as a first copy.

Requesting a rewrite alone would not help: it makes the successor copy all absent blocks from the peers, over the link that was too slow for the fetch.

In `TestDamagedObjectIsFoundBeforeLastFullReplicaLeaves` the fetch needs over 64 s, the full replicas stay for 25 s, and the last object is damaged. Without the verification its blocks are lost.

**Cost.** One more read of the checkpoint, only for a disk whose full replicas all have a deadline and whose fetch needs over 2 s. **Limit.** Objects that 16 links cannot read
until 15 s before the deadline stay unchecked, and so does damage that follows the check.

**Tests.** `TestRevokedHostKeepsLastFullReplicaUntilDeadlineIsNear`. `TestHoldersAreReleasedAfterCopyingOnlyTheTail` asserted the early release, and now has a near deadline.

## One failure without a cause

`TestDamagedObjectIsFoundBeforeLastFullReplicaLeaves` failed once, under the race detector: the disk was not readable after the deadline. That run kept no log. It then passed 192 runs without
the detector and 34 with it, 14 of those on the same commit. In those 34 the repair ended 18.0 to 18.7 s after the notice, and the full replicas may go after 25 s.

Two causes are possible by reading. The loss is reported only after the copy, so nothing keeps the full replicas while one slow verifier uses up the margin. Or a fetch of a range of extents
fails as a whole, so that the damaged object blocks its intact neighbours. Neither has been shown.

## Under the log

A replica whose holes are all in the latest checkpoint counts for invariant 7 while the store has lately listed every object. The model got that rule first, and its mutation
`remove-beside-older-checkpoint` loses a write. The record checks `NeedsRewrite` when it applies the deletion, so a report of a lost object keeps the full replicas even if the leader's poll is older.

Both possible causes above are excluded. A verifier's finding is committed before any block is copied, and the full replica stays until 5 s before its deadline while objects are unread. A
range that fails is halved until one extent fails alone.

The blocks of a lost object are a job of their own, with the rank of a first copy. The first version of that job still had the checkpoint among its sources, and lost the disk in each of three runs of the
scenario `DamagedObjectIsFoundBeforeLastFullReplicaLeaves`. The damage was found 13.6 s after the notice. The store's source then claimed the extents, and spent the link on reads that failed: two of
four extents arrived in 17 s. The job now uses only the replicas, and a last job tries the store again.

A silent store held claims in the same way, in 1 of 16 runs of another scenario, and two fills made no progress for 5 minutes. Beside replicas, the store now supplies only what they lack.
