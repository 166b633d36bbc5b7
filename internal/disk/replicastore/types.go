package replicastore

import (
	"fmt"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
	"evac/internal/vm/driver"
)

// Size limits.
const (
	// BlockSize is the unit of writes, stamps and checksums in bytes.
	BlockSize = driver.BlockSize
	// ExtentBlockCount is the number of blocks in the unit of allocation and digests.
	ExtentBlockCount = 128
	// MaxBlockCount bounds the blocks of one read or write.
	MaxBlockCount = 1024
	// MaxSizeBytes bounds the size of a disk.
	MaxSizeBytes = 8 << 40
	// WriterShift is the position of the attach count in Stamp.Sequence.
	WriterShift = 48
)

// Errors of the operations. They keep their identity across the network.
var (
	ErrNoCapacity      = wire.NewError("blockstore.no_capacity", "insufficient disk capacity")
	ErrNotFound        = wire.NewError("blockstore.replica_not_found", "replica not found")
	ErrStaleSetVersion = wire.NewError("blockstore.stale_set_version", "stale replica set version")
	ErrDiverged        = wire.NewError("blockstore.diverged", "replica is not at the expected progress")
	ErrChanged         = wire.NewError("blockstore.generation_changed", "replica generation changed")
	ErrStorageFailed   = wire.NewError("blockstore.storage_failed", "local storage failed or stalled")
	ErrInvalidArgument = wire.NewError("blockstore.invalid_argument", "invalid argument")
)

// Block is the value of one block.
type Block struct {
	_     struct{} `cbor:",toarray"`
	Index int64
	Stamp diskrecord.Stamp
	// Data has BlockSize bytes, or none if the block is unwritten or corrupt.
	Data []byte
	// Corrupt reports a checksum failure. A block that is stored with Corrupt set fails its
	// checksum until it is overwritten or repaired.
	Corrupt bool
}

// Batch is one link of a disk's chain of writes.
type Batch struct {
	Stamp diskrecord.Stamp
	// Previous is the stamp of the preceding batch, which every recorded replica has stored.
	Previous diskrecord.Stamp
	// Blocks are in ascending order of index, and each has the stamp of the batch.
	Blocks []Block
}

// State is the durable state of a replica apart from its blocks.
type State struct {
	// Fence is the highest record version seen. Writes with a lower version are rejected.
	Fence diskrecord.Version
	// Progress and Previous are the stamps of the last batch and of its predecessor.
	Progress, Previous diskrecord.Stamp
	// Rebuilding permits gaps in the chain.
	Rebuilding bool
	// First and Base are the stamps of the first batch after the last gap and of its
	// predecessor. They are zero if no block is missing.
	First, Base diskrecord.Stamp
}

// Status is a State together with the properties that last until the journal is next replayed.
type Status struct {
	State
	// Generation changes whenever the replica stops being a continuation of its earlier chain.
	Generation uint64
	// Verified reports that the files are known not to have been rolled back.
	Verified bool
}

// ExtentDigest is a hash of the stamps in an allocated extent.
type ExtentDigest struct {
	_      struct{} `cbor:",toarray"`
	Extent int64
	Digest uint64
}

// ValidateSize returns ErrInvalidArgument unless sizeBytes is a valid size of a disk.
func ValidateSize(sizeBytes int64) error {
	if sizeBytes <= 0 || sizeBytes > MaxSizeBytes || sizeBytes%BlockSize != 0 {
		return fmt.Errorf("disk size %d is not a multiple of %d from %d to %d: %w",
			sizeBytes, BlockSize, BlockSize, int64(MaxSizeBytes), ErrInvalidArgument)
	}
	return nil
}

// validateBlocks checks the count, order, range and data length of blocks.
func validateBlocks(blocks []Block, sizeBytes int64) error {
	if len(blocks) > MaxBlockCount {
		return fmt.Errorf("block count %d exceeds %d: %w", len(blocks), MaxBlockCount, ErrInvalidArgument)
	}
	previousIndex := int64(-1)
	for _, block := range blocks {
		expectedLength := BlockSize
		if block.Corrupt || block.Stamp.IsZero() {
			expectedLength = 0
		}
		if block.Index <= previousIndex || block.Index >= sizeBytes/BlockSize || len(block.Data) != expectedLength {
			return fmt.Errorf("block %d with %d bytes after block %d is invalid for a disk of %d bytes: %w",
				block.Index, len(block.Data), previousIndex, sizeBytes, ErrInvalidArgument)
		}
		previousIndex = block.Index
	}
	return nil
}

// IsSameWriter reports whether one device issued both stamps, which puts them on one chain.
func IsSameWriter(a, b diskrecord.Stamp) bool {
	return a.Epoch == b.Epoch && a.Sequence>>WriterShift == b.Sequence>>WriterShift
}
