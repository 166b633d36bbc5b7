# Deleting a replica beside a block that every copy has lost

## Problem

The evidence for a deletion was one stamp per replica, `CompleteThrough`, which stops at any hole and is zero with any damage. One block that was corrupt on all replicas
became a hole on each new one. No replica of that disk could then be deleted, and no revoked host released, until the guest overwrote the block.

## Options

| Option | Verdict |
|---|---|
| Let `CompleteThrough` skip the blocks that a fill could not get | Rejected. A silent host, or the one to be deleted, may have the only value. |
| Record lost blocks in the disk's record | Rejected. It is unbounded state, and a verdict that a returning host can refute. |
| Compare the copies: two others must have every write that the deleted one has | Built, as `diskprotocol.Inventory`. It needs no verdict on who else has the block. |

An inventory is the coverage without the blocks that are known to be lost. It reads the damaged extents, so it is requested only if a replica waits for its deletion
while another reports damage or a hole that it cannot fill. The leader compares before it changes the record, and the host again before it deletes its files.

The deleted replica's pending entries count as its writes unless the record discards them. The model has that rule, and the mutation `remove-with-pending-entry` loses a write.

## An I/O error is no proof

The first inventory also omitted the blocks whose reads fail. In `TransientReadErrorsAreNotStoredAsCorruption` all three holders return EIO for 20 s under a drain. Their inventories were
empty, two empty successors included them, and the record dropped all three. `Inventory.Unreadable` now keeps such blocks among those that the successors must have. The cost is that a
bad sector with the only value of a block keeps its host from being released until the guest overwrites the block.
