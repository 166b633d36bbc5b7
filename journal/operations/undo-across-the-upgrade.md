# An undo reverted only the part of an update after the upgrade

**Found by** an independent test (a model).

**How it showed.** Under format version 4, `evac apply` updated one of two VMs and was interrupted. After the upgrade its repetition updated the other, and an undo reverted only that one and exited with 0.

**Cause.** An ID continues only for a VM with a [pending update](pending-updates.md), which version 4 did not record.

**Fix.** An ID of version 4 ends in the hash of one entry's spec, which tells it from a later one. It continues if that entry has an outdated VM that existed when the update began, and that the update has not reached.
If the update has changed the image, that VM must lack it, so that [a later resize](scope-of-an-undo.md) never makes an undo revert disks. Entries that version 4 had completed keep their own IDs, as they did then.

**Tests.** `TestChooseIDContinuesAnInterruptedUpdateOfVersion4`, and the script `undo-across-upgrade-reverts-a-part`.
