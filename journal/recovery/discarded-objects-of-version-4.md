# A head of version 4 passed for a deletion

**Found by** a review of the [earlier fix](discarded-objects.md) (a model).

**How it showed.** In a simulation, a recovery planned the deletion of a VM whose head had only `DeletionTime`. Version 4 stores that for a deletion, and also for `evac cluster retained delete`.

**Cause.** The flag marked the discarded heads, so every older head counted as a deletion.

**Fix.** The flag, now `IsVMDeleted`, marks the deletions. The collection adds it to an older head once it finds the VM's tombstone. Without it, `evac recover` refuses the VM and names `evac vm recover ID`.

**Cost.** A VM that version 4 has deleted, and of which no tombstone is left, needs the operator's decision if an outdated host returns with it.

**The script.** After the refusal, a plain `evac vm recover ID` still refuses a lone restarted replica. Its files equal those of a host that was rolled back, and the discarded bucket proves nothing, so it needs `--source`.
`recovery-destroys-only-replica` now tests both steps.

**Test.** `TestRecoveryTakesNoHeadOfVersion4ForTheDeletionOfAVM`.
