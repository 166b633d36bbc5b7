package placement

import (
	"cmp"
	"context"
	"slices"

	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// PreemptionRequest asks a host for the memory of its incoming evacuations that have a lower priority than Demand and,
// with Demand.SuspendsVMs, for that of its running VMs.
type PreemptionRequest struct {
	Demand   Demand `cbor:"1,keyasint"`
	IsDryRun bool   `cbor:"2,keyasint,omitempty"`
}

// PreemptionMethod returns the highest priority that has to yield. It succeeds if the host will have room for
// the demand once the migrations that it cancels have ended.
var PreemptionMethod = transport.Method[PreemptionRequest, int32]{Name: "placement.preempt-migrations", Class: linksched.ClassControl}

// requestPreemption reports whether a host is freeing memory. It asks the hosts on which the lowest
// priority yields, in the order that requestRoom has left.
func (s *memorySearch) requestPreemption(ctx context.Context) bool {
	var hosts []membership.Member
	for _, host := range s.asked {
		load := host.Load.Memory
		mayYield := host.Load.IncomingMigrationCount > 0 || s.demand.SuspendsVMs && (load.isAwaiting(s.demand.VM) || load.hasLowerPriority(s.demand.Priority))
		if mayYield && load.ClosedReason == "" && !load.isAwaitingOther(s.demand) && host.Load.CanRun(s.demand) {
			hosts = append(hosts, host.Member)
		}
	}
	type offer struct {
		hostIndex int
		priority  int32
	}
	offers := fetchAnswers(ctx, s.placer.Transport, hosts, func(ctx context.Context, host membership.Member) (offer, error) {
		priority, err := PreemptionMethod.Call(ctx, s.placer.Transport, host.ID, PreemptionRequest{Demand: s.demand, IsDryRun: true})
		return offer{slices.IndexFunc(hosts, func(other membership.Member) bool { return other.ID == host.ID }), priority}, err
	}, func(offer) bool { return true })
	slices.SortFunc(offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.hostIndex, b.hostIndex))
	})
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return slices.ContainsFunc(offers, func(selected offer) bool {
		if selected.priority != offers[0].priority {
			return false
		}
		_, err := PreemptionMethod.Call(ctx, s.placer.Transport, hosts[selected.hostIndex].ID, PreemptionRequest{Demand: s.demand})
		if err == nil {
			s.placer.replaceHold(ctx, s.demand.VM, hosts[selected.hostIndex].ID, true)
		}
		return err == nil
	})
}
