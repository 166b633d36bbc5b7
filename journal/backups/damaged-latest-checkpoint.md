# A damaged object that blocked the restore of its VM

**Found by** an independent test of the backups (a model). With 7 bytes of the latest checkpoint overwritten, every restore failed beside an intact snapshot.

**Cause.** The selection only listed the objects, and the copy had no fallback.

**Fix.** A copy that meets a lost or damaged object continues with the next earlier checkpoint, and reports the VM. An outage never does.

**Tests.** `TestRepeatedClusterRestoreReplacesAnEarlierCheckpoint`.
