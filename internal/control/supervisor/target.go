package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

type prepareRequest struct {
	// Record has the migration.
	Record vmrecord.Record
	Voters []ids.HostID
}

type abandonRequest struct {
	Key     migration.Key
	Cause   vmrecord.Cause
	Message string
}

// The source calls the first four on the target; the target calls the last on the source.
var (
	prepareMethod     = transport.Method[prepareRequest, struct{}]{Name: "supervisor.prepare", Class: linksched.ClassControl}
	awaitCommitMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.await-commit", Class: linksched.ClassControl}
	findLeaderMethod  = transport.Method[ids.VMID, struct{}]{Name: "supervisor.find-leader", Class: linksched.ClassControl}
	abandonMethod     = transport.Method[abandonRequest, struct{}]{Name: "supervisor.abandon", Class: linksched.ClassControl}
	probeSourceMethod = transport.Method[migration.Key, struct{}]{Name: "supervisor.probe-source", Class: linksched.ClassControl}
)

type incomingMigration struct {
	source vmrecord.Owner
	// sourceCtx ends, with a *stopReason, when no more pages will come from the source.
	sourceCtx  context.Context
	loseSource context.CancelCauseFunc
	prepared   chan struct{}
	// inPostcopy is closed when the guest runs with missing pages. ended is closed when it has all
	// of them, or after the instance has been stopped.
	inPostcopy, ended chan struct{}

	// The instance's mutex guards the rest.
	phase    Phase
	receiver memoryReceiver
}

func (s *Supervisor) handlePrepare(ctx context.Context, _ ids.HostID, request prepareRequest) (struct{}, error) {
	record := request.Record
	if record.Migration == nil || record.Migration.Target != s.Local {
		return struct{}{}, fmt.Errorf("host %s is not the target: %w", s.Local.Name, ErrOtherIncarnation)
	}
	s.Groups.AddHints(record.ID.GetGroup(ids.KindVM), request.Voters)
	incoming := &incomingMigration{source: record.Owner, phase: PhasePreparing, prepared: make(chan struct{})}
	incoming.inPostcopy, incoming.ended = make(chan struct{}), make(chan struct{})
	incoming.sourceCtx, incoming.loseSource = context.WithCancelCause(context.Background())
	i, err := s.addInstance(record, record.Migration.Epoch, incoming)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, i.waitForSignal(ctx, incoming.prepared)
}

func (s *Supervisor) handleAwaitCommit(ctx context.Context, _ ids.HostID, key migration.Key) (struct{}, error) {
	i, err := s.getInstance(key)
	if err != nil {
		return struct{}{}, err
	}
	if i.committed == nil {
		return struct{}{}, fmt.Errorf("epoch %d does not belong to a migration: %w", key.Epoch, ErrNoInstance)
	}
	return struct{}{}, i.waitForSignal(ctx, i.committed)
}

// handleFindLeader returns when this host has reached a leader of the VM's group that has a quorum.
func (s *Supervisor) handleFindLeader(ctx context.Context, _ ids.HostID, vm ids.VMID) (struct{}, error) {
	_, err := s.Groups.GetGroupInfo(ctx, vm.GetGroup(ids.KindVM))
	return struct{}{}, err
}

func (s *Supervisor) handleAbandon(_ context.Context, _ ids.HostID, request abandonRequest) (struct{}, error) {
	s.Ledger.Cancel(request.Key.VM)
	if i, err := s.getInstance(request.Key); err == nil {
		if incoming := i.getIncoming(); incoming != nil {
			incoming.loseSource(&stopReason{cause: request.Cause, message: request.Message})
		}
	}
	return struct{}{}, nil
}

func (i *instance) getIncoming() *incomingMigration {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.incoming
}

func (i *instance) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-i.ctx.Done():
		return fmt.Errorf("%w on host %s: %v", ErrNoInstance, i.Local.Name, context.Cause(i.ctx).Error())
	}
}

func (i *instance) setIncomingPhase(incoming *incomingMigration, phase Phase) {
	i.mu.Lock()
	defer i.mu.Unlock()
	incoming.phase = phase
}

// receiveGuest returns nil when the guest runs here. A post-copy continues in the background, so
// that the VM can begin to move onward.
func (i *instance) receiveGuest(incoming *incomingMigration) error {
	i.watchers.Go(func() {
		defer close(incoming.ended)
		if err := i.runIncoming(incoming); err != nil {
			i.stop(err)
		}
		i.OnChange()
	})
	select {
	case <-incoming.inPostcopy:
	case <-incoming.ended:
	}
	return context.Cause(i.ctx)
}

