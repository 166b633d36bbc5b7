# A deletion that raced with a restore at cluster version 2

**Found by** a reading of the [first fix](snapshot-deleted-in-restore.md) (a model), and shown in the simulation with a delayed removal of the pin.
The snapshot and the disk were both lost.

**Cause.** Version 2 cannot reserve a pin, so a deletion that had read the VM's record before the import still removed it. Nor did anything keep the former
checkpoint, which the first checkpoint of the copy replaced.

**Fix.** The race cannot be excluded with the commands of version 2: no removal of a pin is conditional, and a flag pin fails at the limit of pins. It is made harmless.
The restore first takes the ordinary snapshot `before-restore-ID`. If the deletion wins, the restore fails and puts that back, as if the deletion had come first.
It deletes that snapshot once the disk is whole. After an interrupted copy it stays, and the operator can restore it.

**Cost.** Two proposals per restore. A VM with 512 snapshots has no room for that one. An export or a copy to an image still fails if its snapshot is deleted, which loses nothing.

**Tests.** `TestDiskReturnsIfItsSnapshotIsDeletedAtVersion2`, `TestInterruptedRestoreKeepsTheFormerDiskAtVersion2`.
