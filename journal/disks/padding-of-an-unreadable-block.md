# An import that needed the block that it was to repair

**Found by** a review of the [padding fix](import-padding.md) (a model), which had caused it. An image that ended inside a corrupt block could not be imported. If the block's
object was lost, the import failed after two minutes.

**Cause.** The import keeps the rest of its last block, and took every failure of that read as its own.

**Fix.** The rest is zeros if the block is known to be lost: it is corrupt on every replica, or its read has waited 15 s, no replica is full and the store says that its object is
gone or damaged. An outage is no such evidence. It fails the import, [before anything changes](import-into-a-lost-disk.md).

**Cost.** Up to 4,095 bytes that nobody could read become zeros.

**Tests.** `TestImportEndsInsideABlockWhoseObjectIsLost`, `TestImportThatCannotReadItsLastBlockChangesNothing`, `TestPaddingIsOmittedOnlyForACorruptBlock`.

## A lost object in the last extent

The first test failed in 1 of 88 schedules, and in 2 of 19 on another build: the import succeeded, and an export 9 ms later said "disk is lost".

**Wrong guess.** Two timeouts of 30 s tie, so the import should wait until the loss is cleared. It would have waited for ever: the disk was declared lost in every
schedule that lasted 30 s, and the test had passed by ending a few milliseconds earlier.

**Cause.** A hole reaches to `EndOfDisk` until a source has answered for the blocks beyond its size. The offer for an extent with a lost object covered nothing. In the
middle of a disk the next offer closed the rest, and only the reads of that extent failed. In the last extent no offer followed, so the hole looked like an interrupted
fill, and the whole disk was lost. That also refused the import that could have repaired it.

**Fix.** That offer covers the blocks beyond the disk, which the intact manifest proves empty. `TestLostObjectOfTheLastExtentLeavesTheDiskAttachable` waits past the timeout.
