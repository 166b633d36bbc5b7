# A former holder with a gap that could not copy a tail

**Found by** a model, in a review of the [tail copy](tail-copy.md). A former holder was removed again during its resync. The last complete replica crashed, and the tail holder got a notice.
Without a further host, the disk was lost.

**Cause.** `joinTail` never opened a second gap, which would discard the batches that the replica had received.

**Fix.** It does if the replica lacks an acknowledged batch, and the tail has all of its batches.

**Test.** `TestFormerHolderCopiesTailAfterInterruptedResync`. It was not shown on real processes.
