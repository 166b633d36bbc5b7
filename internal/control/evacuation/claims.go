package evacuation

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// A source orders only its own transfers, and sources share a target's link evenly. The target therefore
// tells a migration to yield if a VM of a higher priority on another source would miss its deadline beside it.

// claimLifetime spans two requests of a migration or of a VM that waits for admission.
const claimLifetime = 2 * linksched.LeaseLifetime

// linkClaim accompanies the lease of a migration.
type linkClaim struct {
	Priority int32 `cbor:"1,keyasint,omitempty"`
	// PriorityBytes is what the target has yet to receive for the source's VMs of that priority that fit its plan.
	// It is zero for a VM that does not fit, and without a deadline.
	PriorityBytes int64         `cbor:"2,keyasint,omitempty"`
	TimeToStop    time.Duration `cbor:"3,keyasint,omitempty"`
}

type receivedClaim struct {
	linkClaim
	lease       linksched.Lease
	source      ids.HostID
	requestTime time.Time
	// isWaiting is set if the lease was refused. The VM then gets no share of the link.
	isWaiting bool
}

func (c receivedClaim) isUsingLink() bool { return !c.isWaiting && c.lease.MaxRate > 0 }

// compareClaims orders the claims as a plan does.
func compareClaims(a, b receivedClaim) int {
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), compareFlags(a.isWaiting, b.isWaiting), cmp.Compare(a.lease.Bytes, b.lease.Bytes), cmp.Compare(a.lease.VM, b.lease.VM))
}

// linkClaims holds the claims on the local downlink. It is safe for concurrent use.
type linkClaims struct {
	mu   sync.Mutex
	byVM map[ids.VMID]receivedClaim
}

// storeClaim removes the claim of a lease that has ended.
func (c *linkClaims) storeClaim(claim receivedClaim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byVM[claim.lease.VM] = claim; claim.lease.Bytes <= 0 {
		delete(c.byVM, claim.lease.VM)
	}
}

// mustYield reports whether claim endangers a higher priority on a link of rate.
func (c *linkClaims) mustYield(claim receivedClaim, rate float64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byVM, func(_ ids.VMID, other receivedClaim) bool {
		return claim.requestTime.Sub(other.requestTime) > claimLifetime
	})
	// Canceling a queued migration, or one that is about to end, frees nothing.
	if !claim.isWaiting && (!claim.isUsingLink() || computeLinkTime(claim.lease.Bytes, rate) < minSetupTime) {
		return false
	}
	for _, urgent := range c.byVM {
		if urgent.source != claim.source && urgent.Priority > claim.Priority && urgent.PriorityBytes > 0 && c.isEndangeredLocked(urgent, claim, rate) {
			return true
		}
	}
	return false
}

// isEndangeredLocked reports whether urgent can be saved, but not beside claim and the leases that precede claim.
func (c *linkClaims) isEndangeredLocked(urgent, claim receivedClaim, rate float64) bool {
	type group struct {
		source   ids.HostID
		priority int32
	}
	groupBytes := map[group]int64{{claim.source, claim.Priority}: claim.lease.Bytes}
	for _, other := range c.byVM {
		if key := (group{other.source, other.Priority}); other.Priority >= urgent.Priority {
			groupBytes[key] = max(groupBytes[key], other.PriorityBytes)
		} else if other.lease.VM != claim.lease.VM && other.source != urgent.source && other.isUsingLink() && compareClaims(other, claim) < 0 {
			groupBytes[key] += other.lease.Bytes
		}
	}
	var sharedBytes int64
	for _, byteCount := range groupBytes {
		sharedBytes += byteCount
		if !urgent.isWaiting {
			sharedBytes -= max(byteCount-urgent.PriorityBytes, 0) // That part arrives after urgent.
		}
	}
	timeToStop := urgent.TimeToStop - claim.requestTime.Sub(urgent.requestTime)
	isLimitedBySource := !urgent.lease.HasLoad && float64(urgent.lease.MaxRate) <= rate/float64(len(groupBytes))
	return !isLimitedBySource && computeLinkTime(urgent.lease.Bytes, rate) <= timeToStop && EstimateDuration(sharedBytes, sufficientFraction*rate) > timeToStop
}

// assignClaims follows assignLink.
func (d *decider) assignClaims() {
	type group struct {
		target   ids.HostID
		priority int32
	}
	groupBytes := map[group]int64{}
	for _, transfer := range d.Plan.Saved {
		groupBytes[group{transfer.state.Target.Host, transfer.Priority}] += d.Assignments[transfer.state.Key].Lease.Bytes
	}
	for index, transfer := range d.order {
		vm := transfer.state
		assigned := d.Assignments[vm.Key]
		assigned.claim = linkClaim{Priority: vm.Record.Spec.Priority, TimeToStop: d.TimeToDeadline - StopMargin}
		if d.TimeToDeadline == noDeadline {
			assigned.claim.Priority = drainPriority
		} else if index < len(d.Plan.Saved) {
			assigned.claim.PriorityBytes = groupBytes[group{vm.Target.Host, vm.Record.Spec.Priority}]
		}
		d.Assignments[vm.Key] = assigned
	}
}
