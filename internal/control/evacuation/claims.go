package evacuation

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// plannedTransfer is one VM of a linkClaim.
type plannedTransfer struct {
	VM       ids.VMID `cbor:"1,keyasint,omitempty"`
	Priority int32    `cbor:"2,keyasint,omitempty"`
	// Bytes is what the target has yet to receive.
	Bytes int64 `cbor:"3,keyasint,omitempty"`
}

// linkClaim accompanies the lease of a migration, and gives the target the input of grantLink.
type linkClaim struct {
	// Priority is that of the lease's VM.
	Priority   int32         `cbor:"1,keyasint,omitempty"`
	TimeToStop time.Duration `cbor:"3,keyasint,omitempty"`
	// Plan holds the VMs that the source expects to save on this target, in their order. Some have no lease yet.
	Plan []plannedTransfer `cbor:"7,keyasint,omitempty"`
}

type receivedClaim struct {
	linkClaim
	lease       linksched.Lease
	source      ids.HostID
	requestTime time.Time
}

// linkClaims holds the claims on the local downlink. It is safe for concurrent use.
type linkClaims struct {
	mu   sync.Mutex
	byVM map[ids.VMID]receivedClaim
	// grants is the result of the latest storeClaim, and is never modified.
	grants map[ids.VMID]linkGrant
}

// storeClaim removes the claim of a lease that has ended, and passes the resulting ranks to link.
func (c *linkClaims) storeClaim(claim receivedClaim, link *linksched.Scheduler) (_ linkGrant, isPaused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byVM[claim.lease.VM] = claim; claim.lease.Bytes <= 0 {
		delete(c.byVM, claim.lease.VM)
	}
	maps.DeleteFunc(c.byVM, func(_ ids.VMID, other receivedClaim) bool {
		return claim.requestTime.Sub(other.requestTime) > linksched.LeaseLifetime
	})
	grants, ranks := grantClaims(c.byVM, c.grants, claim.requestTime, link), map[ids.VMID]int{}
	c.grants = grants
	for vm, grant := range grants {
		ranks[vm] = grant.rank
	}
	link.SetGrantRanks(ranks)
	return grants[claim.lease.VM], isClaimPaused(claim, c.byVM, grants)
}

// sumCompetingBytes returns what the other sources claim until about the deadline of claim. Later deadlines yield to it.
func (c *linkClaims) sumCompetingBytes(claim receivedClaim) (wireBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, transfer := range listInboundTransfers(c.byVM, claim.requestTime) {
		if transfer.source != claim.source && transfer.timeToStop-linksched.LeaseLifetime <= claim.TimeToStop {
			wireBytes += transfer.Bytes
		}
	}
	return wireBytes
}

// isClaimPaused reports whether claim waits for a transfer that is running. While the preceding ones are only planned, it has the link.
func isClaimPaused(claim receivedClaim, claims map[ids.VMID]receivedClaim, grants map[ids.VMID]linkGrant) bool {
	grant := grants[claim.lease.VM]
	for vm, other := range claims {
		if grant.waitTime > 0 && other.source != claim.source && other.lease.MaxRate > 0 && grants[vm].rank < grant.rank {
			return true
		}
	}
	return false
}

// previewClaim returns the grant that claim would get, and whether that would precede those of all standby loads.
func (c *linkClaims) previewClaim(claim receivedClaim, link *linksched.Scheduler) (grant linkGrant, precedesLoads bool) {
	c.mu.Lock()
	claims, previous := maps.Clone(c.byVM), c.grants
	c.mu.Unlock()
	claims[claim.lease.VM] = claim
	grants := grantClaims(claims, previous, claim.requestTime, link)
	grant, precedesLoads = grants[claim.lease.VM]
	for vm, other := range claims {
		if otherGrant, isRanked := grants[vm]; isRanked && vm != claim.lease.VM && other.lease.HasLoad && otherGrant.rank <= grant.rank {
			precedesLoads = false
		}
	}
	return grant, precedesLoads
}

