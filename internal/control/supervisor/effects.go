package supervisor

import (
	"context"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/control/lifecycle"
)

func (i *instance) dispatchEvent(event lifecycle.Event) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.dispatchEventLocked(event)
}

// dispatchEventLocked runs on the goroutine that produced event, so a step inside the pause wakes no other.
func (i *instance) dispatchEventLocked(event lifecycle.Event) {
	// An operation that fails because the instance has ended must not replace the cause.
	if cause := context.Cause(i.ctx); cause != nil {
		event = lifecycle.Event{Kind: lifecycle.Ended, Err: cause}
	}
	event.Time = time.Now()
	previous := i.state
	if previous.GetInterference() != "" {
		i.interferenceTime = event.Time
	}
	if previous.Guest == lifecycle.GuestStarting {
		i.warningEndTime = event.Time
	}
	var effects []lifecycle.Effect
	i.state, effects = lifecycle.Step(previous, event)
	for _, effect := range effects {
		i.executeInstanceEffectLocked(effect)
		i.executeIncomingEffectLocked(effect)
		i.executeOutgoingEffectLocked(effect)
	}
	i.prober.Warnings.NoteChange()
	if selectWeightClass(previous) != selectWeightClass(i.state) {
		i.weightChanged.Notify()
	}
	if previous.IsMovable() != i.state.IsMovable() || previous.Incoming.Step != "" && i.state.Incoming.Step == "" {
		i.OnChange()
	}
}

// startOperation calls operate in the background and then dispatches result, to which operate may add.
func (i *instance) startOperation(result lifecycle.Event, operate func(result *lifecycle.Event) error) {
	i.operations.Go(func() {
		result.Err = operate(&result)
		i.dispatchEvent(result)
	})
}

func (i *instance) executeInstanceEffectLocked(effect lifecycle.Effect) {
	switch effect.Kind {
	case lifecycle.StopSuperseded:
		i.operations.Go(func() {
			i.Failpoints.Hold(i.ctx, failpoint.StaleInstance, i.name, "", func(bool) {})
			i.stop(lifecycle.ErrSuperseded)
		})
	case lifecycle.EndInstance:
		i.stop(effect.Err)
	}
}

func (i *instance) executeIncomingEffectLocked(effect lifecycle.Effect) {
	start := func(result lifecycle.EventKind, operate func(*lifecycle.Event) error) {
		i.startOperation(lifecycle.Event{Kind: result}, operate)
	}
	switch effect.Kind {
	case lifecycle.OpenReceiver:
		start(lifecycle.ReceiverOpened, i.prepareArrival)
	case lifecycle.ReceiveHandoff:
		start(lifecycle.HandoffReceived, i.receiveHandoff)
	case lifecycle.LoadState:
		start(lifecycle.StateLoaded, i.loadDeviceState)
	case lifecycle.ReportLoad:
		start(lifecycle.PermitsEnded, i.reportLoad)
	case lifecycle.RunGuest:
		close(i.incoming.confirmed)
		i.operations.Go(func() { _ = i.incoming.runGuest() }) // resumeTarget gets the same error.
	case lifecycle.ProposeCommit:
		start(lifecycle.CommitDecided, i.proposeCommit)
	case lifecycle.ResumeTarget:
		start(lifecycle.TargetResumed, i.resumeTarget)
	case lifecycle.ReceivePages:
		start(lifecycle.PagesReceived, i.receivePages)
	case lifecycle.FinishArrival:
		start(lifecycle.ArrivalFinished, i.finishArrival)
	case lifecycle.CancelIncoming:
		i.incoming.cancel(effect.Err)
	}
}

func (i *instance) executeOutgoingEffectLocked(effect lifecycle.Effect) {
	o := i.outgoing
	start := func(result lifecycle.EventKind, operate func(*lifecycle.Event) error) {
		i.startOperation(lifecycle.Event{Kind: result, Epoch: o.targetKey.Epoch}, operate)
	}
	switch effect.Kind {
	case lifecycle.PrepareTarget:
		i.operations.Go(o.monitorTarget)
		start(lifecycle.TargetPrepared, o.prepareTarget)
	case lifecycle.RunPrecopy:
		start(lifecycle.PrecopyEnded, o.runPrecopy)
	case lifecycle.FindLeader:
		start(lifecycle.LeaderFound, o.findLeader)
	case lifecycle.Withdraw:
		start(lifecycle.Withdrawn, o.withdrawMigration)
	case lifecycle.PauseGuest:
		o.pauseTime = time.Now()
		start(lifecycle.GuestPaused, o.pauseGuest)
	case lifecycle.SendHandoff:
		start(lifecycle.HandoffSent, o.sendHandoff)
	case lifecycle.ProposeAbort:
		start(lifecycle.AbortDecided, o.decideAbort)
	case lifecycle.ForceCommit:
		start(lifecycle.CommitForced, o.forceCommit)
	case lifecycle.ResumeSource:
		start(lifecycle.SourceResumed, o.resumeSource)
	case lifecycle.ServePages:
		start(lifecycle.PagesServed, o.servePages)
	case lifecycle.FinishForwarding:
		start(lifecycle.PacketsForwarded, o.finishForwarding)
	case lifecycle.CancelOutgoing:
		o.cancelHandoff(effect.Err)
	case lifecycle.PreemptLinks:
		o.preemptLinks()
	case lifecycle.ProbePath:
		i.operations.Go(o.probePath)
	case lifecycle.ChangePath:
		i.operations.Go(o.changePath)
	case lifecycle.ConfirmHandoff:
		o.confirmHandoffLocked()
	case lifecycle.StartForwarding:
		o.startForwardingLocked()
	case lifecycle.CloseDisk:
		o.closeDisk()
	case lifecycle.AbandonTarget:
		o.abandonTarget(effect.Err)
	case lifecycle.ReportOutcome:
		o.reportOutcomeLocked(effect.Err)
	}
}
