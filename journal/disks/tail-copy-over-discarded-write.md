# A discarded write that blocked the copy of a tail

**Found by** an independent test of the disks (a model), in one of two runs on real processes. A VM's host was cut off during a write, which the takeover discarded.
The last complete replica crashed, and the tail holder got a notice. The former holder never took over the [tail](tail-copy.md), and the disk was lost.

**Cause.** The discarded blocks had stamps within the period of the tail, which has no value for them. With the shorter gap they would have counted as current, so
the copy reported them as missing.

**Fix.** The copy replaces such a block with its value from the local [undo log](undo-log.md), as of the end of the holder's gap. The replica would supply the same value as
a merge source. If the log lacks it, the block is still missing and the gap stays.

**Rejected, not built.** Storing the block as corrupt would lose an acknowledged value if the replica is its own merge source.

**Cost.** One local read of an extent per discarded block.

**Tests.** `TestFormerHolderWithDiscardedWriteCopiesTail`, `TestCopiedTailAndOlderCopyYieldTheDisk`.