func grantClaims(claims map[ids.VMID]receivedClaim, previous map[ids.VMID]linkGrant, now time.Time, link *linksched.Scheduler) map[ids.VMID]linkGrant {
	transfers := listInboundTransfers(claims, now)
	for index, transfer := range transfers {
		transfers[index].wasEndangered = previous[transfer.VM].wasEndangered
	}
	return grantLink(transfers, computeBestRate(link.GetBudget(linksched.Ingress)))
}

// listInboundTransfers returns the latest plan of each source, and then its leases that this plan omits, by priority.
func listInboundTransfers(claimsByVM map[ids.VMID]receivedClaim, now time.Time) (transfers []inboundTransfer) {
	claims := slices.DeleteFunc(slices.Collect(maps.Values(claimsByVM)), func(claim receivedClaim) bool {
		return now.Sub(claim.requestTime) > linksched.LeaseLifetime
	})
	slices.SortFunc(claims, func(a, b receivedClaim) int {
		return cmp.Or(b.requestTime.Compare(a.requestTime), cmp.Compare(a.lease.VM, b.lease.VM))
	})
	latestClaims, sourceRates, hasLoad := map[ids.HostID]receivedClaim{}, map[ids.HostID]float64{}, map[ids.HostID]bool{}
	for _, claim := range claims {
		if _, isKnown := latestClaims[claim.source]; !isKnown {
			latestClaims[claim.source] = claim
		}
		// Holders add their rates to the source's.
		hasLoad[claim.source] = hasLoad[claim.source] || claim.lease.HasLoad
		if sourceRates[claim.source] = max(sourceRates[claim.source], float64(claim.lease.MaxRate)); hasLoad[claim.source] {
			sourceRates[claim.source] = 0
		}
	}
	slices.SortStableFunc(claims, func(a, b receivedClaim) int { return cmp.Compare(b.Priority, a.Priority) })
	isListed := map[ids.VMID]bool{}
	for _, claim := range claims {
		latest := latestClaims[claim.source]
		for _, transfer := range slices.Concat(latest.Plan, []plannedTransfer{{VM: claim.lease.VM, Priority: claim.Priority, Bytes: claim.lease.Bytes}}) {
			if !isListed[transfer.VM] {
				isListed[transfer.VM] = true
				transfers = append(transfers, inboundTransfer{
					plannedTransfer: transfer, source: claim.source, timeToStop: latest.TimeToStop - now.Sub(latest.requestTime),
					sourceRate: sourceRates[claim.source], position: len(transfers),
				})
			}
		}
	}
	return transfers
}

// assignClaims follows assignLink. A VM that has no deadline, or does not fit its source's link, claims the lowest priority.
func (d *decider) assignClaims() {
	priorities, plans := map[*VM]int32{}, map[ids.HostID][]plannedTransfer{}
	for _, transfer := range d.Plan.Saved {
		if d.TimeToDeadline != noDeadline || transfer.Priority == cutoverPriority {
			priorities[transfer.state] = transfer.Priority
		}
	}
	for _, transfer := range d.order {
		if priority, isClaimed := priorities[transfer.state]; isClaimed {
			vm := transfer.state
			plans[vm.Target.Host] = append(plans[vm.Target.Host], plannedTransfer{VM: vm.Key.VM, Priority: priority, Bytes: d.Assignments[vm.Key].Lease.Bytes})
		}
	}
	d.claimPlans = plans
	for _, vm := range d.VMs {
		assigned := d.Assignments[vm.Key]
		assigned.claim = linkClaim{Priority: drainPriority, TimeToStop: d.TimeToDeadline - StopMargin, Plan: plans[vm.Target.Host]}
		if priority, isClaimed := priorities[vm]; isClaimed {
			assigned.claim.Priority = priority
		}
		d.Assignments[vm.Key] = assigned
	}
}
