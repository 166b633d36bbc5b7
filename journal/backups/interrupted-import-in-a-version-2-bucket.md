# A whole snapshot that a restore passed over

**Found by** a review of the [restore of unfinished imports](restore-during-import.md) (a model). From a bucket of version 2, a VM with an interrupted import was skipped although it
had a snapshot, while the documents promised its last whole checkpoint.

**Cause.** Such a bucket says only in the VM's document that an import is unfinished, and not which checkpoints are pinned. All were rejected.

**Fix.** A checkpoint that the store received after that document is still rejected. Of the others, the restore prefers the latest that has outlived a successor, which only a snapshot
or a failed deletion explains. Without one it takes the latest checkpoint. The VM is reported with that doubt and stays stopped, also when the command is repeated.

A proof is impossible: the objects of a whole disk before an import can equal those of half an import that was tried twice. The choice is between a reported disk and no access to the data.

**Cost.** The snapshot is preferred even if the later checkpoint is whole.

**Tests.** `TestClusterRestoreReturnsTheDiskBeforeAnImportAtVersion2`, `TestClusterRestoreSkipsAPartOfAnImportAtVersion2`.
