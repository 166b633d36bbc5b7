# A restore that started the disk from before a finished import

**Found by** a reading of the document's `MinVersion` (a model), and shown in the simulation. An import had finished, but the store refused its blocks. The restore of the cluster
succeeded with the former disk, which it would have reported while the import was unfinished.

**Cause.** The bound fell back when the import ended in the VM's record, although the document still waited for its checkpoint.

**Fix.** The bound follows the document's state of the import, and is computed again after the upload.

**Tests.** `TestClusterRestoreReportsAFinishedImportThatHasNoCheckpointYet`.
