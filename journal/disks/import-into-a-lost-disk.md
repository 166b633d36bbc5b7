# A failed restore that locked an intact disk

**Found by** an independent test of the operator's tools (a model). A snapshot restore of a `disk_lost` VM failed without a write. When the holders returned, the VM could
neither start nor be exported, because its import was unfinished. A plain import did the same.

**Cause.** The import was recorded before anything had shown that the disk could be attached.

**Fix.** Both refuse a disk that is recorded as lost. An import also attaches the disk first under an epoch like that of an export, and reads its last block there.
For a restore, the [upload of the disk](../backups/restore-without-former-disk.md) is that proof.

**Cost.** One more proposal and attachment per import.

**Tests.** `TestFailedOverwriteOfAnUnreachableDiskLeavesItUsable`.
