// Package replicastore stores the disk replicas of one host. It does not use the network.
//
// # Model
//
// The writes of a disk form a chain of batches, each of which names its predecessor. A replica
// that is not rebuilding accepts only the successor of its last batch, so its blocks always equal
// the result of the chain up to State.Progress. A rebuilding replica also accepts a batch after a
// gap. It then has every batch from State.First on, and copies the older blocks from a peer.
//
// # Durability
//
// Every change is one journal record, which is synced before any replica file is modified. The
// replicas of a host share the journal, and concurrent records share one sync. A change is
// therefore atomic across a crash. After an I/O error every operation fails with
// ErrStorageFailed until a replay of the journal succeeds.
//
// # Files (format version 1, little-endian)
//
//	manifest     version (4 bytes) | XXH3 of the rest (8) | Snappy-compressed CBOR of type manifest
//	journal-0,1  frames: payload length (4) | checksum (8) | CBOR of type mutation
//	replica-ID   sparse; per extent, one page of 128 entries and then 128 blocks
//	entry        epoch (8) | sequence (8) | checksum of index, stamp and data (8) | zero (8)
//
// Journal segment n overwrites file journal-(n mod 2) in place, so a sync writes no file
// metadata. A frame's checksum covers the manifest's salt and n, which invalidates the frames of
// earlier segments. When a segment is full, a checkpoint syncs the replica files and replaces
// the manifest while the next segment is being written.
//
// A replica uses one file descriptor, and one bit of memory per extent.
package replicastore
