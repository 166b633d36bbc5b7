package evacuation

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// A source orders only its own transfers, and sources share a target's link evenly. The target therefore
// tells a migration to yield if a VM on another source would miss its deadline beside it. That VM must have a
// higher priority, or a deadline after which the migration has ample time to start over.

// claimLifetime spans two requests of a migration or of a VM that waits for admission.
const claimLifetime = 2 * linksched.LeaseLifetime

// linkClaim accompanies the lease of a migration.
type linkClaim struct {
	Priority int32 `cbor:"1,keyasint,omitempty"`
	// PlannedBytes is what the target has yet to receive for each VM of that priority in the source's plan, in
	// their order. It is empty without a deadline.
	PlannedBytes []int64       `cbor:"2,keyasint,omitempty"`
	TimeToStop   time.Duration `cbor:"3,keyasint,omitempty"`
	// RestartBytes is what the target would receive if all of the source's VMs for it started over.
	RestartBytes int64 `cbor:"4,keyasint,omitempty"`
	// MaxDelay is how much later the source's own rate lets them start over. It is zero without a deadline.
	MaxDelay time.Duration `cbor:"5,keyasint,omitempty"`
	// OtherPriorities holds the PlannedBytes of the source's other priorities, whose VMs may have no lease yet.
	OtherPriorities map[int32][]int64 `cbor:"6,keyasint,omitempty"`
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

// mustYield reports whether claim endangers a VM to which it is subordinate on a link of rate.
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
	claims := c.listClaimsLocked()
	return slices.ContainsFunc(claims, func(urgent receivedClaim) bool {
		return urgent.source != claim.source && c.isSubordinateLocked(claim, urgent, rate) && c.isEndangeredLocked(urgent, claim, claims, rate)
	})
}

// listClaimsLocked adds a claim without bytes of its own for each planned priority of a source that has sent none.
func (c *linkClaims) listClaimsLocked() []receivedClaim {
	claims := slices.SortedFunc(maps.Values(c.byVM), func(a, b receivedClaim) int {
		return cmp.Or(b.requestTime.Compare(a.requestTime), cmp.Compare(a.lease.VM, b.lease.VM))
	})
	for _, implied := range claims {
		implied.lease.Bytes = 0
		for implied.Priority, implied.PlannedBytes = range implied.OtherPriorities {
			if !slices.ContainsFunc(claims, func(other receivedClaim) bool {
				return other.source == implied.source && other.Priority == implied.Priority
			}) {
				claims = append(claims, implied)
			}
		}
	}
	return claims
}

func (c *linkClaims) isSubordinateLocked(claim, urgent receivedClaim, rate float64) bool {
	return claim.Priority < urgent.Priority || c.canRestartLaterLocked(claim, urgent, rate)
}

// canRestartLaterLocked reports whether claim can start over after urgent's deadline, even if all other sources do so too.
func (c *linkClaims) canRestartLaterLocked(claim, urgent receivedClaim, rate float64) bool {
	if claim.source == urgent.source || urgent.TimeToStop >= claim.MaxDelay {
		return false
	}
	restartBytes := map[ids.HostID]int64{claim.source: claim.RestartBytes}
	for _, other := range c.byVM {
		if other.source != urgent.source {
			restartBytes[other.source] = max(restartBytes[other.source], other.RestartBytes)
		}
	}
	var totalBytes int64
	for _, byteCount := range restartBytes {
		totalBytes += byteCount
	}
	return urgent.TimeToStop+safetyFactor*EstimateDuration(totalBytes, rate) <= claim.TimeToStop
}

// isEndangeredLocked reports whether a VM of urgent's source and priority arrives in time without claim, but not
// beside it. Both predictions include the leases that precede claim, and no later one.
func (c *linkClaims) isEndangeredLocked(urgent, claim receivedClaim, claims []receivedClaim, rate float64) bool {
	type group struct {
		source   ids.HostID
		priority int32
	}
	flows, latestClaims := linkFlows{}, map[group]receivedClaim{}
	for _, other := range claims {
		if key := (group{other.source, other.Priority}); !c.isSubordinateLocked(other, urgent, rate) {
			if other.requestTime.After(latestClaims[key].requestTime) {
				latestClaims[key] = other
			}
			flows.addBytes(other, 0)
		} else if other.lease.VM != claim.lease.VM && other.source != urgent.source && other.isUsingLink() && compareClaims(other, claim) < 0 {
			flows.addBytes(other, other.lease.Bytes)
		}
	}
	var requiredBytes float64
	for _, other := range latestClaims {
		for _, byteCount := range other.PlannedBytes {
			if flows.addBytes(other, byteCount); other.source == urgent.source && other.Priority > urgent.Priority {
				requiredBytes += float64(byteCount)
			}
		}
	}
	duration := urgent.TimeToStop - claim.requestTime.Sub(urgent.requestTime) - minSetupTime/2
	bytesWithoutClaim := flows.predictReceivedBytes(urgent, rate, duration)
	flows.addBytes(claim, claim.lease.Bytes)
	bytesWithClaim := flows.predictReceivedBytes(urgent, rate, duration)
	// The margin for errors never exceeds the predicted harm. It is wide if waiting costs claim nothing.
	margin := 1 - sufficientFraction
	if claim.isWaiting && c.canRestartLaterLocked(claim, urgent, rate) {
		margin = 1 - 1.0/safetyFactor
	}
	bytesWithClaim -= min(bytesWithoutClaim-bytesWithClaim, margin*bytesWithClaim)
	return slices.ContainsFunc(urgent.PlannedBytes, func(byteCount int64) bool {
		requiredBytes += float64(byteCount)
		return bytesWithClaim < requiredBytes && requiredBytes <= bytesWithoutClaim
	})
}

