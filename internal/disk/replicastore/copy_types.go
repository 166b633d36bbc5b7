package replicastore

import (
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// LogEntry is one atomic write of a disk's log. The zero value is no entry.
type LogEntry struct {
	// Stamp is also that of every discard and block. Previous is the stamp of the preceding entry.
	Stamp    diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	Previous diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// Discards take effect before Blocks.
	Discards []BlockRange `cbor:"3,keyasint,omitempty"`
	// Blocks have data, and are in ascending order of index. They are encoded by AppendBlocks.
	Blocks []Block `cbor:"-"`
}

// GetInterval returns the stamps that the entry covers.
func (e LogEntry) GetInterval() coverage.Interval {
	return coverage.Interval{After: e.Previous, Through: e.Stamp}
}

// CopyStatus describes a copy after its durable changes.
type CopyStatus struct {
	// Incarnation is random and not zero. While it is unchanged, the copy has lost neither an entry nor its fence.
	Incarnation ids.Incarnation
	Coverage    coverage.Coverage
	// Pending has the result of GetInterval for each entry that is stored and not applied, in ascending order.
	Pending   []coverage.Interval
	SizeBytes int64
	// StoredBytes is the size of the blocks that have data.
	StoredBytes int64
	// DamagedExtentCount counts the extents that are known to have a corrupt or unreadable block.
	DamagedExtentCount int64
	// IsReadOnly reports that the host cannot write.
	IsReadOnly bool
	// MayLackEntries reports lost journal records or an exposed rollback since the copy last joined the log.
	MayLackEntries bool
	// IsRolledBack means that MayLackEntries is due to files that were replaced by older or empty ones.
	IsRolledBack bool
	Lineage      Lineage
	// LastValue is not before the stamp of any block.
	LastValue diskrecord.Stamp
	// LastMember is the last incarnation in which the copy has known itself to be a member of the log, or zero.
	LastMember ids.Incarnation
}
