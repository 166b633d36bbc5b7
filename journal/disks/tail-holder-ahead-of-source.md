# A tail holder refused the copy that preceded its own batch

**Found by** the model of the replica set, once it allowed any addition and required `canMergeWith` to accept a pair of replicas.

1. A rebuilding replica stores batch N, for which the writer still awaits the second-last complete replica.
2. It is prepared again: it rejoins after a removal, or a new leader repeats the request.
3. The writer removes the silent replica, which is at N−1, and acknowledges N.
4. The last complete replica crashes with the VM's host, before batch N+1.

The disk stayed lost, although the two replicas had every acknowledged write.

**Cause.** `canMergeWith` took "no batch since the preparation" to mean that the source must have everything, and so required it to have reached N.

**Fix.** A tail holder that is ahead of the source is judged like one that has received a batch: the source must cover its gap and be on its chain.
The writer has recorded `TailBase`, so a later stamp is one of its batches or a successor's, not one that a takeover discarded earlier. There is no cost.

**Tests.** `TestTailHolderMergesWithCopyThatPrecedesItsPreparation` failed 5 of 5 runs before the fix. The model's switch is `NO_MERGE_OF_EARLIER_BATCH`.