type linkFlow struct {
	source                  ids.HostID
	remainingBytes, maxRate float64
}

// linkFlows holds what each source sends to the local host.
type linkFlows map[ids.HostID]linkFlow

func (f linkFlows) addBytes(claim receivedClaim, byteCount int64) {
	flow, maxRate := f[claim.source], float64(claim.lease.MaxRate)
	if claim.lease.HasLoad {
		maxRate = math.Inf(1) // Holders add their rates to the source's.
	}
	f[claim.source] = linkFlow{claim.source, flow.remainingBytes + float64(byteCount), max(flow.maxRate, maxRate)}
}

// predictReceivedBytes returns how much urgent's source can deliver in duration. The flows share rate evenly, up to their own rates.
func (f linkFlows) predictReceivedBytes(urgent receivedClaim, rate float64, duration time.Duration) (receivedBytes float64) {
	flows := slices.SortedFunc(maps.Values(f), func(a, b linkFlow) int {
		return cmp.Or(cmp.Compare(a.maxRate, b.maxRate), cmp.Compare(a.source, b.source))
	})
	for seconds := duration.Seconds(); seconds > 0; {
		flows = slices.DeleteFunc(flows, func(flow linkFlow) bool {
			return flow.source != urgent.source && (flow.remainingBytes < 1 || flow.maxRate == 0)
		})
		active := listActiveFlows(flows, urgent)
		rates, freeRate, stepSeconds := make([]float64, len(active)), rate, seconds
		for index, flow := range active {
			rates[index] = min(flow.maxRate, freeRate/float64(len(active)-index))
			if freeRate -= rates[index]; flow.source != urgent.source {
				stepSeconds = min(stepSeconds, flow.remainingBytes/rates[index])
			}
		}
		for index, flow := range active {
			if flow.remainingBytes -= rates[index] * stepSeconds; flow.source == urgent.source {
				receivedBytes += rates[index] * stepSeconds
			}
		}
		seconds -= stepSeconds
	}
	return receivedBytes
}

// listActiveFlows omits that of urgent while it waits for another flow.
func listActiveFlows(flows []linkFlow, urgent receivedClaim) (active []*linkFlow) {
	for index, flow := range flows {
		if flow.source != urgent.source || !urgent.isWaiting || len(flows) == 1 {
			active = append(active, &flows[index])
		}
	}
	return active
}

// assignClaims follows assignLink.
func (d *decider) assignClaims() {
	plannedBytes := map[ids.HostID]map[int32][]int64{}
	for _, transfer := range d.order[:len(d.Plan.Saved)] {
		target, priority := transfer.state.Target.Host, transfer.state.Record.Spec.Priority
		if plannedBytes[target] == nil {
			plannedBytes[target] = map[int32][]int64{}
		}
		plannedBytes[target][priority] = append(plannedBytes[target][priority], d.Assignments[transfer.state.Key].Lease.Bytes)
	}
	// An aborted migration may have used up its standby copy.
	restartBytes, localBytes := map[ids.HostID]int64{}, int64(0)
	for _, transfer := range d.order {
		vm, byteCount := transfer.state, transfer.Bytes
		if d.Assignments[vm.Key].Lease.MaxRate > 0 {
			byteCount = max(byteCount, migration.EstimateBytes(vm.Profile, d.LinkRate))
		}
		restartBytes[vm.Target.Host] += max(byteCount, d.Assignments[vm.Key].Lease.Bytes)
		localBytes += byteCount
	}
	for _, vm := range d.VMs {
		assigned := d.Assignments[vm.Key]
		assigned.claim = linkClaim{Priority: drainPriority, TimeToStop: d.TimeToDeadline - StopMargin}
		if priority := vm.Record.Spec.Priority; d.TimeToDeadline != noDeadline {
			assigned.claim.Priority, assigned.claim.PlannedBytes = priority, plannedBytes[vm.Target.Host][priority]
			assigned.claim.OtherPriorities = maps.Clone(plannedBytes[vm.Target.Host])
			delete(assigned.claim.OtherPriorities, priority)
			assigned.claim.RestartBytes = restartBytes[vm.Target.Host]
			restartTime := max(safetyFactor*EstimateDuration(localBytes, d.rate), EstimateDuration(assigned.claim.RestartBytes, cmp.Or(vm.Target.Rate, d.rate)))
			assigned.claim.MaxDelay = max(assigned.claim.TimeToStop-restartTime, 0)
		}
		d.Assignments[vm.Key] = assigned
	}
}
