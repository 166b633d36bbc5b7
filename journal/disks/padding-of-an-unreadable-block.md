# An import that needed the block that it was to repair

**Found by** a review of the [padding fix](import-padding.md) (a model), which had caused it. An image that ended inside a corrupt block could not be imported. If the block's
object was lost, the import failed after two minutes.

**Cause.** The import keeps the rest of its last block, and took every failure of that read as its own.

**Fix.** The rest is zeros if the block is known to be lost: it is corrupt on every replica, or its read has waited 15 s, no replica is full and the store says that its object is
gone or damaged. An outage is no such evidence. It fails the import, [before anything changes](import-into-a-lost-disk.md).

**Cost.** Up to 4,095 bytes that nobody could read become zeros.

**Tests.** `TestImportEndsInsideABlockWhoseObjectIsLost`, `TestImportThatCannotReadItsLastBlockChangesNothing`, `TestPaddingIsOmittedOnlyForACorruptBlock`.
