# A tail holder that blocked the second copy

**Found by** an independent test of the disks (a model), on real processes. In a fleet of three, the tail holder's volume filled up. No I/O completed beside
two healthy hosts, and a notice to the last complete replica then made the disk lost.

**Cause.** The leader refused to resynchronize the merge source while any staying tail holder answered, and the record refuses to remove that holder.

**Fix.** From cluster version 3 a resync [does not end the use as a merge source](merge-sources.md), so the refusal protects nothing and is dropped. At
version 2 it no longer applies to a read-only tail holder. That exception alone would have left every other tail holder that cannot finish.

**Cost.** A resync and a rebuild can share the uplink of the last complete replica.

**Test.** `TestFormerHolderIsResynchronizedBesideTailHolderThatCannotFinish`.
