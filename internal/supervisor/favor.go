package supervisor

import (
	"context"

	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/migration"
	"evac/internal/transport"
)

// The source calls favorSourceMethod on the target. The favor lasts as long as the call.
var favorSourceMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.favor-source", Class: linksched.ClassControl}

// favorMigration suspends the other bulk traffic of both hosts until endFavor, once per migration.
// It follows a slow round trip to the VM's group, which the pause would otherwise take several times.
func (i *instance) favorMigration(outgoing *outgoingMigration) {
	if outgoing.cancelFavor != nil {
		return
	}
	ctx, cancel := context.WithCancel(i.ctx)
	outgoing.cancelFavor = cancel
	i.favorPeer(ctx, outgoing.Target.Host)
	i.watchers.Go(func() {
		// After a failure the pause is only longer.
		_, _ = favorSourceMethod.Call(ctx, i.Transport, outgoing.Target.Host, migration.Key{VM: i.key.VM, Epoch: outgoing.epoch})
	})
}

func (outgoing *outgoingMigration) endFavor() {
	if outgoing.cancelFavor != nil {
		outgoing.cancelFavor()
	}
}

// handleFavorSource returns when the migration has ended.
func (s *Supervisor) handleFavorSource(ctx context.Context, source ids.HostID, key migration.Key) (struct{}, error) {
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
	s.favorPeer(ctx, source)
	return struct{}{}, i.waitForSignal(ctx, incoming.ended)
}

func (s *Supervisor) favorPeer(ctx context.Context, peer ids.HostID) {
	if scheduler := s.Transport.GetScheduler(); scheduler != nil {
		scheduler.FavorPeer(ctx, peer)
	}
}
