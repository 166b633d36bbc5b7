package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
)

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
	// Strategy applies until SetStrategy.
	Strategy migration.Strategy
	// FailureCount is how many migrations to Target have failed in a row. It lengthens the timeouts.
	FailureCount int
}

// MigrationResult describes a completed migration.
type MigrationResult struct {
	Duration  time.Duration
	Pause     time.Duration
	SentBytes int64
	Postcopy  bool
}

type outgoingMigration struct {
	MigrationRequest
	// ctx ends the migration until the guest has been handed over.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// result and err are valid once done is closed.
	done   chan struct{}
	result MigrationResult
	err    error

	// dequeued receives the rank of a queued migration.
	dequeued chan int
	// cancelPreemption is nil until preemptForMigration. Only the instance's goroutine uses it.
	cancelPreemption context.CancelFunc

	// The instance's mutex guards the rest.
	isQueued bool
	epoch    ids.Epoch
	phase    Phase
	held     bool
	sender   memorySender
}

// Migrate moves an instance and returns when this host is no longer needed for it. An error of
// class ErrAborted means that the guest still runs here. If ctx ends before the cutover, the
// migration is aborted.
func (s *Supervisor) Migrate(ctx context.Context, request MigrationRequest) (result MigrationResult, err error) {
	i, err := s.getInstance(request.Key)
	if err != nil {
		return MigrationResult{}, err
	}
	outgoing := &outgoingMigration{MigrationRequest: request, phase: PhasePreparing, done: make(chan struct{})}
	outgoing.isQueued, outgoing.dequeued = request.Queued, make(chan int, 1)
	outgoing.ctx, outgoing.cancel = context.WithCancelCause(i.ctx)
	defer outgoing.cancel(nil)
	defer context.AfterFunc(ctx, func() { outgoing.cancel(context.Cause(ctx)) })()

	i.mu.Lock()
	movable := i.isMovableLocked()
	if movable {
		i.outgoing, outgoing.epoch = outgoing, i.record.LastEpoch+1
	}
	i.mu.Unlock()
	if !movable {
		return MigrationResult{}, fmt.Errorf("VM %s: %w", i.name, ErrBusy)
	}
	if s.OnMigrationEnd != nil {
		defer func() { s.OnMigrationEnd(result, err) }()
	}
	i.requests <- outgoing
	select {
	case <-outgoing.done:
		return outgoing.result, outgoing.err
	case <-i.ctx.Done():
		if cause := context.Cause(i.ctx); !errors.Is(cause, errDeparted) {
			return MigrationResult{}, fmt.Errorf("VM %s: %w", i.name, cause)
		}
		return outgoing.result, nil
	}
}

// CancelMigration aborts the instance's migration unless it has reached the cutover.
func (s *Supervisor) CancelMigration(key migration.Key, reason error) error {
	i, err := s.getInstance(key)
	if err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.outgoing == nil || i.outgoing.phase >= PhaseCutover {
		return fmt.Errorf("VM %s has no migration that is before its cutover: %w", i.name, vmrecord.ErrConflict)
	}
	i.outgoing.cancel(reason)
	return nil
}

// SetDeadline tells running migrations of a new deadline.
func (s *Supervisor) SetDeadline(deadline time.Time) {
	for _, i := range s.listInstances() {
		i.mu.Lock()
		if i.outgoing != nil && i.outgoing.sender != nil {
			i.outgoing.sender.SetDeadline(deadline)
		}
		i.mu.Unlock()
	}
}

// SetStrategy tells the instance's pre-copy, if it has one, what to do if it does not converge.
func (s *Supervisor) SetStrategy(key migration.Key, strategy migration.Strategy) {
	i, err := s.getInstance(key)
	if err != nil {
		return
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.outgoing == nil {
		return
	}
	if sender, ok := i.outgoing.sender.(*migration.Sender); ok {
		sender.SetStrategy(strategy)
	}
}

func (i *instance) isSendingTo(epoch ids.Epoch) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.outgoing != nil && i.outgoing.epoch == epoch
}
