# A snapshot with parts of two disks

**Found by** an independent test of the backups (a model). A snapshot waited 3 s for the store while an import began. Both succeeded, and the snapshot had 32 MiB of the new image.

**Cause.** The check for an import preceded the upload, and nothing in a checkpoint said what it held.

**Fix.** The uploader marks a manifest that may have a part of an import, and the disk's record refuses to pin it. Each import has an epoch of its own, so the
uploader reads the VM's record only if the writer has changed since the last whole checkpoint. A second check after the pin was the simpler option, but a crash between the
two leaves the snapshot, and it does nothing for [a lost cluster](restore-during-import.md). It remains for cluster version 2, whose manifests lack the field.

**Tests.** `TestSnapshotThatOverlapsAnImportIsRefused`.
