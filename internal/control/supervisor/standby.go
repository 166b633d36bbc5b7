package supervisor

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// startStandby follows startDelivery. load is nil for a guest that has booted.
func (i *instance) startStandby(load *standby.Load) {
	if i.isStreamed() {
		return
	}
	tracked := i.Standby.TrackGuest(standby.Guest{VM: i.key.VM, Name: i.name, Region: i.region, PublishHolder: i.publishHolder}, load)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.standbyCopy = tracked
}

func (i *instance) publishHolder(ctx context.Context, holder ids.HostID) error {
	if i.getRecord().StandbyHolder == holder {
		return nil
	}
	record, err := vmrecord.Type.Propose(ctx, i.Groups, i.key.VM, vmrecord.SetStandbyHolder(i.key.Epoch, holder))
	if err == nil {
		i.updateRecord(record)
	}
	return err
}

// DequeueMigration lets a migration that was requested with Queued use the link.
func (s *Supervisor) DequeueMigration(key migration.Key, rank int) error {
	i, err := s.getInstance(key)
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.outgoing == nil || !i.outgoing.isQueued {
		return fmt.Errorf("VM %s has no queued migration: %w", i.name, vmrecord.ErrConflict)
	}
	i.outgoing.isQueued = false
	i.outgoing.dequeued <- rank
	return nil
}

// waitUntilDequeued also returns when the migration is canceled.
func (outgoing *outgoingMigration) waitUntilDequeued() {
	if !outgoing.Queued {
		return
	}
	select {
	case rank := <-outgoing.dequeued:
		outgoing.sender.SetRank(rank)
	case <-outgoing.ctx.Done():
	}
}
