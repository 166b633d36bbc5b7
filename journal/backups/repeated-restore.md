# A repeated restore that started an earlier checkpoint

**Found by** an independent test of the backups (a model). A missing object was put back between two restores. The second copied nothing, started the VM on the earlier checkpoint and succeeded.

**Cause.** The decision to start described the bucket, not the disk that had been copied.

**Fix.** The VM's record names the checkpoint that it imported. A repetition compares that with the latest, and copies again while the VM has never been started.

**Tests.** `TestRepeatedClusterRestoreReplacesAnEarlierCheckpoint`.
