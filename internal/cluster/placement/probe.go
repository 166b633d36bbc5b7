package placement

import (
	"context"
	"slices"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
)

// ProbeMemory returns the refusal of ReserveMemory if no host has room for demand. It reserves nothing.
func (p *Placer) ProbeMemory(ctx context.Context, demand Demand) error {
	search := memorySearch{placer: p, demand: demand}
	canHost := func(candidate Candidate) bool { return candidate.Load.Memory.checkDemand(demand) == nil }
	// The local host answers without a connection, and usually has room.
	if local, _ := p.Members.GetMember(p.Transport.GetHost()); hoststate.FromGossip(local).CanHostVM() {
		if slices.ContainsFunc(p.FetchLoads(ctx, []membership.Member{local}, canHost), canHost) {
			return nil
		}
	}
	for _, sample := range splitSamples(p.listShuffledHosts(demand.VM, nil)) {
		if search.asked = append(search.asked, p.FetchLoads(ctx, sample, canHost)...); slices.ContainsFunc(search.asked, canHost) {
			return nil
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return search.explainRefusal()
}
