# Verifying a new snapshot

**Problem.** A snapshot [succeeded beside a damaged object](interrupted-objects.md) that it shared with earlier checkpoints, and could never be restored. The scrub found that up to a day later, when the
replicas no longer had the snapshot's content.

**Decision.** A new snapshot is `unverified`. The leader of its VM reads its objects within seconds, and stores the result in the head. On damage it has a full replica upload the disk again. If that checkpoint has the
snapshot's stamp, one command moves the pin to it.

| Rejected | Why |
|---|---|
| Reading everything before the command returns | It could always repair, by taking the snapshot again, but each command would last as long as a download of the disk. |
| Reading everything for each scheduled snapshot | At one snapshot per 6 hours, that is four times the traffic of the daily scrub. A scheduled one counts the reads of the last 24 hours. |
| Removing the pin and adding it again | A crash in between loses the name, and a write in between changes the content. |
| Rebuilding the damaged object from a replica | It works only for blocks that the guest has not overwritten, and needs a second kind of upload. |

**Limit.** A guest that writes before the damage is found leaves the snapshot `damaged`. The state and `evac status` say so, and the next snapshot is intact. That limit has since [ended for manual snapshots](snapshot-verified-before-success.md).

**Cost.** One download of the disk per manual snapshot, in the class of repairs. A new leader does not know what its predecessor has read, and downloads the disk for its first scheduled snapshot. After an upgrade every existing snapshot is read once.

**Tests.** `TestSnapshotThatSharesADamagedObjectIsRepairedFromAReplica`, `TestSnapshotThatSharesADamagedObjectIsNeverRestored`.
