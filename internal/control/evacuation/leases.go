package evacuation

import (
	"cmp"
	"context"
	"math"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

type leaseRequest struct {
	Lease linksched.Lease `cbor:"1,keyasint"`
	// MinRate, unless it is zero, makes the request conditional on a free link of at least that rate.
	MinRate int64 `cbor:"2,keyasint,omitempty"`
}

type leaseReply struct {
	Offer      linksched.Offer `cbor:"1,keyasint"`
	IsGranted  bool            `cbor:"2,keyasint,omitempty"`
	IsDegraded bool            `cbor:"3,keyasint,omitempty"`
}

var leaseMethod = transport.Method[leaseRequest, leaseReply]{Name: "evacuation.lease-link", Class: linksched.ClassControl}

func (e *Evacuator) handleLease(_ context.Context, _ ids.HostID, request leaseRequest) (reply leaseReply, _ error) {
	request.Lease.Class = linksched.ClassMigration
	reply.Offer, reply.IsGranted = e.Link.RequestLease(request.Lease, func(offer linksched.Offer) bool {
		isFree := offer.Delay < minSetupTime && float64(offer.FreeRate) >= sufficientFraction*float64(min(offer.UnsharedRate, request.Lease.MaxRate))
		return request.MinRate == 0 || isFree && offer.Rate >= request.MinRate
	})
	local, _ := e.Placer.Members.GetMember(e.Transport.GetHost())
	reply.IsDegraded = local.IsDegraded()
	return reply, nil
}

// requestLease is advisory: a failure does not stop a migration.
func (e *Evacuator) requestLease(target vmrecord.Owner, request leaseRequest, timeout time.Duration) (leaseReply, error) {
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	return leaseMethod.Call(ctx, e.Transport, target.Host, request)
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
		request := leaseRequest{Lease: assigned.Lease, MinRate: max(int64(assigned.MinRate), 1)}
		// An offer ignores the transfers of this host.
		if busyTargets[target.Host] > 0 {
			request.MinRate = math.MaxInt64
		}
		reply, err := e.requestLease(target, request, searchTime)
		reply.Offer.Delay += computeLinkTime(busyTargets[target.Host], float64(min(reply.Offer.Rate, assigned.Lease.MaxRate)))
		return reply, err
	}
	startTime := time.Now()
	bestReply, err := askTarget(best)
	if err != nil {
		return best
	}
	getDuration := func(offer linksched.Offer) time.Duration {
		return offer.Delay + computeLinkTime(assigned.Lease.Bytes, float64(min(offer.Rate, assigned.Lease.MaxRate)))
	}
	for excluded := e.reservations.listExcluded(record, true); time.Since(startTime) < searchTime && !bestReply.IsGranted; {
		candidate, err := e.Placer.ReserveAlternative(e.ctx, supervisor.GetDemand(record, true), vm.Target.Host, excluded...)
		if err != nil {
			break
		}
		excluded = append(excluded, candidate.Host)
		if reply, err := askTarget(candidate); err == nil && (reply.IsGranted || getDuration(reply.Offer) < getDuration(bestReply.Offer)) {
			best, candidate, bestReply = candidate, best, reply
		}
		e.Placer.CancelReservation(e.ctx, candidate.Host, record.ID)
	}
	return best
}

// holdLease renews the lease of m until ctx ends, and then gives it back. The renewals take the path and the
// processors that a page fault would, so their round trips predict its time.
func (e *Evacuator) holdLease(ctx context.Context, m *managedMigration, target vmrecord.Owner) {
	var lease linksched.Lease
	for renewTime := (time.Time{}); ctx.Err() == nil; _ = workqueue.Sleep(ctx, planInterval) {
		e.mu.Lock()
		assigned := m.assignment
		e.mu.Unlock()
		interval := minSetupTime
		if assigned.Rank == 0 {
			interval = linksched.LeaseLifetime - minSetupTime
		}
		if time.Since(renewTime) < interval && assigned.Lease.Sender == lease.Sender {
			continue
		}
		lease, renewTime = assigned.Lease, time.Now()
		reply, err := e.requestLease(target, leaseRequest{Lease: lease}, linksched.LeaseLifetime)
		if roundTrip := time.Since(renewTime); err == nil {
			e.mu.Lock()
			m.reply, m.roundTrip = reply, (3*cmp.Or(m.roundTrip, roundTrip)+roundTrip)/4
			e.mu.Unlock()
		}
	}
	lease.Bytes = 0
	_, _ = e.requestLease(target, leaseRequest{Lease: lease}, linksched.LeaseLifetime) // It also expires.
}
