# An unaligned discard was an I/O error

**Found by** an independent test of Linux guests (a model). `fstrim` on an ext4 with blocks of 1 KiB logged I/O errors and trimmed nothing.

## Cause

We had assumed that QEMU aligns every request to the NBD server's minimum block size. It does for reads, writes and write-zeroes, but passes on the
head and the tail of a discard, and stops at the first error.

## Fix

The server rounds a discard inward to whole blocks. A discard is advisory in NBD and in virtio-blk. Zeroing the edges would need a
read-modify-write that is ordered with concurrent writes to the rest of the block, which only QEMU can do.

**Tests.** `TestUnalignedTrimDiscardsOnlyWholeBlocks`.
