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
	secondaryPenalty  = 0.1
	ineligiblePenalty = 0.35
	leavingPenalty    = 2
	// endangeredPenalty applies to a holder that may have to send the VM on, without a copy.
	endangeredPenalty = 0.3
)

// MaxHolderCount is the number of replicas of a settled guest.
const MaxHolderCount = maxZoneReplicaCount + 1

// Status describes the replica of a Copy that a migration would use. Holder is zero if there is none.
type Status struct {
	Holder ids.HostID
	// Targets holds the holders that are better targets than other hosts, best first, and then zeros.
	Targets [MaxHolderCount]ids.HostID
	// CurrentBytes counts the pages that need not cross the owner's link.
	CurrentBytes int64
	// BaseBytes counts the stale pages, if patches of them are smaller than they are by a measured SavedBytes.
	BaseBytes, SavedBytes int64
	// LoadBytesPerSecond is how fast the holder can supply pages, or zero if no limit is known.
	LoadBytesPerSecond int64
	// LocalBytesPerSecond replaces it if an ineligible holder becomes the target after all.
	LocalBytesPerSecond int64
	// RefreshLoad is the guest's part of Manager.GetRefreshLoad.
	RefreshLoad float64
	// IsHolderIneligible is set if the holder could not be the target at the last renewal.
	IsHolderIneligible bool
	// HasRemoteFallback is set if a target in another zone is nearly as good as Holder, which is in this one.
	HasRemoteFallback bool
	// IsResident is set if the holder had the copy in memory at the last renewal. As the target it then
	// adopts the copy, and LoadBytesPerSecond is the rate of the verification.
	IsResident bool
	// IsHolderUnreliable is set if the holder supplies pages only with the link time that its own VMs, or a congestion, leave.
	// The byte counts are then zero, because no plan may depend on them.
	IsHolderUnreliable bool
	// IsFilling is set from the guest's arrival on this host until its first replica is filled or refused.
	IsFilling bool
}

// NewUnreliableStatus returns the status of a replica whose holder has little link time for it.
func NewUnreliableStatus(holder ids.HostID) Status {
	return Status{Holder: holder, IsHolderIneligible: true, IsHolderUnreliable: true}
}

// IsHolder reports whether host, as the target, would use a replica of its own.
func (s Status) IsHolder(host ids.HostID) bool {
	return host == s.Holder || host != 0 && slices.Contains(s.Targets[:], host)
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
	chosen, ranked := c.delegated, c.rankReplicasLocked(0)
	if (c.delegationCount == 0 || chosen == nil) && len(ranked) > 0 {
		chosen = ranked[0]
	}
	switch {
	case !slices.Contains(ranked, chosen):
	case c.manager.isHolderLeaving(chosen.location.Holder):
		status = NewUnreliableStatus(chosen.location.Holder)
	default:
		if status = chosen.getStatus(); c.delegationCount > 0 && c.omitsBases {
			status.BaseBytes, status.SavedBytes = 0, 0
		}
		targets := c.selectSimilar(ranked, chosen, ineligiblePenalty-secondaryPenalty)
		for index, r := range targets[:min(len(targets), MaxHolderCount)] {
			status.Targets[index] = r.location.Holder
		}
		status.HasRemoteFallback = chosen.isInZone && slices.ContainsFunc(c.selectSimilar(ranked, chosen, secondaryPenalty), func(r *replica) bool {
			return !r.isInZone && !r.getStatus().IsHolderIneligible
		})
	}
	status.RefreshLoad, status.IsFilling = c.refreshLoad, time.Now().Before(c.firstFillDeadline)
	return status
}

// selectSimilar returns the replicas whose holders stay, and that lack at most tolerance more of the memory than best.
func (c *Copy) selectSimilar(replicas []*replica, best *replica, tolerance float64) []*replica {
	return slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool {
		return c.manager.isHolderLeaving(r.location.Holder) || r.getMissingFraction() > best.getMissingFraction()+tolerance
	})
}

// rankReplicasLocked returns the replicas on available holders, best first for a migration to target, which is
// zero if it is not known yet.
func (c *Copy) rankReplicasLocked(target ids.HostID) []*replica {
	available := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return !c.manager.isHolderAvailable(r.location.Holder) })
	computeCost := func(r *replica) float64 {
		cost := r.getMissingFraction()
		if r != c.replicas[0] {
			cost += secondaryPenalty
		}
		if target != r.location.Holder && (target != 0 || r.getStatus().IsHolderIneligible) {
			cost += ineligiblePenalty
		}
		if target == 0 && c.manager.config.Waves.IsEndangered(r.location.Holder) {
			cost += endangeredPenalty
		}
		if c.manager.isHolderLeaving(r.location.Holder) {
			cost += leavingPenalty
		}
		return cost
	}
	slices.SortStableFunc(available, func(a, b *replica) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	return available
}
