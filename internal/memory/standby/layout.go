package standby

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

// A guest starts with one replica in another zone, which survives any wave but gets little refresh, because that
// traffic is billed. If that cannot hold the deadline, it gains replicas in its own zone (deadline.go), and the
// first remains as a cold replica against the loss of the whole zone. journal/migration/standby-holders.md compares layouts.
const (
	// relocationDelay is how long a sole replica is kept outside the preferred zones, for example after
	// its VM moved into the holder's zone. More notices are likely soon after a first one.
	relocationDelay = 5 * time.Minute

	// A replica becomes the primary one if it saves this fraction of the guest's memory beyond the current one.
	// A change moves the residency, so the noise of the estimates must not reverse it.
	minZonePrimaryGain = 0.02
	minPrimaryGain     = 0.25
)

// layoutState belongs to the maintainReplicas goroutine.
type layoutState struct {
	// failedHolders are not chosen in the next attempt.
	failedHolders  []ids.HostID
	relocationTime time.Time
}

// adjustLayout adds or removes one replica, and only while all are filled, so that a replica is useful
// before the next one shares its link time or the previous one is removed.
func (c *Copy) adjustLayout(state *layoutState) {
	c.updatePrimary()
	c.mu.Lock()
	replicas, neededCount := c.replicas, c.zoneReplicaCount
	// Otherwise every page of an evacuation within the zone would come from another zone.
	if c.willStayAtHome && len(replicas) > 0 {
		neededCount = max(neededCount, 1)
	}
	c.mu.Unlock()
	if !c.isFirstFillRunning() {
		c.endFirstFill()
	}
	if c.manager.config.SameZone {
		neededCount = max(neededCount, 1)
	}
	inZone := slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return !r.isInZone })
	remote := slices.DeleteFunc(slices.Clone(replicas), func(r *replica) bool { return r.isInZone })
	if slices.ContainsFunc(replicas, func(r *replica) bool { return !r.hasBeenFilled() }) {
		return
	}
	if (len(replicas) == 0 || len(inZone) < neededCount) && c.createReplica(state, holderConstraints{isInZone: neededCount > 0}, false) {
		return
	}
	switch {
	case len(replicas) == 0 || time.Now().Before(state.relocationTime):
	case len(remote) == 0 && !c.manager.config.SameZone:
		c.createReplica(state, holderConstraints{}, neededCount > 0)
	case len(inZone) > neededCount:
		c.removeReplica(inZone[len(inZone)-1])
	case len(remote) > 1:
		c.removeReplica(remote[len(remote)-1])
	}
}

func (c *Copy) isFirstFillRunning() bool {
	return !slices.ContainsFunc(c.listReplicas(), (*replica).hasBeenFilled)
}

func (c *Copy) endFirstFill() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.firstFillDeadline = time.Time{}
}

// createReplica reports whether a holder has accepted. A cold replica is filled only from the refresh budget.
func (c *Copy) createReplica(state *layoutState, constraints holderConstraints, isCold bool) bool {
	replicas := c.listReplicas()
	constraints.acceptsAnyZone, constraints.excluded = len(replicas) == 0, state.failedHolders
	for _, r := range replicas {
		constraints.excluded = append(constraints.excluded, r.location.Holder)
	}
	state.failedHolders, constraints.demand = nil, c.guest.Demand
	created, err := c.manager.createCopy(c.ctx, c.newCopyRequest(c.computeReplicaShare(len(replicas) == 0)), constraints)
	c.mu.Lock()
	c.wasRefused = err != nil
	c.mu.Unlock()
	if err == nil {
		c.addReplica(created, isCold)
		return true
	}
	c.manager.config.Logger.Debug("no standby holder", "vm", c.guest.Name, "in_zone", constraints.isInZone, "error", err)
	if len(replicas) == 0 {
		c.endFirstFill()
	}
	return false
}

func (c *Copy) newCopyRequest(share float64) copyRequest {
	return copyRequest{VM: c.guest.VM, Name: c.guest.Name, PageCount: c.guest.Region.GetPageCount(), Share: share}
}

func (c *Copy) updatePrimary() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replicas {
		primary, minGain := c.replicas[0], minPrimaryGain
		if r.isInZone && !primary.isInZone {
			minGain = minZonePrimaryGain
		}
		if primary.getMissingFraction()-r.getMissingFraction() > minGain {
			c.replicas = slices.Insert(excludeReplica(c.replicas, r), 0, r)
		}
	}
}
