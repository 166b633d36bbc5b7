# One restarted holder beside a rebuild that had no batch

**Found by** an [independent check](../testing/independent-check.md) (a model), as its finding L. After a revocation, a power loss and the loss of one holder, the VM stayed `pending`.

**Cause.** A restarted replica is trusted only if another exposes its rollback. A rebuild could do that once it had a batch, and only if it was no resync.
One that waited for its turn on an idle disk never got a batch.

**Fix.** A waiting rebuild seals the others and fetches the last batch at once. A resync then sets the same stored flag as a new replica, which is now called
`State.IsFollowingChain`. The earlier release reads the flag with that meaning, so it needs no version. At version 2 a waiting resync fetches nothing, because
the gap would end its use as a merge source.

**What cannot be fixed.** If no third host has joined, one restarted holder of two has the same files as one that was rolled back to an earlier power loss.

**Cost.** One survey and one fetch of the batches in flight for each rebuild that waits.

**Tests.** `TestWaitingRebuildConfirmsRestartedReplicaUnlessItIsOld`. `TestResyncThatHasReceivedNoBatchConfirmsNoReplica` now runs at version 2, where that state lasts.
It and `TestMergeWithDiscardedBatchLosesOnlyItsBlocks` then failed now and then, because a waiting rebuild got a batch that their setups meant to withhold. Both now withhold it.
