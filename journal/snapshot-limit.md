# A VM with 512 snapshots that could not be restored

**Found by** two independent tests, of the backups and of the operator's tools (models). After a restore or an import, such a VM stayed "importing" in the bucket, unreported.

**Cause.** The end of an import was published after a temporary pin, the 513th. A schedule stopped at the limit too, because it creates before it deletes.

**Fix.** The checkpoint is requested without a pin. A schedule deletes its oldest snapshot first if only the limit prevents the next.

**Tests.** `TestImportedVMWithTheMostSnapshotsIsRestorable`, `TestScheduleContinuesAtTheLimitOfSnapshots`.
