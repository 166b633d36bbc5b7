# A recovery that hid a later checkpoint

**Found by** an independent test of the runbook (a model). A holder was off while the guest wrote on, and then all other hosts were lost. `evac recover` served that holder's replica and exited with 0.
Its upload became the latest checkpoint, so a restore returned the old disk too. If the survivor had no replica and had never seen the VM run, the disk was created again, empty, with the same effect.
An old `disks` volume without any Raft replica was served too.

**Cause.** The survivor's record knew nothing of the later checkpoints. The recovery moves the versions above all stored ones, which also ends the check for [old directories](../backups/old-directory-deletes-objects.md).

**Fix.** Before it rebuilds a disk's group, a recovery reads the latest whole checkpoint whose [lineage](checkpoint-of-another-recovery.md) forks from no replica that answers. If a replica is behind it, the new generation
starts with that checkpoint as its latest (`AdoptCheckpoint`). No older replica is then trusted, and the recovery advances one to the checkpoint, as it does for volume snapshots.
A check in `ForceRecoverDisk` would come too late, because a device can attach as soon as the group answers. An unused disk is created again only once the bucket has answered and shows no writer.

**The first version truncated a disk.** Another independent test (a model) grew the disk while the survivor was off. The VM kept its old size, and saw the first part of the checkpoint.
A [volume](growth-lost-in-a-recovery.md) that arrived only for a second `evac recover` had the same effect. At version 3, each run now raises the VM's size to that of the disk before it trusts a replica.

**It also erased a whole replica.** The same test damaged four bytes of an object. The checkpoint passed its listing, and replaced the only intact copy of those blocks. A replica now reads every object before it gives up
its blocks, also for volume snapshots. The recovery reads for up to 7.5 s before it adopts a checkpoint, and passes over a damaged one. `TestDamagedCheckpointReplacesNoOutdatedReplica` shows both.

**Cost.** The checkpoint is downloaded up to three times, and a large one may need a repetition of the command, which continues the reads. Two listings and a manifest for each rebuilt disk group, and 10 s per minute if the store is silent. The VM then runs from a backed replica. Snapshots that the survivor never knew stay unlisted, and their objects are kept.

**Tests.** `TestRecoveryFromOutdatedHolderTakesTheLaterCheckpoint`, `TestRecoveryWithoutAReplicaLeavesTheBackupAlone`, `TestUnusedDiskIsNotCreatedAgainBesideASilentStore`.

## What remains

`recovery-behind-the-bucket`: the command needs cluster version 3, and a checkpoint of that version, because an earlier one may hold a part of an import. The agent must also know the store and reach it.
It otherwise recovers from the replica, because a store outage must not keep the VMs down. `TestRecoveryFromOutdatedHolderTakesTheLaterCheckpoint` is marked as expected to fail at version 2.

The adopted checkpoint also outdates a replica that cannot be advanced: one on a host that the surviving record does not name, or one that finds damage beyond the first 7.5 s of reads.
The recovery then fails, the files are kept, and only `evac cluster restore` brings the VM back. Advancing an unrecorded copy was not built.

## Later

`recovery-behind-the-bucket` is closed: a silent store blocks the recovery, a later checkpoint that cannot be used needs a named source, and any host can take the checkpoint. The read of 7.5 s before an adoption is gone. See [collect, plan, apply](collect-plan-apply.md).
