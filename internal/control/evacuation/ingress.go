package evacuation

import (
	"context"
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// claimLifetime is how long a claim lasts without an incoming migration of its VM.
	claimLifetime = 500 * time.Millisecond
	// claimTimeout bounds one claim. Claims are advisory, so a failure does not stop a migration.
	claimTimeout = 100 * time.Millisecond
	// If the reserved target is too slow, up to maxAlternativeCount other hosts are tried. No attempt
	// starts after maxSearchDuration, so that a previous transfer usually still fills the link.
	maxAlternativeCount = 8
	maxSearchDuration   = overlapTime * 2 / 3
	// sufficientRateFraction is the part of a link's rate that counts as all of it.
	sufficientRateFraction = 0.8
)

// claimRequest asks for a share of the target's link. Rates are bytes per second.
type claimRequest struct {
	VM         ids.VMID
	SourceRate int64
	// MinRate is the rate below which the transfer would end after the source's other transfers.
	MinRate int64
	// IsForced records the claim even if the link is busy or too slow.
	IsForced bool
}

type claimReply struct {
	IsGranted bool
	// ExpectedRate is the rate that the transfer would get.
	ExpectedRate int64
}

var claimMethod = transport.Method[claimRequest, claimReply]{Name: "evacuation.claim-ingress", Class: linksched.ClassControl}

type ingressClaim struct {
	source ids.HostID
	rate   int64
	expiry time.Time
}

// ingressClaims records the transfers that share this host's link, including those that are about
// to start. Reservations cannot show that: they are made long before their transfers.
type ingressClaims struct {
	mu     sync.Mutex
	claims map[ids.VMID]ingressClaim
}

// addClaim ignores the source's own claims, because a source orders its transfers itself.
func (c *ingressClaims) addClaim(source ids.HostID, request claimRequest, linkRate int64, arriving map[ids.VMID]bool) claimReply {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.claims, func(vm ids.VMID, claim ingressClaim) bool { return !arriving[vm] && time.Now().After(claim.expiry) })
	sourceRates := map[ids.HostID]int64{}
	for _, claim := range c.claims {
		if claim.source != source {
			sourceRates[claim.source] = claim.rate
		}
	}
	freeRate := linkRate
	for _, rate := range sourceRates {
		freeRate -= rate
	}
	reply := claimReply{ExpectedRate: min(request.SourceRate, max(freeRate, linkRate/int64(len(sourceRates)+1)))}
	isIdle := float64(max(freeRate, 0)) >= sufficientRateFraction*float64(min(request.SourceRate, linkRate))
	if reply.IsGranted = request.IsForced || isIdle && reply.ExpectedRate >= request.MinRate; reply.IsGranted {
		if c.claims == nil {
			c.claims = map[ids.VMID]ingressClaim{}
		}
		c.claims[request.VM] = ingressClaim{source: source, rate: request.SourceRate, expiry: time.Now().Add(claimLifetime)}
	}
	return reply
}

func (e *Evacuator) handleClaim(_ context.Context, source ids.HostID, request claimRequest) (claimReply, error) {
	arriving := map[ids.VMID]bool{}
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Incoming != nil {
			arriving[instance.Key.VM] = true
		}
	}
	urgentCopyRate := e.Link.GetAvailableRate(linksched.Ingress, linksched.ClassUrgentRepair) - e.Link.GetAvailableRate(linksched.Ingress, linksched.ClassMigration)
	return e.ingress.addClaim(source, request, e.Link.GetAverageRate()-urgentCopyRate, arriving), nil
}

func (e *Evacuator) sendClaim(target vmrecord.Owner, request claimRequest) (claimReply, error) {
	ctx, cancel := context.WithTimeout(e.ctx, claimTimeout)
	defer cancel()
	return claimMethod.Call(ctx, e.Transport, target.Host, request)
}

// claimTarget returns reserved, or a host that can receive the instance faster. The host that it
// returns holds the VM's only reservation.
func (e *Evacuator) claimTarget(instance supervisor.InstanceStatus, reserved vmrecord.Owner, plan Plan) vmrecord.Owner {
	record, linkRate := instance.Record, e.Link.GetAverageRate()
	shareOfPlan := float64(estimateTransferBytes(instance, linkRate)) / float64(max(plan.Bytes, 1))
	request := claimRequest{
		VM: record.ID, SourceRate: linkRate, MinRate: int64(min(shareOfPlan, sufficientRateFraction) * float64(linkRate)),
		// Placement has a reason for these targets that outweighs the rate.
		IsForced: record.Spec.AntiAffinityGroup != "" || instance.Standby.Holder == reserved.Host,
	}
	start := time.Now()
	bestReply, err := e.sendClaim(reserved, request)
	if err != nil {
		return reserved
	}
	best, excluded := reserved, e.reservations.listExcluded(record, true)
	for attempt := 0; attempt < maxAlternativeCount && time.Since(start) < maxSearchDuration && !bestReply.IsGranted; attempt++ {
		candidate, err := e.Placer.ReserveAlternative(e.ctx, supervisor.GetDemand(record, true), reserved.Host, excluded...)
		if err != nil {
			break
		}
		excluded = append(excluded, candidate.Host)
		if reply, err := e.sendClaim(candidate, request); err == nil && (reply.IsGranted || reply.ExpectedRate > bestReply.ExpectedRate) {
			best, candidate, bestReply = candidate, best, reply
		}
		e.Placer.CancelReservation(e.ctx, candidate.Host, record.ID)
	}
	if !bestReply.IsGranted {
		request.IsForced = true
		_, _ = e.sendClaim(best, request) // Without the claim, another source may share the target.
	}
	return best
}
