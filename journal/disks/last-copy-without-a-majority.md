# A last copy stayed on its revoked host while its group had no majority

**Found by** a model, which looked for the mistake of [the unconverted replica](unconverted-replica-without-a-leader.md) elsewhere. A scenario showed it.

## How it showed

Two of a group's three voters were down, and the replica hosts got a notice of a minute. No copy was made beside two empty hosts. When the voters returned, no host had the disk.
The same happened to the only copy of a lost disk if the record did not list it.

## Cause

Only the leader adds a replica, and a fill runs only for a copy that the record lists.

## Fix

2 s after its notice, a host checks each second whether the record that it knows lists a host that outlasts it. If not, and a read of the record fails, it has another host make an unlisted copy: that
takes the commit point and the pending entries, and fills from all replicas that answer. The call is repeated for later writes.

No rule of the log changes. The copy is a stale replica, which proves nothing about the end of the log. A writer that still runs continues from it once the group returns. Otherwise the operator names it
in a recovery.

Letting a minority list a replica was rejected, because the record is what orders deletions.

## Cost

A disk with a staying replica host costs nothing. The others cost one read of the record per second and revoked host until a successor is listed.

**Tests.** The scenarios `LastCopyLeavesItsRevokedHostWithoutAMajority`, `RunningWriterContinuesFromACopyThatWasSavedWithoutAMajority` and `UnlistedLastCopyLeavesItsRevokedHostToo`.
