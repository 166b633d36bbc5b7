package supervisor

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The confirmation takes the commit out of the pause; test/models/handoff.pml checks it. The target reports that it has loaded the
// guest, and the source, whose permits are revoked by then, confirms that it will never resume it. The target then runs the guest
// under the epoch that BeginMigration has allocated, and attaches the disk after the commit.
//
// A source that has confirmed proposes neither an abort nor a release. If its epoch ends before the commit, that is therefore by an
// eviction, whose next owner has a higher epoch than the target and waits out the route leases.

type loadReport struct {
	IsPostcopy bool `cbor:"1,keyasint,omitempty"`
}

// The source calls both on the target. If either call fails, the target commits before it resumes.
var (
	awaitLoadMethod = transport.Method[migration.Key, loadReport]{Name: "supervisor.await-load", Class: linksched.ClassControl}
	confirmMethod   = transport.Method[migration.Key, struct{}]{Name: "supervisor.confirm-handoff", Class: linksched.ClassControl}
)

// pendingCommit is a migration that a later agent must commit instead of aborting it. The zero value is none.
type pendingCommit struct {
	epoch      ids.Epoch
	isPostcopy bool
	// delay is how long the source's permits may last.
	delay time.Duration
}

// canStorePendingCommitLocked is false for a guest that was started before cluster version 4.
func (i *instance) canStorePendingCommitLocked() bool {
	return i.kept == nil || i.getTrailingWordLocked(wordCommitDelay) != nil
}

// storePendingCommitLocked stores the epoch last, because the agent can be killed between two words.
func (i *instance) storePendingCommitLocked(commit pendingCommit) {
	if i.kept == nil {
		return
	}
	var isPostcopy uint64
	if commit.isPostcopy {
		isPostcopy = 1
	}
	atomic.StoreUint64(i.getTrailingWordLocked(wordCommitIsPostcopy), isPostcopy)
	atomic.StoreUint64(i.getTrailingWordLocked(wordCommitDelay), uint64(commit.delay))
	atomic.StoreUint64(i.getTrailingWordLocked(wordCommitEpoch), uint64(commit.epoch))
}

func (i *instance) loadPendingCommitLocked() pendingCommit {
	if !i.canStorePendingCommitLocked() {
		return pendingCommit{}
	}
	return pendingCommit{
		epoch:      ids.Epoch(*i.getTrailingWordLocked(wordCommitEpoch)),
		isPostcopy: *i.getTrailingWordLocked(wordCommitIsPostcopy) != 0,
		delay:      time.Duration(*i.getTrailingWordLocked(wordCommitDelay)),
	}
}

// reportLoad returns nil when no gateway passes packets of the source any more.
func (i *instance) reportLoad(*lifecycle.Event) error {
	incoming := i.incoming
	incoming.report.IsPostcopy = incoming.handoff.Postcopy
	i.mu.Lock()
	i.storePendingCommitLocked(pendingCommit{epoch: i.key.Epoch, isPostcopy: incoming.handoff.Postcopy, delay: incoming.trailer.PermitLifetime})
	i.mu.Unlock()
	close(incoming.loaded)
	select {
	case <-incoming.confirmed:
	case <-time.After(incoming.trailer.PermitLifetime):
	case <-i.ctx.Done():
		return context.Cause(i.ctx)
	}
	return nil
}

func (s *Supervisor) handleAwaitLoad(ctx context.Context, _ ids.HostID, key migration.Key) (loadReport, error) {
	i, err := s.getTargetInstance(key)
	if err == nil {
		err = i.waitForSignal(ctx, i.incoming.loaded)
	}
	if err != nil {
		return loadReport{}, err
	}
	return i.incoming.report, nil
}

func (s *Supervisor) handleConfirm(_ context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	i, err := s.getTargetInstance(key)
	if err == nil {
		i.dispatchEvent(lifecycle.Event{Kind: lifecycle.HandoffConfirmed})
	}
	return struct{}{}, err
}

func (o *outgoingMigration) awaitLoad() {
	report, err := awaitLoadMethod.Call(o.handoffCtx, o.Transport, o.request.Target.Host, o.targetKey)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && o.canStorePendingCommitLocked() {
		o.report = report
		o.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.LoadReported, Epoch: o.targetKey.Epoch})
	}
}

func (o *outgoingMigration) confirmHandoffLocked() {
	o.storePendingCommitLocked(pendingCommit{epoch: o.targetKey.Epoch, isPostcopy: o.report.IsPostcopy})
	o.operations.Go(func() { _, _ = confirmMethod.Call(o.handoffCtx, o.Transport, o.request.Target.Host, o.targetKey) })
}

// forceCommit returns when the VM group has decided, however long that takes.
func (o *outgoingMigration) forceCommit(*lifecycle.Event) error {
	o.mu.Lock()
	command := vmrecord.CommitMigration(o.targetKey.Epoch, o.request.Target, o.report.IsPostcopy)
	o.mu.Unlock()
	record, err := o.proposeUntilDecided(o.ctx, o.key.VM, command)
	if err != nil && !o.hasCommittedBefore(record, err) {
		return fmt.Errorf("commit the confirmed handoff: %w", err)
	}
	return nil
}
