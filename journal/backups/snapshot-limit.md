# A VM with 512 snapshots that could not be restored

**Found by** two independent tests, of the backups and of the operator's tools (models). After a restore or an import, such a VM stayed "importing" in the bucket, unreported.

**Cause.** The end of an import was published after a temporary pin, the 513th.

**Fix.** The checkpoint is requested without a pin.

**Tests.** `TestImportedVMWithTheMostSnapshotsIsRestorable`.
