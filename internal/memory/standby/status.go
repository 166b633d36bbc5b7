package standby

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
	"evac/internal/memory/migration"
)

const (
	// firstFillTimeout bounds Status.IsFilling, so that a fill which makes no progress is not excused for ever.
	firstFillTimeout = 15 * time.Minute

	// The penalties are fractions of a guest's memory, which a replica must save beyond another in order to be
	// chosen. Only the primary replica is likely to be resident, an ineligible holder sends every page over its
	// link, and a leaving one may send none.
	secondaryPenalty  = 0.125
	ineligiblePenalty = 0.25
	leavingPenalty    = 2
)

// Status describes the replica of a Copy that a migration would use. Holder is zero if there is none.
type Status struct {
	Holder ids.HostID
	// CurrentBytes counts the pages that need not cross the owner's link.
	CurrentBytes int64
	// BaseBytes counts the stale pages, if patches of them are smaller than they are by a measured SavedBytes.
	BaseBytes, SavedBytes int64
	// LoadBytesPerSecond is how fast the holder can supply pages, or zero if no limit is known.
	LoadBytesPerSecond int64
	// RefreshLoad is the guest's part of Manager.GetRefreshLoad.
	RefreshLoad float64
	// IsHolderIneligible is set if the holder could not be the target at the last renewal.
	IsHolderIneligible bool
	// IsResident is set if the holder had the copy in memory at the last renewal. As the target it then
	// adopts the copy, and LoadBytesPerSecond is the rate of the verification.
	IsResident bool
	// IsHolderLeaving is set if the holder supplies pages only with the link time that its own VMs leave.
	// The byte counts are then zero, because no plan may depend on them.
	IsHolderLeaving bool
	// IsFilling is set from the guest's arrival on this host until its first replica is filled or refused.
	IsFilling bool
}

// GetAvoidedBytes returns the page bytes by which the copy shortens a migration.
func (s Status) GetAvoidedBytes() int64 { return s.CurrentBytes + s.SavedBytes }

// GetLoadBytes returns the page bytes that the holder supplies.
func (s Status) GetLoadBytes() int64 { return s.CurrentBytes + s.BaseBytes }

// EstimateWireBytes returns what a migration of the guest with profile sends over the owner's link.
func (s Status) EstimateWireBytes(profile memory.Profile, linkRate int64) int64 {
	profile.NonZeroBytes = max(profile.NonZeroBytes-s.GetAvoidedBytes(), 0)
	return migration.EstimateBytes(profile, linkRate) + EstimateHashBytes(s.GetLoadBytes())
}

// GetStatus returns the state as of the last maintenance interval.
func (c *Copy) GetStatus() (status Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	chosen := c.delegated
	if c.delegationCount == 0 || chosen == nil {
		chosen = c.chooseReplicaLocked(0)
	}
	switch {
	case !slices.Contains(c.replicas, chosen) || !c.manager.isHolderAvailable(chosen.location.Holder):
	case c.manager.isHolderLeaving(chosen.location.Holder):
		status = Status{Holder: chosen.location.Holder, IsHolderIneligible: true, IsHolderLeaving: true}
	default:
		status = chosen.getStatus()
	}
	status.RefreshLoad, status.IsFilling = c.refreshLoad, time.Now().Before(c.firstFillDeadline)
	return status
}

// chooseReplicaLocked returns the best replica for a migration to target, which is zero if it is not known yet.
// It returns nil if no holder is available.
func (c *Copy) chooseReplicaLocked(target ids.HostID) *replica {
	available := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return !c.manager.isHolderAvailable(r.location.Holder) })
	if len(available) == 0 {
		return nil
	}
	computeCost := func(r *replica) float64 {
		cost := r.getMissingFraction()
		if r != c.replicas[0] {
			cost += secondaryPenalty
		}
		if target != r.location.Holder && (target != 0 || r.getStatus().IsHolderIneligible) {
			cost += ineligiblePenalty
		}
		if c.manager.isHolderLeaving(r.location.Holder) {
			cost += leavingPenalty
		}
		return cost
	}
	return slices.MinFunc(available, func(a, b *replica) int { return cmp.Compare(computeCost(a), computeCost(b)) })
}
