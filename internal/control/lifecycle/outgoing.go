package lifecycle

import (
	"fmt"
	"time"
)

// A pre-copy that ended more than maxPrecopyAge ago is continued before the pause, because the guest
// has written more pages since. That happens once, because the first search for the leader may open connections. If the
// path that the pause takes is that slow too, the links are preempted for up to maxPrecopyCount attempts.
const (
	maxPrecopyAge                    = 20 * time.Millisecond
	minPrecopyLimit, maxPrecopyCount = 2, 3
	// A pause takes one and a half round trips of its path. From congestedRoundTripTime on, a migration
	// with spare time gets maxCongestedPrecopyCount attempts to find the queues drained.
	congestedRoundTripTime   = 40 * time.Millisecond
	maxCongestedPrecopyCount = 12
	// preemptionRenewalAge keeps a preemption, which expires, in effect during those attempts.
	preemptionRenewalAge = 200 * time.Millisecond
	// A confirmation cannot be withdrawn, so it requires that the target has recently reached the VM's group. Later
	// than maxConfirmationDelay after that, the target commits before it resumes, and the source can still abort.
	maxConfirmationDelay = 200 * time.Millisecond
)

// outgoingOperations omits the steps that only wait.
var outgoingOperations = map[OutgoingStep]operation{
	OutgoingPreparing:     {PrepareTarget, TargetPrepared},
	OutgoingPrecopy:       {RunPrecopy, PrecopyEnded},
	OutgoingFindingLeader: {FindLeader, LeaderFound},
	OutgoingWithdrawing:   {Withdraw, Withdrawn},
	OutgoingPausing:       {PauseGuest, GuestPaused},
	OutgoingHandingOver:   {SendHandoff, HandoffSent},
	OutgoingForcingCommit: {ForceCommit, CommitForced},
	OutgoingAborting:      {ProposeAbort, AbortDecided},
	OutgoingResuming:      {ResumeSource, SourceResumed},
	OutgoingPostcopy:      {ServePages, PagesServed},
	OutgoingForwarding:    {FinishForwarding, PacketsForwarded},
}

func (t *transition) enterOutgoingStep(step OutgoingStep) {
	t.Guest, t.Outgoing.Step = step.getGuestState(), step
	t.Outgoing.timers.restartForStep(step)
	if next, ok := outgoingOperations[step]; ok {
		t.addEffect(next.effect, nil)
	}
}

func (t *transition) applyOutgoingEvent() {
	outgoing, event := &t.Outgoing, t.event
	if event.Kind == MigrationRequested && t.IsMovable() {
		*outgoing = Outgoing{Epoch: event.Epoch, IsQueued: event.IsQueued, timers: newTimers(event.FailureCount)}
		t.enterOutgoingStep(OutgoingPreparing)
		return
	}
	if outgoing.Step == "" || event.Epoch != outgoing.Epoch {
		return
	}
	switch event.Kind {
	case Dequeued:
		if outgoing.IsQueued = false; outgoing.Step == OutgoingQueued {
			t.enterOutgoingStep(OutgoingPrecopy)
		}
	case Canceled:
		t.cancelOutgoing(event.Err)
	case LoadReported:
		if outgoing.Step == OutgoingHandingOver || outgoing.Step == OutgoingAwaitingCommit {
			outgoing.isLoadReported = true
			t.confirmIfReady()
		}
	case CommitReported:
		t.acceptCommitReport()
	case Tick:
		t.applyTick()
	case PathAnswered:
		outgoing.timers.recordAnswer()
	case outgoingOperations[outgoing.Step].result:
		t.finishOutgoingStep()
	}
}

// isAbortable reports whether a failure in the current step leads to startAbort.
func (o *Outgoing) isAbortable() bool {
	return !o.IsCommitted && o.Step != OutgoingWithdrawing && o.Step != OutgoingForcingCommit && o.Step != OutgoingAborting && o.Step != OutgoingResuming
}

// confirmIfReady waits for HandoffSent, which shows that the permits are revoked, and for LoadReported.
func (t *transition) confirmIfReady() {
	outgoing := &t.Outgoing
	if outgoing.Step == OutgoingAwaitingCommit && outgoing.isLoadReported && !outgoing.IsConfirmed && !t.IsSuperseded &&
		t.event.Time.Sub(outgoing.timers.leaderEndTime) < maxConfirmationDelay {
		outgoing.IsConfirmed = true
		t.addEffect(ConfirmHandoff, nil)
		t.addEffect(StartForwarding, nil)
	}
}

// recordFailure keeps the first failure.
func (t *transition) recordFailure(reason error) {
	if t.Outgoing.Failure == nil && reason != nil {
		t.Outgoing.Failure = reason
		t.addEffect(CancelOutgoing, reason)
	}
}

// cancelOutgoing starts the abort now, or when the current operation has returned.
func (t *transition) cancelOutgoing(reason error) {
	if !t.Outgoing.isAbortable() {
		return
	}
	t.recordFailure(reason)
	if _, hasOperation := outgoingOperations[t.Outgoing.Step]; !hasOperation {
		t.startAbort()
	}
}

