# The last full replica under a deadline

**Found by** a review of the checkpoints. An object that was damaged since its scrub lost its blocks, although the revoked holder had most of its notice left.

**Cause.** The holder gave up its replica as soon as its successors had listed the objects, if their fetch needed more than 2 s.

**Fix.** It keeps the replica until a successor is full, or until 15 s before its deadline, which leaves the time for its release.

**Cost.** A host can be released that much later. If the fetch outlasts the notice, damage to the unfetched objects still loses their blocks: no host has them
then, and only reading them sooner would find it.

**Tests.** `TestRevokedHostKeepsLastFullReplicaUntilDeadlineIsNear`. `TestHoldersAreReleasedAfterCopyingOnlyTheTail` asserted the early release, and now has a near deadline.
