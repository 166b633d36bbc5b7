# An object that was lost during a restore

**Found by** the fix of a [snapshot that was deleted](snapshot-deleted-in-restore.md) during its restore (a model). A loss in the store had the same effect: neither state remained.

**Cause.** The restore verified the snapshot, and then discarded the only other content.

**Fix.** It uploads the disk first. The disk's record keeps that checkpoint during the import, and it is put back after such a loss. Two gaps were closed later:
a [failed upload](restore-without-former-disk.md) and a [shared object](undo-with-a-shared-object.md).

**Cost.** An upload of the tail per restore.

**Tests.** `TestDiskReturnsIfItsSnapshotIsLostDuringTheCopy`.
