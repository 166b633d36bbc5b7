# A repeated restore that accepted an outdated disk

**Found by** an independent test of the commands (a model). In a cluster of version 2, a restore reported the lost checkpoint of a stopped VM. Its repetition printed `exists`, and exited with 0.

**Cause.** A record of that version does not name the copied checkpoint. The repetition reported only a checkpoint that it found damaged, and not one that was absent or had become readable.

**Fix.** It applies the checks of the first call to the bucket. The [ID of the import](../recovery/lost-vm-behind-its-name.md) also records whether the copied checkpoint was outdated.

**Test.** `TestRepeatedRestoreReportsAnOutdatedDiskAtVersion2`.
