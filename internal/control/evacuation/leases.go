package evacuation

import (
	"context"
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/evacuation/completion"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

type leaseRequest struct {
	Lease linksched.Lease `cbor:"1,keyasint"`
	// MinRate, unless it is zero, makes the request conditional on a free link of at least that rate.
	MinRate int64 `cbor:"2,keyasint,omitempty"`
	// TimeToGoal, unless it is zero, makes the request conditional on canAdmitLoad.
	TimeToGoal time.Duration `cbor:"3,keyasint,omitempty"`
	Claim      linkClaim     `cbor:"4,keyasint,omitzero"`
	// CallTime is the duration of the previous renewal, which the target's credit must cover.
	CallTime time.Duration `cbor:"5,keyasint,omitempty"`
}

// isConditional reports whether the request is that of a migration that has not started.
func (r leaseRequest) isConditional() bool { return r.MinRate != 0 || r.TimeToGoal != 0 }

// isAcceptable takes precedesLoads from linkClaims.previewClaim.
func (r leaseRequest) isAcceptable(offer linksched.Offer, precedesLoads bool) bool {
	isFree := offer.Delay < minSetupTime && float64(offer.FreeRate) >= sufficientFraction*float64(min(offer.UnsharedRate, r.Lease.MaxRate))
	return (r.MinRate == 0 || isFree && offer.Rate >= r.MinRate) && (r.TimeToGoal == 0 || precedesLoads || r.canAdmitLoad(offer))
}

// canAdmitLoad reports whether another load may share the link. Loads share it evenly and so end together, and
// all would miss a deadline that is too short for their sum. The count keeps each above its stall timeout's rate.
func (r leaseRequest) canAdmitLoad(offer linksched.Offer) bool {
	rate := float64(offer.UnsharedRate)
	if rate == 0 || computeLinkTime(offer.LoadBytes, rate) < minSetupTime {
		return true
	}
	return offer.LoadCount < maxTransferCount && completion.PredictDuration(newOfferUse(offer, offer.LoadBytes+r.Lease.Bytes, offer.UnsharedRate)) <= r.TimeToGoal
}

func newOfferUse(offer linksched.Offer, wireBytes, rate int64) completion.Use {
	return completion.Use{Amount: float64(wireBytes), Rate: float64(max(rate, 1)), Delay: offer.Delay}
}

// estimateLeaseDuration returns when lease would end after the ownBytes that this host still sends to the target.
// Other senders slow it only until their own leases end.
func estimateLeaseDuration(lease linksched.Lease, offer linksched.Offer, ownBytes int64) time.Duration {
	wireBytes := lease.Bytes + ownBytes
	sender := newOfferUse(offer, wireBytes, lease.MaxRate)
	return min(
		completion.PredictDuration(sender, newOfferUse(offer, wireBytes, offer.Rate)),
		completion.PredictDuration(sender, newOfferUse(offer, wireBytes+offer.SharedBytes, offer.UnsharedRate)),
	)
}

type leaseReply struct {
	Offer      linksched.Offer `cbor:"1,keyasint"`
	IsGranted  bool            `cbor:"2,keyasint,omitempty"`
	IsDegraded bool            `cbor:"3,keyasint,omitempty"`
	// WaitTime and IsLate are those of the linkGrant of a request with a Claim.
	WaitTime time.Duration `cbor:"5,keyasint,omitempty"`
	IsLate   bool          `cbor:"6,keyasint,omitempty"`
	// IsPaused is set while a transfer of another source takes the link.
	IsPaused bool `cbor:"7,keyasint,omitempty"`
	// CompetingBytes is the result of linkClaims.sumCompetingBytes.
	CompetingBytes int64 `cbor:"8,keyasint,omitempty"`
}

var leaseMethod = transport.Method[leaseRequest, leaseReply]{Name: "evacuation.lease-link", Class: linksched.ClassControl}

func (e *Evacuator) handleLease(_ context.Context, source ids.HostID, request leaseRequest) (reply leaseReply, _ error) {
	request.Lease.Class = linksched.ClassMigration
	e.Link.RecordCallTime(source, request.CallTime)
	claim := receivedClaim{linkClaim: request.Claim, lease: request.Lease, source: source, requestTime: time.Now()}
	var grant linkGrant
	var precedesLoads bool
	switch {
	case request.Claim.TimeToStop <= 0:
	case request.isConditional():
		grant, precedesLoads = e.claims.previewClaim(claim, e.Link)
	default:
		grant, reply.IsPaused = e.claims.storeClaim(claim, e.Link)
		reply.CompetingBytes = e.claims.sumCompetingBytes(claim)
	}
	reply.WaitTime, reply.IsLate = grant.waitTime, grant.isLate
	reply.Offer, reply.IsGranted = e.Link.RequestLease(request.Lease, func(offer linksched.Offer) bool { return request.isAcceptable(offer, precedesLoads) })
	reply.IsDegraded = e.getHostState(e.Transport.GetHost()).IsDegraded()
	return reply, nil
}

// requestLease is advisory: a failure does not stop a migration.
func (e *Evacuator) requestLease(target ids.HostID, request leaseRequest, timeout time.Duration) (leaseReply, error) {
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	return leaseMethod.Call(ctx, e.Transport, target, request)
}

// selectTarget returns the reserved target of vm, or a host that can receive it sooner. The host that it
// returns holds the VM's only reservation. Reservations cannot show which links are free, because they are
// made long before their transfers. The search is short enough that the previous transfer still fills the link.
func (e *Evacuator) selectTarget(vm *VM, assigned Assignment, busyTargets map[ids.HostID]int64) vmrecord.Owner {
	record, best := vm.Record, vm.Target.Owner
	// Placement has a reason for these targets that outweighs the rate.
	if record.Spec.AntiAffinityGroup != "" || vm.Standby.IsHolder(best.Host) {
		return best
	}
	searchTime := minSetupTime / 2
	if assigned.Lease.IsLoad {
		searchTime = safetyFactor * minSetupTime // A load takes the target's link for seconds, and the local link does not wait.
	}
	askTarget := func(target vmrecord.Owner) (leaseReply, error) {
		request := leaseRequest{Lease: assigned.Lease, MinRate: max(int64(assigned.MinRate), 1), Claim: assigned.claim}
		if target.Host != vm.Target.Host {
			request.Claim.Plan = nil
		}
		// An offer ignores the transfers of this host.
		if busyTargets[target.Host] > 0 {
			request.MinRate = math.MaxInt64
		}
		reply, err := e.requestLease(target.Host, request, searchTime)
		e.Logger.Debug("link offered", "vm", record.Spec.Name, "target", target.Name, "min_rate", request.MinRate, "offer", reply.Offer, "granted", reply.IsGranted)
		return reply, err
	}
	startTime := time.Now()
	bestReply, err := askTarget(best)
	if err != nil {
		return best
	}
	getDuration := func(target vmrecord.Owner, reply leaseReply) time.Duration {
		if reply.IsLate && reply.WaitTime > 0 {
			return noDeadline
		}
		return estimateLeaseDuration(assigned.Lease, reply.Offer, busyTargets[target.Host])
	}
	for excluded := e.reservations.listExcluded(record, true); time.Since(startTime) < searchTime && !bestReply.IsGranted; {
		candidate, err := e.Placer.ReserveAlternative(e.ctx, e.getAlternativeDemand(record, vm.Target.Host), vm.Target.Host, excluded...)
		if err != nil {
			break
		}
		excluded = append(excluded, candidate.Host)
		if reply, err := askTarget(candidate); err == nil && (reply.IsGranted || getDuration(candidate, reply) < getDuration(best, bestReply)) {
			best, candidate, bestReply = candidate, best, reply
		}
		e.Placer.CancelReservation(e.ctx, candidate.Host, record.ID)
	}
	return best
}

// admitMigration reports whether target takes another load. If not, vm keeps its reservation and waits again, as do
// the other loads for target, until the link is about to be free or a lease may have ended early.
func (e *Evacuator) admitMigration(vm *VM, assigned Assignment, target vmrecord.Owner) bool {
	if !assigned.Lease.HasLoad || vm.Standby.IsHolder(target.Host) {
		return true
	}
	reply, err := e.requestLease(target.Host, leaseRequest{Lease: assigned.Lease, Claim: assigned.claim, TimeToGoal: assigned.TimeToGoal}, linksched.LeaseLifetime)
	if err != nil || reply.IsGranted {
		return true
	}
	waitTime := computeLinkTime(reply.Offer.LoadBytes, float64(reply.Offer.UnsharedRate)) - minSetupTime
	e.mu.Lock()
	e.loadRetryTimes[target.Host] = time.Now().Add(min(waitTime, linksched.LeaseLifetime))
	e.mu.Unlock()
	e.reservations.returnReservation(vm.Record, target)
	return false
}

// holdLease renews the lease of m until ctx ends, and then gives it back. The renewals take the path and the
// processors that a page fault would, so their round trips predict its time.
func (e *Evacuator) holdLease(ctx context.Context, m *managedMigration, target ids.HostID, setPaused func(bool)) {
	var request leaseRequest
	for renewTime := (time.Time{}); ctx.Err() == nil; _ = workqueue.Sleep(ctx, planInterval) {
		e.mu.Lock()
		assigned := m.assignment
		e.mu.Unlock()
		interval := minSetupTime
		if assigned.Lease.MaxRate == 0 {
			interval = linksched.LeaseLifetime - minSetupTime
		}
		if time.Since(renewTime) < interval && assigned.Lease.Sender == request.Lease.Sender {
			continue
		}
		request, renewTime = leaseRequest{Lease: assigned.Lease, Claim: assigned.claim, CallTime: request.CallTime}, time.Now()
		reply, err := e.requestLease(target, request, linksched.LeaseLifetime)
		if ctx.Err() == nil {
			setPaused(reply.IsPaused)
		}
		if roundTrip := time.Since(renewTime); err == nil {
			request.CallTime = roundTrip
			e.Link.RecordCallTime(target, roundTrip)
			e.mu.Lock()
			m.addReply(reply, roundTrip)
			e.mu.Unlock()
		}
	}
	request.Lease.Bytes = 0
	_, _ = e.requestLease(target, request, linksched.LeaseLifetime) // It also expires.
}

// YieldLinkToDeadlines makes the migration of key to target, which no deadline needs, yield that host's link as
// a drain does. The caller must call stop when the migration has ended.
func (e *Evacuator) YieldLinkToDeadlines(key migration.Key, target vmrecord.Owner) (stop func()) {
	ctx, stop := context.WithCancel(e.ctx)
	e.startTask(func() {
		var request leaseRequest
		// A move that ends within minSetupTime endangers nothing. A deadline adopts the migration, and its lease.
		for workqueue.Sleep(ctx, minSetupTime) == nil {
			status, err := e.Supervisor.GetInstanceStatus(key)
			if err != nil || status.Outgoing == nil || e.hasDeadline() {
				continue
			}
			snapshot := e.takeSnapshot([]supervisor.InstanceStatus{status}, noDeadline)
			assigned := Decide(snapshot).Assignments[key]
			request = leaseRequest{Lease: assigned.Lease, Claim: assigned.claim}
			request.Lease.RequiredRate = 0
			if reply, _ := e.requestLease(target.Host, request, linksched.LeaseLifetime); ctx.Err() == nil && !e.hasDeadline() {
				e.Supervisor.SetAwaitingGrant(key, reply.IsPaused) // A failed request leaves no reason to wait.
			}
		}
		if request.Lease.Bytes > 0 {
			request.Lease.Bytes = 0
			_, _ = e.requestLease(target.Host, request, linksched.LeaseLifetime) // It also expires.
		}
	})
	return stop
}
