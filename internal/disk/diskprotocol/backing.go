package diskprotocol

import (
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
)

const (
	// A revoked host keeps the last full replica until ReleaseTime before its deadline, and then for a fetch of at most MaxAwaitedFetchTime.
	ReleaseTime         = 15 * time.Second
	MaxAwaitedFetchTime = 2 * time.Second
)

// Backing describes what a replica with holes needs of a checkpoint. It is zero for a replica without holes.
type Backing struct {
	// Stamp is the highest one in a hole.
	Stamp diskrecord.Stamp `cbor:"1,keyasint,omitzero"`
	// IsConfirmed reports that the replica has verified its blocks, has no known damage, and has lately found every object of
	// the latest checkpoint in the store.
	IsConfirmed bool `cbor:"2,keyasint,omitempty"`
	// FetchTime is what the replica's link needs for its holes.
	FetchTime time.Duration `cbor:"3,keyasint,omitempty"`
	// IsVerifying reports objects that other hosts have yet to read for the replica.
	IsVerifying bool `cbor:"4,keyasint,omitempty"`
	// HasStoreFailed reports that the replica's reads of the store fail.
	HasStoreFailed bool `cbor:"5,keyasint,omitempty"`
}

// IsBackedBy reports whether the replica has holes, and the latest of checkpoints covers them.
func (s Status) IsBackedBy(checkpoints diskrecord.Checkpoints) bool {
	return !s.Backing.Stamp.IsZero() && !checkpoints.GetUsableStamp().IsBefore(s.Backing.Stamp)
}

// HasFullHistory reports whether the replica has every write up to the start of the log of record.
func (s Status) HasFullHistory(record diskrecord.Record) bool {
	return s.Incarnation != 0 && !s.CompleteThrough.IsBefore(record.Log.Start)
}

// HasBackedHistory reports whether the replica has those writes together with a readable checkpoint.
func (s Status) HasBackedHistory(record diskrecord.Record) bool {
	return s.Backing.IsConfirmed && record.Checkpoints.CanReplaceWritesThrough(s.Backing.Stamp) && !s.Applied.IsBefore(record.Log.Start)
}

// MustAwaitFullCopy reports whether a replica on a host with the remaining lifetime stays although each of successors has the
// history of record, some of them only with the checkpoint. Only a read finds the bytes that the store has damaged, so the
// replica stays until two successors are full. Near the deadline one suffices, and so does none if its fetch takes long.
func MustAwaitFullCopy(record diskrecord.Record, lifetime time.Duration, successors []Status) bool {
	fullCount, isAwaited := 0, false
	for _, successor := range successors {
		if successor.HasFullHistory(record) {
			fullCount++
		}
		isFetchShort := successor.HasBackedHistory(record) && successor.Backing.FetchTime <= MaxAwaitedFetchTime
		isAwaited = isAwaited || isFetchShort || successor.Backing.IsVerifying && lifetime > copyrank.DeadlineMargin
	}
	return lifetime > ReleaseTime && fullCount < diskrecord.MinCopyCount || fullCount == 0 && isAwaited
}
