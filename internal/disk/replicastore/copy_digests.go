package replicastore

import (
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// ExtentDigest describes one extent that has been written.
type ExtentDigest struct {
	_      struct{} `cbor:",toarray"`
	Extent int64
	// Digest is equal on copies with equal blocks and stamps. Stamp is the highest of those.
	Digest uint64
	Stamp  diskrecord.Stamp
	// IsDamaged reports a block that is stored as lost.
	IsDamaged bool
}

// Digests describes the extents of a copy from a requested one up to End.
type Digests struct {
	Coverage coverage.Coverage `cbor:"1,keyasint,omitzero"`
	// End is coverage.EndOfDisk in the last part.
	End int64 `cbor:"2,keyasint"`
	// Extents is in ascending order.
	Extents []ExtentDigest `cbor:"3,keyasint,omitempty"`
}

// ListDigests describes at most maxCount written extents from first on. It reads no file.
func (c *Copy) ListDigests(first int64, maxCount int) (Digests, error) {
	r := c.replica
	r.mu.RLock()
	defer r.mu.RUnlock()
	digests := Digests{Coverage: c.coverage, End: coverage.EndOfDisk}
	for extent, value := range r.table.iterateRows(min(max(first, 0), r.GetExtentCount()), r.GetExtentCount()) {
		if len(digests.Extents) == maxCount {
			digests.End = extent
			break
		}
		digests.Extents = append(digests.Extents, ExtentDigest{Extent: extent, Digest: value.Digest, Stamp: value.Stamp, IsDamaged: value.State != statePresent})
	}
	return digests, r.getError()
}
