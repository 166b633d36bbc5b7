# A VM that was restored with an empty disk

**Found by** an independent test of the backups (a model). The cluster was lost during the first upload of a disk with 234 MiB. The restore succeeded and started the VM on zeros.

**Cause.** The document called every disk without a checkpoint empty.

**Fix.** A disk is empty only if its VM has never booted or a current replica confirms that it has no data, and the bucket has no object of it. "Never booted" alone would
fail every guest that does not use its disk. Any other VM is created without a disk and reported.

**Tests.** `TestClusterRestoreReportsADiskWhoseFirstUploadWasUnfinished`.
