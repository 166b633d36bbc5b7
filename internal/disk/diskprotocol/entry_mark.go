package diskprotocol

import (
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// EntryMark names the entries that a replica has acknowledged. Its host syncs it outside the replica's volume, after an entry and
// before the acknowledgement. It so outlasts a rollback, an erasure or damage of that volume, and is never ahead of an intact one.
type EntryMark struct {
	BranchID uint64 `cbor:"1,keyasint,omitempty"`
	// Committed is the latest commit point that has arrived with an entry.
	Committed diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// Pending has the entries of the latest writer after Committed, in ascending order. It is replaced, but never modified.
	Pending []diskrecord.Stamp `cbor:"3,keyasint,omitempty"`
}

// IsZero reports whether the mark names no entry.
func (m EntryMark) IsZero() bool { return m.GetLastStamp().IsZero() }

// GetLastStamp returns the latest stamp that the mark names.
func (m EntryMark) GetLastStamp() diskrecord.Stamp {
	if len(m.Pending) == 0 {
		return m.Committed
	}
	return m.Pending[len(m.Pending)-1]
}

// AddEntry returns the mark after the acknowledgement of part, which is no probe.
func (m EntryMark) AddEntry(part Append) (_ EntryMark, isChanged bool) {
	previous := m
	if m.BranchID != part.BranchID {
		m = EntryMark{BranchID: part.BranchID}
	}
	m.Committed = replicastore.GetLaterStamp(m.Committed, part.Committed)
	m.Pending = append(slices.Clone(m.Pending), part.Entry.Stamp)
	slices.SortFunc(m.Pending, diskrecord.Stamp.Compare)
	writer := m.GetLastStamp().GetWriter() // It has issued an entry, so the record has the end of each earlier log.
	m.Pending = slices.DeleteFunc(slices.Compact(m.Pending), func(stamp diskrecord.Stamp) bool {
		return !m.Committed.IsBefore(stamp) || stamp.GetWriter() != writer
	})
	return m, m.BranchID != previous.BranchID || m.Committed != previous.Committed || !slices.Equal(m.Pending, previous.Pending)
}
