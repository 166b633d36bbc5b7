# Advice that deleted the only backup

**Found by** an independent test of the operator's tools (a model). A VM had lost its disk, and `evac cluster restore` got the cluster's own data key.
It said "delete the VM to restore it". The deletion removed the VM's checkpoints and snapshots.

**Cause.** The restore assumed that a VM which has the name is another one than that of the backup.

**Fix.** It compares their IDs first, and tells the operator to keep the VM and to restore into another cluster. Refusing the own key altogether was not chosen,
because it restores a VM that a recovered catalog has lost. The spec of such a copy hides that of its source, so a repetition follows the import that the copy's record names.

**Cost.** One more read of the catalog per VM. At cluster version 2, or if its import has not begun, the copy names no source, and a repetition is refused until that copy is deleted.

**Tests.** `TestRestoreFromTheOwnBucketWarnsAgainstADeletion`, `TestRestoreOfAnUnlistedVMFromTheOwnBucketIsRepeatable`.
