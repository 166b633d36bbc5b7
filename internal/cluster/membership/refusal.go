package membership

import (
	"context"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// refusalMethod records the admission of a caller that gives up because it is a duplicate.
var refusalMethod = transport.Method[transport.Admission, struct{}]{Name: "membership.refusal", Class: linksched.ClassControl}

func serveRefusals(t *transport.Transport) {
	refusalMethod.Handle(t, func(_ context.Context, _ ids.HostID, admission transport.Admission) (struct{}, error) {
		t.RecordAdmission(admission)
		return struct{}{}, nil
	})
}

// ReportDuplicate tells some other nodes that the local process ends because of refusal, an error of
// ClaimIdentity or FindDuplicate.
func (g *Gossip) ReportDuplicate(ctx context.Context, t *transport.Transport, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	targets, members := g.listClaimTargets(), g.ListMembers()
	for _, member := range members[:min(len(members), maxClaimTargetCount)] {
		targets = append(targets, member.Address.String())
	}
	admission := transport.Admission{Address: g.config.Local.Address.Addr(), Refusal: refusal.Error(), IsDuplicate: true}
	g.callTargets(ctx, targets, func(_ int, host ids.HostID) {
		_, _ = refusalMethod.Call(ctx, t, host, admission) // The process logs refusal in any case.
	})
}

// callTargets runs call concurrently for the other node at each of the addresses in targets, which gossip
// need not know.
func (g *Gossip) callTargets(ctx context.Context, targets []string, call func(index int, host ids.HostID)) {
	defer g.claimTargets.Clear()
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			host, address, err := g.config.Authority.IdentifyNode(ctx, g.config.Local.Address.Addr(), target)
			if err == nil && host != g.config.Local.ID {
				g.claimTargets.Store(host, address)
				call(index, host)
			}
		})
	}
	calls.Wait()
}
