package diskprotocol

import (
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	// StatusMethod describes a replica, or returns replicastore.ErrNotFound. It works on a full or read-only volume.
	StatusMethod = transport.Method[StatusRequest, Status]{Name: "disk.v4.status", Class: linksched.ClassControl}
	// EntryMethod takes a replicastore.EncodeMessage of an EntryRequest, and returns one of the Entry and its blocks. It
	// returns an error unless the entry is pending and intact.
	EntryMethod = transport.RawMethod{Name: "disk.v4.entry", Class: linksched.ClassGuestIO}
)

// StatusRequest reads the status of a replica, and may seal it.
type StatusRequest struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// Version is that of the sender's record. It keeps the replica from being deleted on an earlier one.
	Version diskrecord.Version `cbor:"2,keyasint,omitzero"`
	// MustSeal first raises the fence to the writer of Version. The status then reflects every entry of an earlier writer
	// that the replica has acknowledged or will ever acknowledge in this incarnation.
	MustSeal bool `cbor:"3,keyasint,omitempty"`
	// SizeBytes is the size of the disk in the sender's record.
	SizeBytes int64 `cbor:"4,keyasint,omitempty"`
	// BranchID is that of the sender's record. A copy that cannot enter it returns replicastore.ErrOtherBranch.
	BranchID uint64 `cbor:"30,keyasint,omitempty"`
}

// EntryRequest reads one pending entry.
type EntryRequest struct {
	Disk  ids.VMID         `cbor:"1,keyasint"`
	Stamp diskrecord.Stamp `cbor:"2,keyasint"`
}

// Status describes one replica.
type Status struct {
	// Incarnation is random and not zero. It changes whenever the replica may have lost its fence or an entry that it has
	// acknowledged: with each start of the agent, each lossy replay of the journal and each creation of the files.
	Incarnation ids.Incarnation `cbor:"1,keyasint"`
	// Applied is the highest stamp that the replica knows to be committed.
	Applied diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// CompleteThrough is the highest stamp up to which the replica has durably applied every write, with no known damage.
	CompleteThrough diskrecord.Stamp `cbor:"3,keyasint,omitzero"`
	// HoleCount is the number of intervals of stamps up to Applied of which the replica lacks some writes.
	HoleCount int `cbor:"4,keyasint,omitempty"`
	// Pending has the stamps of the pending entries, in ascending order.
	Pending []diskrecord.Stamp `cbor:"5,keyasint,omitempty"`
	// MayLackEntries reports evidence of a rollback or of lost journal records. Only Mark can then deny an entry.
	MayLackEntries bool `cbor:"6,keyasint,omitempty"`
	// IsReadOnly reports that the host cannot store entries, or has no room for a growth that the replica has missed.
	IsReadOnly bool `cbor:"7,keyasint,omitempty"`
	// IsFillBlocked reports a hole that none of the copies which answered the last attempt could reduce.
	IsFillBlocked bool `cbor:"8,keyasint,omitempty"`
	// IsFilling reports a fill that has a source, and runs or waits for its turn. IsFillBlocked is then outdated.
	IsFilling bool `cbor:"11,keyasint,omitempty"`
	// StoredBytes is the size of the extents with data.
	StoredBytes int64 `cbor:"9,keyasint,omitempty"`
	// IsDamaged reports a block that is known to be corrupt or unreadable.
	IsDamaged bool `cbor:"10,keyasint,omitempty"`
	// Mark is zero if the host has recorded no acknowledgement of this replica.
	Mark EntryMark `cbor:"16,keyasint,omitzero"`
	// HasOnlyBlockHoles reports that fills have reached the end of the disk for every hole, and have left out some blocks.
	HasOnlyBlockHoles bool `cbor:"51,keyasint,omitempty"`
	// HasOnlyShortHoles reports that those blocks are too few in a row to be the rest of an interrupted fill.
	HasOnlyShortHoles bool `cbor:"52,keyasint,omitempty"`
	// IsReleased reports that the host may be turned off without a notice. No other copy is given up for this one.
	IsReleased bool `cbor:"60,keyasint,omitempty"`
	// Backing is zero without a hole.
	Backing Backing `cbor:"50,keyasint,omitzero"`
}

// CanReplaceCopy reports whether the replica may count for the deletion of another. A read-only one is about to be replaced itself, and
// misses the later writes.
func (s Status) CanReplaceCopy() bool { return !s.IsReadOnly && !s.IsReleased }

// IsInFirstFill reports whether the replica lacks more than single blocks of the earliest writes.
func (s Status) IsInFirstFill() bool {
	return s.CompleteThrough.IsZero() && s.HoleCount > 0 && !s.HasOnlyBlockHoles
}

// HasOnlyLostBlocksAsHoles reports whether the replica's holes are single blocks that no source has supplied. While another
// replica is silent, a whole extent may only be waiting for it.
func (s Status) HasOnlyLostBlocksAsHoles(haveAllAnswered bool) bool {
	return s.IsFillBlocked && (s.HasOnlyShortHoles || s.HasOnlyBlockHoles && haveAllAnswered)
}

// GetLastStamp returns the latest stamp of which the replica may have a write that record does not discard.
func (s Status) GetLastStamp(record diskrecord.Record) diskrecord.Stamp {
	last := s.Applied
	for _, stamp := range s.Pending {
		if last.IsBefore(stamp) && record.GetEntryOutcome(stamp) != diskrecord.EntryDiscarded {
			last = stamp
		}
	}
	return last
}

// HasLaterWrites reports whether the replica on host has every committed write after the start of the log of record, up to last.
// The history before that start implies none of them: it is empty until the first change of members.
func (s Status) HasLaterWrites(record diskrecord.Record, host ids.HostID, last diskrecord.Stamp) bool {
	// An entry that a member still lacks may be committed later, without that member.
	hasLastEntry := last == coverage.MaxStamp || slices.Contains(s.Pending, last)
	if record.Log.ReachesReplica(host, s.Incarnation) && (hasLastEntry || !record.Log.IsOpen()) && s.Applied.IsBefore(last) {
		last = s.Applied // Each committed entry after it is pending there.
	}
	isBacked := s.HasBackedHistory(record) && !s.Applied.IsBefore(last)
	return !record.Log.Start.IsBefore(last) || !s.CompleteThrough.IsBefore(last) || isBacked
}