// runIncoming returns nil when the guest runs here with all of its pages.
func (i *instance) runIncoming(incoming *incomingMigration) error {
	ctx, cancel := context.WithCancelCause(i.ctx)
	defer cancel(nil)
	defer context.AfterFunc(incoming.sourceCtx, func() { cancel(context.Cause(incoming.sourceCtx)) })()
	i.watchers.Go(func() { i.monitorSource(ctx, incoming) })
	if err := i.createGuest(); err != nil {
		return err
	}
	receiver, load, closeReceiver := i.openReceiver()
	defer closeReceiver()
	i.mu.Lock()
	incoming.phase, incoming.receiver = PhasePrecopy, receiver
	i.mu.Unlock()
	close(incoming.prepared)

	i.watchers.Go(func() {
		// The read opens the connection to the group's leader before the pause needs it.
		if receiver.WaitUntilPrecopyEnding(ctx) == nil {
			i.refreshRecord()
		}
	})
	handoff, err := receiver.WaitUntilResumable(ctx)
	if err != nil {
		i.stop(fmt.Errorf("%w: %v", errNotOwner, getCause(ctx, err).Error()))
		return errNotOwner
	}
	i.setIncomingPhase(incoming, PhaseCutover)
	if err := i.commitAndResume(incoming, handoff); err != nil {
		return err
	}
	i.startStandby(load)
	if handoff.Postcopy {
		if err := i.completePostcopy(ctx, incoming); err != nil {
			return err
		}
	}
	if i.isStreamed() {
		if err := i.attachStreamedMemory(receiver); err != nil {
			return err
		}
	}
	i.mu.Lock()
	i.incoming = nil
	i.mu.Unlock()
	return nil
}

func getCause(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// commitAndResume needs nothing more from the source, so a source that fails now costs nothing.
func (i *instance) commitAndResume(incoming *incomingMigration, handoff migration.Handoff) error {
	start := time.Now()
	record, err := i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.CommitMigration(i.key.Epoch, i.Local, handoff.Postcopy))
	if err != nil {
		return err
	}
	close(i.committed)
	commitDuration := time.Since(start)
	i.region.Activate()
	if err := i.guest.Resume(i.ctx, handoff.DeviceState); err != nil {
		return &stopReason{cause: vmrecord.CauseGuestExit, message: fmt.Sprintf("resume: %v", err)}
	}
	i.startDelivery()
	i.logger.Debug("guest resumed", "commit", commitDuration, "resume", time.Since(start)-commitDuration)
	i.attachDisk()
	i.watchers.Go(func() { _ = i.claimAddress(i.ctx) }) // It fails only if a later epoch has the address.
	i.updateRecord(record)
	return nil
}

func (i *instance) completePostcopy(ctx context.Context, incoming *incomingMigration) error {
	i.setIncomingPhase(incoming, PhasePostcopy)
	close(incoming.inPostcopy)
	if err := incoming.receiver.WaitUntilComplete(ctx); err != nil && incoming.receiver.GetProgress().RemainingBytes > 0 {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return &stopReason{cause: vmrecord.CausePostcopyFailure, message: err.Error()}
	}
	record, err := i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.FinishPostcopy(i.key.Epoch))
	if err == nil {
		i.updateRecord(record)
	}
	return err
}

// monitorSource ends the migration when its source is gone. Before the commit any sign of that
// suffices. After it, giving up loses the VM's memory, so a link break between the two hosts is
// waited out: a majority of the VM group must have lost the source too.
func (i *instance) monitorSource(ctx context.Context, incoming *incomingMigration) {
	source := incoming.source
	defer i.Liveness.Watch(source.Host)()
	for workqueue.Sleep(ctx, pollInterval) == nil {
		probeCtx, cancel := context.WithTimeout(ctx, pollInterval)
		_, err := probeSourceMethod.Call(probeCtx, i.Transport, source.Host, i.key)
		cancel()
		if errors.Is(err, ErrNoInstance) || (err != nil && i.isSourceFailed(ctx, source.Host)) {
			cause := vmrecord.CausePostcopyFailure
			if deadline := i.Liveness.GetStatus(source.Host).Deadline; !deadline.IsZero() && time.Now().After(deadline) {
				cause = vmrecord.CauseMissedDeadline
			}
			incoming.loseSource(&stopReason{cause: cause, message: fmt.Sprintf("source host %s is gone: %v", source.Name, err)})
			return
		}
	}
}

func (i *instance) isSourceFailed(ctx context.Context, source ids.HostID) bool {
	if !i.Liveness.GetStatus(source).Failed {
		return false
	}
	if i.getState() == stateStarting {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	info, err := i.Groups.GetGroupInfo(ctx, i.key.VM.GetGroup(ids.KindVM))
	return err == nil && quorumcheck.ConfirmSilence(ctx, i.Transport, info, source, liveness.FailureTimeout)
}
