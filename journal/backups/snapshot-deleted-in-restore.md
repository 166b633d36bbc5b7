# A snapshot that was deleted during its restore

**Found by** an independent test of the backups (a model). The deletion succeeded, the sweep removed the objects, and the restore failed after it had
discarded the disk. Both were lost without any fault.

**Cause.** No reader of a snapshot kept it. Exports and copies to an image had the same gap.

**Fix.** A reader adds a pin of its own, which it renews every minute and which expires after ten. That is not enough for a restore: after a crash of its
host, the snapshot is the only way to a whole disk for as long as the operator takes. So the VM's record names the source of its import, and a deletion is refused until
an import has finished. The record and the pin are in two Raft groups. The restore therefore first marks the pin with the VM's epoch, and a
removal must show a later one, which proves that it has seen the import or has made its start impossible.

**Cost.** Two more proposals per export. At cluster version 2 there are no such pins: no snapshot can be deleted during an import, and a race of the two checks is [made harmless](snapshot-deletion-race-at-version-2.md).

**Tests.** `TestSnapshotOutlastsItsUnfinishedRestore`, `TestCopyOfASnapshotOutlastsItsDeletion`.
