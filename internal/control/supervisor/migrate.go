package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
)

// ErrCanceled is the reason of an operator's CancelMigration.
var ErrCanceled = errors.New("canceled by the operator")

// MigrationRequest asks for the migration of a movable instance.
type MigrationRequest struct {
	Key migration.Key
	// Target should hold a reservation for the VM.
	Target vmrecord.Owner
	// Deadline is when the source must be done, or zero.
	Deadline time.Time
	// Rank orders concurrent migrations on the link, lowest first.
	Rank int
	// Queued makes the target load the standby pages, and sends no others until DequeueMigration.
	Queued bool
	// OmitsRemoteBases is that of standby.DelegationOptions.
	OmitsRemoteBases bool
	// Strategy applies until SetStrategy.
	Strategy migration.Strategy
	// IsShortOfTime applies until SetShortOfTime.
	IsShortOfTime bool
	// FailureCount is how many migrations to Target have failed in a row. It lengthens the timeouts.
	FailureCount int

	// suspension is nil unless Target only stores the guest.
	suspension *saveSender
}

// MigrationResult describes a completed migration.
type MigrationResult struct {
	// Owner runs the VM under Epoch.
	Owner     vmrecord.Owner
	Epoch     ids.Epoch
	Duration  time.Duration
	Pause     time.Duration
	SentBytes int64
	Postcopy  bool
}

// Migrate moves an instance and returns when this host is no longer needed for it. An error of
// class ErrAborted means that the guest still runs here. If ctx ends before the cutover, the
// migration is aborted.
func (s *Supervisor) Migrate(ctx context.Context, request MigrationRequest) (MigrationResult, error) {
	i, err := s.getInstance(request.Key)
	if err != nil {
		return MigrationResult{}, err
	}
	outgoing, err := i.requestMigration(request)
	if err != nil {
		return MigrationResult{}, err
	}
	defer context.AfterFunc(ctx, func() { outgoing.cancelMigration(context.Cause(ctx)) })()
	<-outgoing.done
	if s.OnMigrationEnd != nil && request.suspension == nil {
		s.OnMigrationEnd(outgoing.result, outgoing.err)
	}
	return outgoing.result, outgoing.err
}

// WaitForMigration returns the error of the instance's migration to epoch when that ends, and nil if it is not in progress.
func (s *Supervisor) WaitForMigration(ctx context.Context, key migration.Key, epoch ids.Epoch) error {
	var outgoing *outgoingMigration
	if s.updateOutgoing(key, "migration", func(o *outgoingMigration) bool {
		outgoing = o
		return o.targetKey.Epoch == epoch
	}) != nil {
		return nil //nolint:nilerr // The migration has ended.
	}
	select {
	case <-outgoing.done:
		return outgoing.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (i *instance) requestMigration(request MigrationRequest) (*outgoingMigration, error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.isMovableLocked() {
		i.outgoing = i.newOutgoingMigrationLocked(request)
		i.dispatchEventLocked(lifecycle.Event{
			Kind: lifecycle.MigrationRequested, Epoch: i.outgoing.targetKey.Epoch, IsQueued: request.Queued, FailureCount: request.FailureCount,
		})
		// The instance's context may have ended since isMovableLocked.
		if outgoing := i.getOutgoingLocked(); outgoing != nil {
			return outgoing, nil
		}
	}
	return nil, fmt.Errorf("VM %s: %w", i.name, ErrBusy)
}

// getOutgoingLocked returns nil unless a migration is in progress.
func (i *instance) getOutgoingLocked() *outgoingMigration {
	if i.state.Outgoing.Step == "" {
		return nil
	}
	return i.outgoing
}

// updateOutgoing calls update with the instance's mutex held. It returns an error that names the
// expected kind of migration if there is none in progress, or if update returns false.
func (s *Supervisor) updateOutgoing(key migration.Key, expected string, update func(*outgoingMigration) bool) error {
	i, err := s.getInstance(key)
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if outgoing := i.getOutgoingLocked(); outgoing == nil || !update(outgoing) {
		return fmt.Errorf("VM %s has no %s: %w", i.name, expected, vmrecord.ErrConflict)
	}
	return nil
}

// CancelMigration aborts the instance's migration unless it has reached the cutover.
func (s *Supervisor) CancelMigration(key migration.Key, reason error) error {
	return s.updateOutgoing(key, "migration that is before its cutover", func(o *outgoingMigration) bool {
		if o.state.Guest != lifecycle.GuestRunning {
			return false
		}
		o.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.Canceled, Epoch: o.targetKey.Epoch, Err: reason})
		return true
	})
}

