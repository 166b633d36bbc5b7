package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/quorumcheck"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

type incomingMigration struct {
	source   vmrecord.Owner
	canAdopt bool
	// ctx ends when no more pages will come from the source.
	ctx                                    context.Context
	cancel                                 context.CancelCauseFunc
	prepared, loaded, confirmed, committed chan struct{}
	// report is valid once loaded is closed.
	report loadReport
	// runGuest resumes the guest at its first call.
	runGuest func() error
	incomingTransfer
}

// incomingTransfer is what each step of an incoming migration sets for later steps.
type incomingTransfer struct {
	// receiver is written with the instance's mutex held. It is nil before and after the transfer.
	receiver        memoryReceiver
	load            *standby.Load
	closeReceiver   func()
	handoff         migration.Handoff
	trailer         handoffTrailer
	committedRecord vmrecord.Record
}

func (i *instance) newIncomingMigration(source vmrecord.Owner) *incomingMigration {
	incoming := &incomingMigration{
		source: source, runGuest: sync.OnceValue(i.runArrivedGuest),
		prepared: make(chan struct{}), loaded: make(chan struct{}), confirmed: make(chan struct{}), committed: make(chan struct{}),
	}
	incoming.ctx, incoming.cancel = context.WithCancelCause(i.ctx)
	return incoming
}

func (i *instance) prepareArrival(*lifecycle.Event) error {
	incoming := i.incoming
	i.watchers.Go(i.monitorSource)
	if err := i.runStartStep(incoming.ctx, i.createGuest); err != nil {
		return err
	}
	i.watchers.Go(func() { i.Standby.PaceAllocation(incoming.ctx, i.region.HoldInstalls) })
	receiver, load, closeReceiver := i.openReceiver()
	i.mu.Lock()
	incoming.receiver, incoming.load, incoming.closeReceiver = receiver, load, closeReceiver
	i.mu.Unlock()
	close(incoming.prepared)
	i.watchers.Go(func() {
		// The read opens the connection to the group's leader before the pause needs it.
		if receiver.WaitUntilPrecopyEnding(incoming.ctx) == nil {
			i.refreshRecord()
		}
	})
	return nil
}

func (i *instance) receiveHandoff(result *lifecycle.Event) (err error) {
	i.incoming.handoff, err = i.incoming.receiver.WaitUntilResumable(i.incoming.ctx)
	if result.IsPostcopy = i.incoming.handoff.Postcopy; result.IsPostcopy {
		i.shareMissingSet()
	}
	if err == nil {
		i.incoming.handoff.DeviceState, i.incoming.trailer, err = cutTrailer(i.incoming.handoff.DeviceState)
	}
	return err
}

// loadDeviceState depends on the source only if the load may read a missing page.
func (i *instance) loadDeviceState(*lifecycle.Event) error {
	ctx, handoff := i.ctx, i.incoming.handoff
	if handoff.Postcopy {
		ctx = i.incoming.ctx
	}
	return i.runStartStep(ctx, func(ctx context.Context) error { return i.guest.Load(ctx, handoff.DeviceState) })
}

func (i *instance) proposeCommit(*lifecycle.Event) (err error) {
	incoming := i.incoming
	incoming.committedRecord, err = i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.CommitMigration(i.key.Epoch, i.Local, incoming.handoff.Postcopy))
	if err == nil {
		close(incoming.committed)
	}
	return err
}

func (i *instance) runArrivedGuest() error {
	i.region.Activate()
	if err := i.guest.Resume(i.ctx, i.incoming.handoff.DeviceState); err != nil {
		return i.getExitReason(err)
	}
	i.port.Deliver(i.deliverPackets)
	return nil
}

