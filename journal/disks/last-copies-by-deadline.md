# A last copy waited behind those of a drain

**Found by** an independent test of clients' histories (a model), on real processes.

**Symptom.** Three hosts were draining when the holders of another disk got a notice of 20 s. Its copy needed 4 s, but the drain's copies kept the receivers for 33 s, and the disk was lost. A
first notice of 120 s had the same effect.

**Cause.** All copies of disks without a staying holder were ordered by age.

**First fix.** On each receiver, a last copy yielded the link to one whose deadline was over 5 s earlier. It did so only while that one could end in time, and while it could
still meet its own deadline. A strict order of deadlines would lose both disks to a copy that cannot end.

Copies with such different deadlines take no slot from each other.

**Failed attempts.** An independent test (a model) lost a disk to each of two parts of the first version. A copy that gave up its slot could not take it back from copies with slow sources. A copy that
counted as waiting while it yielded was moved to an empty host, and started over. The test also lost a queue of copies that had each yielded as if it were alone. Copies with similar
deadlines now count together, those that have not begun at the size of their disks.

**Cost.** A host receives up to eight last copies at a time instead of two. No message changes.

## The deadline in the stream's rank

The receiver decided alone, so a sender that served two receivers still went by age. One attempt to reproduce that had failed. It takes receivers that are faster than the senders, and a disk that
shares two hosts with a drained one: `TestSendersServeLastCopyWithEarlierDeadlineFirst` then loses the revoked disk.

Package `copyrank` now puts the deadline into the rank that both ends of a stream use, for second copies too. The receiver's special case is gone.

| Encoding of the deadline | Verdict |
|---|---|
| Absolute time | Not built. A sender compares the ranks of several receivers, whose clocks differ. |
| Seconds left | Not built. Copies with equal deadlines would swap places every second. |
| Time left, in two steps per doubling | Chosen. It needs 6 bits, and equal deadlines differ only for a moment at each step. |

The rule "yield only if both can end" became the algorithm of Moore and Hodgson: each receiver marks the fewest first copies as late so that the others end in time, and late copies go behind all deadlines. A
property test compares it with every subset. Senders now also give each deadline its own slots, because eight copies of a drain could take all of them.

**Limits.** Only a receiver knows its queue, so a copy that its senders make late is not marked. The last copies of a drain still outrank guest memory, because a shutdown drains too.

**Tests.** `TestLastCopyWithEarlierDeadlineGoesFirst`, `TestCopiesGoByRankThenDeadlineThenAge`, `TestFewestCopiesAreLate`.
