package replicastore

import (
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/format/wire"
)

// ErrWrongIncarnation reports that a copy may have lost entries or its fence since the writer last saw its status.
var ErrWrongIncarnation = wire.NewError("replicastore.wrong_incarnation", "copy has another incarnation")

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

// LogOutcome is what a disk's record says about the entries of its log.
type LogOutcome struct {
	// OpenFrom is the lowest stamp that is undecided. The logs of all writers of earlier stamps are closed.
	OpenFrom diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	// Ends has the last committed stamp of closed writers. No entry of any other closed writer is needed.
	Ends []diskrecord.Stamp `cbor:"2,keyasint,omitempty"`
	// CommitPoint is a committed stamp.
	CommitPoint diskrecord.Stamp `cbor:"3,keyasint,omitzero"`
}

// CopyStatus describes a copy after its durable changes.
type CopyStatus struct {
	// Incarnation is random and not zero. While it is unchanged, the copy has lost neither an entry nor its fence.
	Incarnation uint64            `cbor:"1,keyasint,omitempty"`
	Coverage    coverage.Coverage `cbor:"2,keyasint,omitzero"`
	// Pending has the result of GetInterval for each entry that is stored and not applied, in ascending order.
	Pending   []coverage.Interval `cbor:"3,keyasint,omitempty"`
	SizeBytes int64               `cbor:"4,keyasint,omitempty"`
	// StoredBytes is the size of the blocks that have data.
	StoredBytes int64 `cbor:"5,keyasint,omitempty"`
	// DamagedExtentCount counts the extents that are known to have a corrupt or unreadable block.
	DamagedExtentCount int64 `cbor:"6,keyasint,omitempty"`
	// IsReadOnly reports that the host cannot write.
	IsReadOnly bool `cbor:"7,keyasint,omitempty"`
}
