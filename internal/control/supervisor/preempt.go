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

// preemptLinks suspends the other bulk traffic of both hosts until endPreemption. It replaces an
// earlier preemption, and does not block.
func (o *outgoingMigration) preemptLinks() {
	defer o.endPreemption()
	var ctx context.Context
	ctx, o.endPreemption = context.WithCancel(o.migrationCtx)
	o.preemptForPeer(ctx, o.request.Target.Host)
	o.operations.Go(func() {
		// After a failure the pause is only longer.
		_, _ = preemptMethod.Call(ctx, o.Transport, o.request.Target.Host, o.targetKey)
	})
}

// handlePreempt returns when the migration has ended.
func (s *Supervisor) handlePreempt(ctx context.Context, source ids.HostID, key migration.Key) (struct{}, error) {
	i, err := s.getInstance(key)
	if err != nil {
		return struct{}{}, err
	}
	if i.incoming == nil {
		return struct{}{}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.preemptForPeer(ctx, source)
	return struct{}{}, i.waitForSignal(ctx, i.incoming.ctx.Done())
}

func (s *Supervisor) preemptForPeer(ctx context.Context, peer ids.HostID) {
	if scheduler := s.Transport.GetScheduler(); scheduler != nil {
		scheduler.PreemptForPeer(ctx, peer)
	}
}
