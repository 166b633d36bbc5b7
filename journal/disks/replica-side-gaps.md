# What the replica's side of the new protocol still lacks

Packages `replicaserver`, `repair` and `checkpointer` and the type `replicastore.Copy` store, serve, fill, scrub, repair and delete
copies. The new protocol is off by default. It must not become the default while any of the following is missing.

## Stored data

[The conversion](conversion.md) of old records and replicas is built, and lists what it lacks itself.

## Checkpoints

Both protocols use [one checkpoint service](one-checkpoint-service.md). The new one still differs in these points:

- A checkpoint does not count as a copy for a deletion, so a revoked host is released only after two whole fills. The model must
  get that rule first. It would also need the old protocol's confirmation of the checkpoint, and its
  [parallel verification](last-full-replica.md) before the last full replica ends.
- A fill uses the checkpoint and the replicas at once. The old one prefers the store, whose traffic is free between zones.
- The record does not report which replicas lack only checkpointed writes, so `evac status` shows them as rebuilding.
- A lost block is uploaded as corrupt only by a copy that had it. If all remaining copies have a hole for it after the latest checkpoint,
  uploads stop until the guest overwrites the block.

With `EVAC_SIMULATION_DISK_LOG=1`, 76 of the simulation's 90 tests of the object store, snapshots, images and restores passed in one run. The others:

| Tests | Cause |
|---|---|
| `TestStatusReportsWhatTheStoreDoesNotProtect` | It expects a replica that is complete and still depends on the checkpoint. |
| `TestLostDiskIsDeletedOnlyWithConsentAndKeepsItsCheckpoint` | The VM is still running a minute after all replicas were erased. Whether its checkpoint had every write was not examined. |

## Deletion and space

- Beside a block that every copy has lost, [a replica is deleted](deletion-beside-a-lost-block.md) only if it answers or is known to be missing.
  A silent one stays listed, no replica with a hole is reported as complete, and files that no manifest names are kept.
- A new replica displaces reservations, but no replica of another disk. That needs a command of the record, and the ranks of
  the replicas in `DiskLoad.Occupancy`.
- A host has no backoff after a storage failure, and a draining host that will restart does not keep its files.

## Damage

- The scrub verifies local checksums, and does not compare digests with other replicas.

## Speed

Nothing was measured. Offers are copied in memory several times, each source has one stream, and entries are not compressed.
