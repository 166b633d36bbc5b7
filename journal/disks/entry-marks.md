# Restored volumes that lack only the last writes

**Found by** a reading of the limits (a model), and shown on the real programs by `restored-volumes-serve-old-blocks`.

## How it showed

The `disks` volumes of three hosts were copied, the guest overwrote a block, and the hosts crashed. With the copies restored, the guest read the old value.

The opposite fault had the same cause. After damage on one member, the loss of the VM's host and a restart of the third, the disk was `disk_lost` beside an intact copy.

## Cause

The [high-water marks](volume-snapshots.md) in `raft` follow the applied stamp by up to two seconds. They could so neither expose a rollback by less, nor say what a damaged member had acknowledged.

## Options

Only the last was built and measured.

| Option | Verdict |
|---|---|
| Sync the mark in parallel with the journal | Rejected. A power loss can leave every mark ahead of every journal, which looks like the rollback. A power loss would then need an operator. |
| Write the mark before the acknowledgement, and sync it later | Rejected. It passes the script, which only kills processes, and fails after a power loss. |
| Sync it only for the first write after a pause | Rejected. It shortens the window for busy disks and does not close it. |
| Only the writer's host syncs a mark | Rejected. That host may be the one that does not return. |
| Mark only the highest stamp | Rejected. Entries arrive out of order, so after a power loss all members can have an entry beyond a gap. |
| Each member syncs its commit point and its later entries after the journal, and then acknowledges | Built. |

## Fix

A member's answer to a takeover has the head that its *entry mark* names, and counts only once some replica has reached that head. That is the rule of
[recorded answers](answers-that-outlast-a-member.md), and it replaces the special case of a member that its high-water mark exposes. A damaged or erased member now answers by its mark alone.
Any number of volumes may so be restored. The one rollback that the protocol allows for is now that of a whole data directory.

All marks of a host share two files that take turns, so concurrent writes of all disks share one sync. The model has the rule, with the mutation `ignore-entry-mark`.

## Cost

Each write waits for a second sync, on the device of `raft`. A host whose `raft` volume fails or stalls is bypassed like one whose `disks` volume does.

Random 4 KiB writes at depth 32, with all six volumes on one device, in three alternating runs of 8,000 writes at a load average of 100 to 120 on 32 cores:

| | Writes per second | Median latency, ms |
|---|---|---|
| Before | 5,987, 8,686, 3,594 | 3.1, 3.2, 8.0 |
| After | 6,581, 4,254, 1,875 | 4.1, 6.3, 14.4 |

The machine was too busy for more than this: the latency is 1.3 to 2 times as high. The benchmark had run without marks, and now has them.

A member whose restored volume lacks an entry that only it had received no longer confirms another restarted member. That needs the loss of the third member too.

**Tests.** The scenarios `EntryMarksExposeVolumesThatLackOnlyTheLastWrite` and `MemberWithDamagedVolumeConfirmsRestartedOneByItsMark` failed before, in 8 of 8 and 2 of 3 variants.
`LoneRestartedMemberWaitsForAnOperator` and `SalvageIsPossibleBesideRecreatedMember` had expected a refusal where the mark now gives the proof. The first keeps it for a lone member and for one without marks. `AdvisedSalvageIsPossibleBesideRecreatedMember` keeps it for the second.
