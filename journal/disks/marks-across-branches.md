# Volumes that are restored to before a recovery

**Found by** an independent test of the fixes (a model), as `volumes-from-before-a-recovery`. It also found the case of the recreated copy by reading.

## How it showed

The `disks` volumes of three hosts were backed up, the VM was recovered, and the guest overwrote a block. With the backups restored, the guest read the old value, and no problem was reported.

## Cause

The restored copy is in the former branch, and enters that of the recovery for a second time. Every entry counted as the first: it deleted the
[marks](entry-marks.md), and cleared the copy's flags of a rollback. The copy then answered a takeover like any restarted member.
A member's erased and recreated copy begins in branch 0, and so lost the same evidence if its disk had ever been recovered.

## Fix

Evidence belongs to a branch, and entering a branch discards only that of the others.

- The high-water mark now stores its branch, as the entry mark did.
- An entry is a repetition if a mark names the branch, or the record has the host as a member of its log. The copy is then exposed as rolled back,
  in the journal record that changes its branch. A second call afterwards, as the finder suggested, would leave a moment in which the copy answers without the flag.
- A recovery's survey gets the entry mark even while the copy is in another branch.

**Cost.** Up to 18 bytes per recovered disk in the mark files. The model of the log still has no branches.

**Tests.** `VolumesFromBeforeARecoveryServeNoOldValue` read the old value in 4 of 4 variants before, and `RecreatedMemberOfARecoveredDiskConfirmsNoRolledBackOne` in the variant without marks.
