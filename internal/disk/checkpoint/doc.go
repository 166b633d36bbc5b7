// Package checkpoint stores the blocks of a disk in immutable objects. It decides nothing about which
// checkpoint is current: the disk's record does.
//
// # Objects (format version 1)
//
//	PREFIX/VERSION-ID.manifest        format version (1) | Snappy of the CBOR of a Manifest
//	PREFIX/VERSION-ID.copy.manifest   the same
//	PREFIX/VERSION-ID.blocks          frames | CBOR of the []frameEntry that locate them
//	frame                             Snappy of a replicastore message: a frameHeader and the blocks with data
//
// VERSION is that of the checkpoint for which the object was written, and ID is random, so no name is reused.
// In a bucket of version 2, a hyphen and Manifest.Time in Unix milliseconds follow the ID of a disk's manifest.
// Package objectstore encrypts each object and authenticates it together with its name.
//
// # Layers
//
// A span of an object has the blocks of a range of extents that were last written after some batch, each
// with its stamp. A discard is such a block. The value of a block is that of the last object that has it, and
// zero if none has. A checkpoint adds spans that begin after its predecessor's batch. A compaction is the same
// upload with an earlier beginning, which replaces the spans that it contains; see PlanUpload. It reads the
// local replica, never the store.
package checkpoint