// RefreshRecord reads the record of an instance, which misses updates of its spec while it arrives.
func (s *Supervisor) RefreshRecord(key migration.Key) {
	if i, err := s.getInstance(key); err == nil {
		i.refreshRecord()
	}
}

// DequeueMigration lets a migration that was requested with Queued use the link.
func (s *Supervisor) DequeueMigration(key migration.Key, rank int) error {
	return s.updateOutgoing(key, "queued migration", func(o *outgoingMigration) bool {
		if !o.state.Outgoing.IsQueued {
			return false
		}
		o.options.Rank = rank
		o.applyOptionsLocked()
		o.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.Dequeued, Epoch: o.targetKey.Epoch})
		return true
	})
}

// updateOptions does nothing if the instance has no migration in progress.
func (s *Supervisor) updateOptions(key migration.Key, update func(*migration.SenderOptions)) {
	_ = s.updateOutgoing(key, "migration", func(o *outgoingMigration) bool {
		update(&o.options)
		o.applyOptionsLocked()
		return true
	})
}

// SetDeadline tells running migrations of a new deadline.
func (s *Supervisor) SetDeadline(deadline time.Time) {
	for _, i := range s.listInstances() {
		s.updateOptions(i.key, func(options *migration.SenderOptions) { options.Deadline = deadline })
	}
}

// SetRank replaces the MigrationRequest.Rank of the instance's migration, if it has one.
func (s *Supervisor) SetRank(key migration.Key, rank int) {
	s.updateOptions(key, func(options *migration.SenderOptions) { options.Rank = rank })
}

// SetAwaitingGrant tells the instance's migration, if it has one, whether its target gives its link to other sources first.
func (s *Supervisor) SetAwaitingGrant(key migration.Key, isAwaiting bool) {
	s.updateOptions(key, func(options *migration.SenderOptions) { options.IsAwaitingGrant = isAwaiting })
}

// SetBehindSchedule tells the instance's migration, if it has one, whether to take all the CPU time that it can get.
func (s *Supervisor) SetBehindSchedule(key migration.Key, isBehind bool) {
	s.updateOptions(key, func(options *migration.SenderOptions) { options.IsBehindSchedule = isBehind })
}

// SetDelegationUnreliable tells the instance's migration, if it has one, not to count on its standby holder.
func (s *Supervisor) SetDelegationUnreliable(key migration.Key, isUnreliable bool) {
	s.updateOptions(key, func(options *migration.SenderOptions) { options.IsDelegationUnreliable = isUnreliable })
}

// SetShortOfTime tells the instance's migration, if it has one, not to shorten its pause at the expense of link time.
func (s *Supervisor) SetShortOfTime(key migration.Key, isShort bool) {
	_ = s.updateOutgoing(key, "migration", func(o *outgoingMigration) bool {
		o.isShortOfTime = isShort
		return true
	})
}

// SetStrategy tells the instance's pre-copy, if it has one, what to do if it does not converge.
func (s *Supervisor) SetStrategy(key migration.Key, strategy migration.Strategy) {
	s.updateOptions(key, func(options *migration.SenderOptions) { options.Strategy = strategy })
}

// mustNotAbort reports whether the instance is sending the migration with epoch, or has given its guest to a target.
func (i *instance) mustNotAbort(epoch ids.Epoch) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.state.Outgoing.Epoch == epoch || i.hasMigrated
}
