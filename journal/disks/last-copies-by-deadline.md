# A last copy waited behind those of a drain

**Found by** an independent test of clients' histories (a model), on real processes.

**Symptom.** Three hosts were draining when the holders of another disk got a notice of 20 s. Its copy needed 4 s, but the drain's copies kept the receivers for 33 s, and the disk was lost. A
first notice of 120 s had the same effect.

**Cause.** All copies of disks without a staying holder were ordered by age.

**Fix.** On each receiver, a last copy yields the link to one whose deadline is over 5 s earlier (`blockstore/last_copy_order.go`). It does so only while that one can end in time, and while it can
still meet its own deadline. A strict order of deadlines would lose both disks to a copy that cannot end.

Copies with such different deadlines take no slot from each other.

**Failed attempts.** An independent test (a model) lost a disk to each of two parts of the first version. A copy that gave up its slot could not take it back from copies with slow sources. A copy that
counted as waiting while it yielded was moved to an empty host, and started over. The test also lost a queue of copies that had each yielded as if it were alone. Copies with similar
deadlines now count together, those that have not begun at the size of their disks (`TestQueueOfLastCopiesYieldsOnlyIfAllCanEndInTime`).

**Cost.** A host receives up to eight last copies at a time instead of two. No message changes.

**Limits.** The receiver decides, so a sender that serves both disks to different receivers still goes by age. The last copies of a drain still outrank guest memory, because a shutdown drains too.

**Tests.** `TestLastCopyWithEarlierDeadlineGoesFirst`, `TestLastCopyYieldsOnlyIfBothCanEndInTime`.
