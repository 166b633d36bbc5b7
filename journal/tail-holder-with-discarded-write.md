# A tail holder with a discarded write forgets its tail (open)

**Found by** seed 14000222 of the random simulation at ce79133. It has not been tried on real processes.

A disk has one complete replica, and the VM's host holds the [tail](tail-copy.md). That host is cut off and stores one more write, which the takeover discards.
The complete replica crashes, and the tail holder and a former holder return. The disk stays lost, although these two store every acknowledged block.

**Cause.** The takeover's batch does not follow the holder's last one, so `prepareAppend` opens a new gap, although `batch.Previous` lies within the tail.
`State.Base` moves past the former holder's last batch, and `canMergeWith` refuses that copy.

**No fix has been attempted.** Keeping `Base` alone would make the discarded blocks count as current. They would first need their earlier values from the [undo log](undo-log.md).

**Tests.** `TestReturningTailHolderWithDiscardedWriteMergesAfterTakeover` is expected to fail. `TestReturningTailHolderMergesAfterTakeover` omits that write, and passes.
The seed passes at a1fa090, where the directed test still fails.
