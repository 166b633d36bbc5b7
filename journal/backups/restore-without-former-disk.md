# A restore that discarded a disk which it had not saved

**Found by** a reading of the code (a model), and then shown in the simulation: the store refused the puts of blocks, and the restore still overwrote the disk.
An object of the snapshot that was lost during the copy would have left neither state, against docs/guarantees.md.

**Cause.** Every failure of the upload was taken for damage of the disk, which may be the reason for the restore.

**Fix.** The restore goes on without the former content only on evidence that this is not whole: an unfinished import, a block that no replica can read, or a lost
object without a full replica. Any other failure leaves the disk and the VM's record alone. That includes a lost disk, whose import could not have attached it.

**Cost.** A restore fails while the store refuses puts. An export of the snapshot and an import still work then.

**Tests.** `TestSnapshotRestoreSparesADiskThatCannotBeUploaded`.
