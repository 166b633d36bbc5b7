# What the replica's side of the new protocol still lacks

Packages `replicaserver`, `repair` and `checkpointer` and the type `replicastore.Copy` store, serve, fill, scrub, repair and delete
copies. The new protocol is off by default. It must not become the default while any of the following is missing.

## Stored data

**The converter of old replica files.** A server lists an old replica as quarantined and never serves it. The converter was not
built, because these cases need the model and the conversion of the record first:

- `State.Acknowledged` can be far behind, since a probe raises it only in memory. The later batches become pending entries, and
  nothing decides them on a removed replica: the old record has no `Ends`.
- A merged batch has blocks of several stamps, and a pending entry has one.
- A resync may hold blocks of discarded batches. They have stamps between `GapStart` and `First`, like the valid blocks that
  the resync has already copied. A merge by stamp would keep them, so the converter must read every entry page of such a
  replica, and make those blocks lost up to the end of the gap.
- Data of version 2 has no undo log, so an unacknowledged batch has destroyed the values that it overwrote.
- An absent block must become a hole. `Copy` treats it as lost, but only requests the blocks of damaged extents.

## Checkpoints

A checkpoint is a source, and `checkpointer.Upload` commits one. Nothing calls the upload yet. These parts are still methods
of `blockstore.Store`; they do not depend on the protocol, and should move rather than be copied:

- when to upload, from which replica, and the substitution of an uploader that fails;
- the check of the bucket for a later history, which must precede every upload and every deletion of an object;
- the collection and the scrub of objects, and `repair.Checkpoints.ReportLostObject`;
- pins, clones and the usage report.

An upload fails on a lost block. The old one stores it as corrupt once no copy can supply it, so that checkpoints continue.
A replica whose only hole is in the checkpoint does not justify a deletion, so a revoked host is released only after a whole fill.

## Deletion and space

- `Status.CompleteThrough` stops at any hole and is zero with any damage. One block that every copy has lost therefore prevents
  all deletions of that disk's replicas until the guest overwrites it. The evidence should be `Coverage.Includes`.
- A new replica displaces reservations, but no replica of another disk. That needs a command of the record, and the ranks of
  the replicas in `DiskLoad.Occupancy`.
- A host has no backoff after a storage failure, and a draining host that will restart does not keep its files.

## Recovery and rollback

- A copy has no lineage. Copies from before and after a forced recovery would merge, so no forced recovery may be offered.
- Only the record's replicas are sources. A quarantined copy is kept, but nothing reads it.
- An orphan's description has the coverage, but no request salvages it.
- There is no file of high-water marks outside the replica directory. `MayLackEntries` reports only lost journal records.
- The scrub verifies local checksums, and does not compare digests with other replicas.

## Speed

Nothing was measured. Offers are copied in memory several times, each source has one stream, and entries are not compressed.
