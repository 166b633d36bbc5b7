// Package replicastore stores the disk replicas of one host. It does not use the network.
//
// # Model
//
// A Copy is a replica of the protocol of package diskprotocol. It applies an entry only after its commit, and
// describes what it lacks by holes; see copy.go. A Replica is the files below a Copy.
//
// A Replica that is no Copy is one of format versions 1 to 3, whose writes formed a chain of batches; see State.
// It can only be replayed, salvaged, deleted and converted; see conversion.go and undo.go.
//
// Every block has the stamp of the batch that last wrote or discarded it, and one of the states
// zero, data, absent (held by a checkpoint, only before a conversion) and damaged. A hole in a file means nothing.
//
// # Files (format version 2, little-endian)
//
//	manifest         version (4 bytes) | XXH3 of the rest (8) | Snappy-compressed CBOR of type manifest
//	pending-entries  the pending entries of the manifest, for a salvage; see pending_file.go
//	journal-0,1      frames; see frame.go
//	replica-ID[.N]   data files: slots of one entry page and then the 128 blocks of one extent
//	index-ID-DISK    journal key | two positions per table chunk | description | an alternate entry page per slot
//	replica-ID.8     what the index file lacks room for after the disk has grown; see growth.go
//	former-ID        only of format version 3; see former_image.go
//	deleted-ID       empty; marks a deletion that no record or manifest has; see read_only.go
//	entry page       128 times: epoch (8) | sequence (8) | checksum of index, stamp and data (8) | state (8)
//	table chunk      128 rows, one per extent; see table.go
//
// The manifest has the digest of each table chunk, a row has the digest of its entry page, and an
// entry has the checksum of its block. Content that is zeroed, truncated, outdated or from another
// file therefore fails a comparison, and reads as corrupt, unless the manifest's parity restores a chunk.
// Only peers can detect a rollback of the
// whole directory or of the journal's end. Files that the manifest does not name are kept; see Orphan.
//
// # Durability
//
// Every change is one journal record, and is therefore atomic across a crash. The replicas of a
// host share the journal, and concurrent records share one sync.
//
//  1. A small write is in its record, and overwrites the block in place after the record is synced.
//  2. A whole extent is written once, to a free slot, which is synced before its record.
//  3. Entry pages and table chunks change in memory. When a journal segment ends, a table commit
//     writes them to their other positions, syncs the files and replaces the manifest.
//  4. Only then are replaced slots and the journal segment reused.
//
// After an I/O error the replicas can only be read, sealed and deleted, until a replay of the journal
// succeeds. Block data in the journal and the manifest is encrypted with a key that only the replica's index file
// holds, so the deletion of a replica leaves none of its bytes readable in any file.
//
// A replica uses 2 to 9 file descriptors and up to 8 more during bulk transfers, and 32 bytes of memory
// per extent of the used parts of its disk. journal/disks/replica-format.md has the reasons for the design.
//
// A discard frees whole extents of 512 KiB. Overwrites and pins take spare space: usually an eighth of the disk, and at most 5/16 of it or 1.25 GiB.
// They take less on a volume that lacks it; see headroom.go.
package replicastore
