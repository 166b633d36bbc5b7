package supervisor

import (
	"context"

	"evac/internal/base/ids"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The source calls preemptMethod on the target. The preemption ends with the call at the latest.
var preemptMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.preempt-for-source", Class: linksched.ClassControl}

// preemptForMigration suspends the other bulk traffic of both hosts until endPreemption, once per migration.
// It follows a slow round trip to the VM's group, which the pause would otherwise take several times.
func (i *instance) preemptForMigration(outgoing *outgoingMigration) {
	if outgoing.cancelPreemption != nil {
		return
	}
	ctx, cancel := context.WithCancel(i.ctx)
	outgoing.cancelPreemption = cancel
	i.preemptForPeer(ctx, outgoing.Target.Host)
	i.watchers.Go(func() {
		// After a failure the pause is only longer.
		_, _ = preemptMethod.Call(ctx, i.Transport, outgoing.Target.Host, migration.Key{VM: i.key.VM, Epoch: outgoing.epoch})
	})
}

func (outgoing *outgoingMigration) endPreemption() {
	if outgoing.cancelPreemption != nil {
		outgoing.cancelPreemption()
	}
}

// handlePreempt returns when the migration has ended.
func (s *Supervisor) handlePreempt(ctx context.Context, source ids.HostID, key migration.Key) (struct{}, error) {
	i, err := s.getInstance(key)
	if err != nil {
		return struct{}{}, err
	}
	incoming := i.getIncoming()
	if incoming == nil {
		return struct{}{}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.preemptForPeer(ctx, source)
	return struct{}{}, i.waitForSignal(ctx, incoming.ended)
}

func (s *Supervisor) preemptForPeer(ctx context.Context, peer ids.HostID) {
	if scheduler := s.Transport.GetScheduler(); scheduler != nil {
		scheduler.PreemptForPeer(ctx, peer)
	}
}
