# A snapshot that passed for the latest checkpoint

**Found by** a reading of the code (a model), during the fix of the [empty disk](restore-without-checkpoint.md). With the later manifests lost, a restore started the VM on a snapshot and succeeded.

**Cause.** Only a later manifest showed that a checkpoint was not the latest.

**Fix.** The VM's document has a lower bound on the latest version. It [can lag](lagging-minimum-version.md).

**Tests.** `TestClusterRestoreDoesNotTakeASnapshotForALostLatestCheckpoint`.