func (i *instance) resumeTarget(*lifecycle.Event) error {
	if err := i.incoming.runGuest(); err != nil {
		return err
	}
	i.attachDisk(i.incoming.trailer.Disk)
	i.watchers.Go(func() { _ = i.claimAddress(i.ctx) }) // It fails only if a later epoch has the address.
	i.updateRecord(i.incoming.committedRecord)
	i.Standby.KeepMemory(i.guestMemory)
	i.startStandby(i.incoming.load)
	return nil
}

func (i *instance) receivePages(*lifecycle.Event) error {
	receiver := i.incoming.receiver
	if err := receiver.WaitUntilComplete(i.incoming.ctx); err != nil && receiver.GetProgress().RemainingBytes > 0 {
		reason := &stopReason{cause: vmrecord.CausePostcopyFailure, message: err.Error()}
		if i.incoming.ctx.Err() != nil { // The source is lost.
			return reason
		}
		return i.preferExitReason(reason)
	}
	return nil
}

func (i *instance) finishArrival(*lifecycle.Event) error {
	incoming := i.incoming
	incoming.cancel(nil)
	if incoming.handoff.Postcopy {
		record, err := i.proposeUntilDecided(i.ctx, i.key.VM, vmrecord.FinishPostcopy(i.key.Epoch))
		if err != nil {
			return err
		}
		i.updateRecord(record)
	}
	if i.isStreamed() {
		if err := i.attachStreamedMemory(incoming.receiver); err != nil {
			return err
		}
	}
	incoming.closeReceiver()
	i.mu.Lock()
	defer i.mu.Unlock()
	incoming.incomingTransfer = incomingTransfer{}
	return nil
}

func (i *instance) loseSource(cause vmrecord.Cause, message string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	reason := &stopReason{cause: cause, message: message}
	if cause == vmrecord.CauseMissedDeadline {
		reason.failedHost = i.incoming.source.Name
	}
	i.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.SourceLost, Err: reason})
}

// monitorSource ends the migration when its source is gone. Before the commit any sign of that
// suffices. After it, giving up loses the VM's memory, so a link break between the two hosts is
// waited out: a majority of the VM group must have lost the source too.
func (i *instance) monitorSource() {
	ctx, source := i.incoming.ctx, i.incoming.source
	defer i.Liveness.Watch(source.Host)()
	for workqueue.Sleep(ctx, pollInterval) == nil {
		probeCtx, cancel := context.WithTimeout(ctx, pollInterval)
		_, err := probeSourceMethod.Call(probeCtx, i.Transport, source.Host, i.key)
		cancel()
		if errors.Is(err, ErrNoInstance) || (err != nil && i.isSourceFailed(ctx, source.Host)) {
			cause := vmrecord.CausePostcopyFailure
			if i.hasDeadlinePassed(source.Host) {
				cause = vmrecord.CauseMissedDeadline
			}
			i.loseSource(cause, fmt.Sprintf("source host %s is gone: %v", source.Name, err))
			return
		}
		// A source that has aborted because of a broken path cannot say so.
		if err != nil && i.getState().Guest == lifecycle.GuestStarting {
			i.refreshRecord()
		}
	}
}

func (i *instance) isSourceFailed(ctx context.Context, source ids.HostID) bool {
	if !i.Liveness.GetStatus(source).Failed {
		return false
	}
	if i.getState().Guest == lifecycle.GuestStarting && i.adoption.orphan == nil {
		return true
	}
	// The source's keeper holds the pages, so the VM waits for them as it would for its owner.
	if i.Liveness.GetStatus(source).Silence < i.getRecord().Spec.GetFailoverTimeout() && !i.hasDeadlinePassed(source) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	info, err := i.Groups.GetGroupInfo(ctx, i.key.VM.GetGroup(ids.KindVM))
	return err == nil && quorumcheck.ConfirmSilence(ctx, i.Transport, info, source, liveness.FailureTimeout)
}

func (i *instance) hasDeadlinePassed(host ids.HostID) bool {
	return hoststate.FromHeartbeats(i.Liveness.GetStatus(host)).HasDeadlinePassed(time.Now())
}
