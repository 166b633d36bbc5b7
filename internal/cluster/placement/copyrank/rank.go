// Package copyrank decides which copy of a disk gets space and link time first.
//
// One Rank orders both resources: the first copy of any disk precedes the second copy of every disk, and so on. Copies of
// one rank go by deadline. The package knows no replication protocol. Its callers say which copies count.
//
//   - Space: a copy may displace those of a later rank; see Demand.
//   - Retention: Removal.CountRequiredCopies says when a host may give up a copy, for any reason.
//   - Slots: a Limiter admits copies to a sender or a receiver.
//   - Link time: SelectPriority gives a stream one priority, which applies on the links of both ends.
//
// A third copy runs in the background, and displaces only standby files. A second copy follows guest memory until it would
// miss the deadline, and also displaces a third copy or uses a host that leaves later. A first copy precedes guest memory,
// and close to the deadline also displaces a second copy.
package copyrank

import (
	"time"

	"evac/internal/cluster/hoststate"
)

// Rank is the number of copies of the same disk that precede a copy and outlive the current notices.
type Rank int

// The values are part of the wire format.
const (
	First Rank = iota
	Second
	Third
	// Surplus is a copy that replaces one of three others, or only spares a replica the object store.
	Surplus
	// Standby is a cache, such as a copy of guest memory.
	Standby
)

// ComputeRank returns the rank of a copy that follows precedingCopyCount others.
func ComputeRank(precedingCopyCount int) Rank { return min(Rank(precedingCopyCount), Surplus) }

// IsUrgent reports whether the disk does not survive a crash without the copy.
func (r Rank) IsUrgent() bool { return r <= Second }

// Demand is a copy that needs space on a full host.
type Demand struct {
	Rank Rank `cbor:"1,keyasint,omitempty"`
	// TimeToDeadline is the remaining lifetime of the disk's longest-lived replica host, as in package hoststate.
	TimeToDeadline time.Duration `cbor:"2,keyasint,omitempty"`
	// NeededTime is the link time of the copy, or zero if that is unknown.
	NeededTime time.Duration `cbor:"3,keyasint,omitempty"`
	// IsCrashSafe is true if the disk has CrashSafeCount complete replicas on hosts without a deadline, even if those are being drained.
	IsCrashSafe bool `cbor:"4,keyasint,omitempty"`
}

// MayDisplaceSavedState reports whether a suspended VM must give up its memory for the copy. A drain can wait, so it is no reason.
func (d Demand) MayDisplaceSavedState() bool { return d.Rank.IsUrgent() && !d.IsCrashSafe }

// AdjustToHost returns the demand on a host with the given remaining lifetime. A copy is no first one there if another lasts as long.
func (d Demand) AdjustToHost(lifetime time.Duration) Demand {
	if d.Rank == First && !Outlasts(lifetime, d.TimeToDeadline) {
		d.Rank = Second
	}
	return d
}

// Outlasts reports whether a copy on a host with the remaining lifetime precedes one on a host with otherLifetime.
func Outlasts(lifetime, otherLifetime time.Duration) bool {
	return lifetime > otherLifetime && (lifetime >= hoststate.DrainLifetime || lifetime-otherLifetime > DeadlineMargin)
}

// MayDisplace reports whether a copy of another disk, which has victim as its rank, must yield its space.
//
// A disk that loses its second copy accepts no writes until it has another. Only the loss of a whole disk justifies that, so a first
// copy waits for other capacity during a drain, and while its deadline is far.
func (d Demand) MayDisplace(victim Rank) bool {
	if victim == Standby {
		return d.Rank <= Third
	}
	return d.Rank.IsUrgent() && int(victim) >= Removal{Lifetime: hoststate.UnlimitedLifetime, Demand: &d}.CountRequiredCopies()
}

// Occupancy has the bytes of a host's copies by rank.
type Occupancy [Standby + 1]int64

// FindVictimRank returns the earliest rank that must yield so that missingBytes become free, if the latest ranks go first.
// It returns false if d may not displace that much.
func (d Demand) FindVictimRank(occupancy Occupancy, missingBytes int64) (victim Rank, ok bool) {
	for victim = Standby; d.MayDisplace(victim); victim-- {
		if missingBytes -= occupancy[victim]; missingBytes <= 0 {
			return victim, true
		}
	}
	return First, false
}
