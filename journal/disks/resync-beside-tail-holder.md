# A tail holder that blocked the second copy

**Found by** an independent test of the disks (a model), on real processes. In a fleet of three, the tail holder's volume filled up. No I/O completed beside
two healthy hosts, and a notice to the last complete replica then made the disk lost.

**Cause.** The leader refused to resynchronize the merge source while any staying tail holder answered, and the record refuses to remove that holder.

**Fix.** The refusal no longer applies beside a read-only tail holder.

The first fix dropped it altogether at cluster version 3, where a resync [does not end the use as a merge source](merge-sources.md). A second independent test
(a model) showed what else it protects: if both other hosts are lost during the resync, the copy is no image of any batch, and `evac vm recover
--accept-data-loss` has nothing to adopt. That fix was undone.

**Cost.** That window remains beside a read-only tail holder, where only the resync lets I/O continue. Such a resync can [now be undone](../recovery/unfinished-tail-copy.md).

**Test.** `TestFormerHolderIsResynchronizedBesideReadOnlyTailHolder`.