// startAbort proposes the commit instead if the target may have run the guest.
func (t *transition) startAbort() {
	switch {
	case t.Outgoing.IsConfirmed:
		t.enterOutgoingStep(OutgoingForcingCommit)
	case t.Guest == GuestParked:
		t.enterOutgoingStep(OutgoingAborting)
	default:
		t.enterOutgoingStep(OutgoingWithdrawing)
	}
}

// acceptCommitReport ignores a report during OutgoingAborting or OutgoingForcingCommit, whose proposal finds the commit too.
func (t *transition) acceptCommitReport() {
	switch outgoing := &t.Outgoing; {
	case outgoing.Step == OutgoingAwaitingCommit:
		t.startDeparture()
	case outgoing.Step == OutgoingHandingOver && !outgoing.IsCommitted:
		outgoing.IsCommitted = true
		t.addEffect(CancelOutgoing, ErrMigrated)
	}
}

func (t *transition) finishOutgoingStep() {
	outgoing, event := &t.Outgoing, t.event
	if event.Kind == HandoffSent {
		outgoing.IsPostcopy = event.IsPostcopy
	}
	if outgoing.isAbortable() {
		if t.recordFailure(event.Err); outgoing.Failure != nil {
			t.startAbort()
		} else {
			t.advanceTowardCommit()
		}
		return
	}
	switch step := outgoing.Step; {
	case step == OutgoingWithdrawing:
		t.finishAbort()
	case step == OutgoingHandingOver, step == OutgoingAborting && event.IsCommitted, step == OutgoingForcingCommit && event.Err == nil:
		t.startDeparture()
	case event.Err != nil:
		t.endInstance(event.Err)
	case t.Guest == GuestParked && t.IsSuperseded:
		t.endInstance(ErrSuperseded)
	case step == OutgoingAborting:
		t.enterOutgoingStep(OutgoingResuming)
	case step == OutgoingResuming:
		t.finishAbort()
	case step == OutgoingPostcopy:
		t.enterOutgoingStep(OutgoingForwarding)
	case step == OutgoingForwarding:
		t.Outgoing = Outgoing{}
		t.addEffect(ReportOutcome, nil)
		t.endInstance(ErrMigrated)
	}
}

func (t *transition) advanceTowardCommit() {
	switch outgoing := &t.Outgoing; outgoing.Step {
	case OutgoingPreparing:
		if outgoing.IsQueued {
			t.enterOutgoingStep(OutgoingQueued)
		} else {
			t.enterOutgoingStep(OutgoingPrecopy)
		}
	case OutgoingPrecopy:
		outgoing.precopyCount, outgoing.precopyEndTime = outgoing.precopyCount+1, t.event.Time
		if t.Incoming.Step != "" {
			t.enterOutgoingStep(OutgoingAwaitingArrival)
		} else {
			t.enterOutgoingStep(OutgoingFindingLeader)
		}
	case OutgoingFindingLeader:
		t.pauseOrContinuePrecopy()
	case OutgoingPausing:
		outgoing.timers.deviceStateTime = t.event.TransferTime
		t.enterOutgoingStep(OutgoingHandingOver)
	case OutgoingHandingOver:
		t.enterOutgoingStep(OutgoingAwaitingCommit)
		t.confirmIfReady()
	}
}

func (t *transition) pauseOrContinuePrecopy() {
	outgoing, now := &t.Outgoing, t.event.Time
	attemptLimit := maxPrecopyCount
	if t.event.PathTime < maxPrecopyAge || t.event.IsShortOfTime {
		attemptLimit = minPrecopyLimit
	} else if t.event.PathTime >= congestedRoundTripTime && t.event.HasSpareTime {
		attemptLimit = maxCongestedPrecopyCount
	}
	if now.Sub(outgoing.precopyEndTime) < maxPrecopyAge || outgoing.precopyCount >= attemptLimit {
		outgoing.timers.leaderEndTime = now
		t.enterOutgoingStep(OutgoingPausing)
		return
	}
	isPreemptionDue := outgoing.preemptionTime.IsZero() || attemptLimit > maxPrecopyCount && now.Sub(outgoing.preemptionTime) >= preemptionRenewalAge
	if attemptLimit > minPrecopyLimit && isPreemptionDue {
		outgoing.preemptionTime = now
		t.addEffect(PreemptLinks, nil)
	}
	t.enterOutgoingStep(OutgoingPrecopy)
}

func (t *transition) startDeparture() {
	if t.Outgoing.IsCommitted = true; !t.Outgoing.IsConfirmed {
		t.addEffect(StartForwarding, nil)
	}
	t.addEffect(CloseDisk, nil)
	if t.Outgoing.IsPostcopy {
		t.enterOutgoingStep(OutgoingPostcopy)
	} else {
		t.enterOutgoingStep(OutgoingForwarding)
	}
}

func (t *transition) finishAbort() {
	reason := t.Outgoing.Failure
	t.Guest, t.Outgoing = GuestRunning, Outgoing{}
	t.addEffect(AbandonTarget, reason)
	t.addEffect(ReportOutcome, fmt.Errorf("%w: %w", ErrAborted, reason))
}
