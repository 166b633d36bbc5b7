package lifecycle

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

var errInjected = errors.New("injected")

// history is what an executor knows from the events and effects alone.
type history struct {
	// pendingIncoming and pendingOutgoing are the results of the operations that are running.
	pendingIncoming, pendingOutgoing EventKind
	isLoaded, isOwner, lacksPages    bool
	isRequested, isPaused            bool
	isAbortCommitted, isCommitKnown  bool
	// The first line describes the target, and the second the source.
	havePermitsEnded, hasConfirmation, isRunningEarly          bool
	isLoadKnown, arePermitsRevoked, hasConfirmed, isForwarding bool
}

func findResult[Step comparable](operations map[Step]operation, effect EffectKind) EventKind {
	for _, candidate := range operations {
		if candidate.effect == effect {
			return candidate.result
		}
	}
	return ""
}

func (h *history) recordEvent(event Event) {
	h.isCommitKnown = h.isCommitKnown || h.isPaused && event.Kind == CommitReported
	h.isLoadKnown = h.isLoadKnown || h.isPaused && event.Kind == LoadReported
	h.hasConfirmation = h.hasConfirmation || h.isLoaded && event.Kind == HandoffConfirmed
	switch event.Kind {
	case h.pendingIncoming:
		h.pendingIncoming = ""
	case h.pendingOutgoing:
		h.pendingOutgoing = ""
	default:
		return
	}
	switch isSuccess := event.Err == nil; event.Kind {
	case HandoffReceived:
		h.lacksPages = event.IsPostcopy
	case PagesReceived:
		h.lacksPages = !isSuccess
	case StateLoaded:
		h.isLoaded = isSuccess
	case PermitsEnded:
		h.havePermitsEnded = isSuccess
	case HandoffSent:
		h.arePermitsRevoked = isSuccess
	case CommitForced:
		h.isCommitKnown = isSuccess
	case CommitDecided:
		h.isOwner = isSuccess
	case AbortDecided:
		h.isAbortCommitted, h.isCommitKnown = isSuccess && !event.IsCommitted, event.IsCommitted
	}
}

// recordEffect reports whether effect is allowed as an answer to event.
func (h *history) recordEffect(event Event, effect Effect) bool {
	for pending, result := range map[*EventKind]EventKind{
		&h.pendingIncoming: findResult(incomingOperations, effect.Kind), &h.pendingOutgoing: findResult(outgoingOperations, effect.Kind),
	} {
		if result != "" && *pending != "" {
			return false
		} else if result != "" {
			*pending = result
		}
	}
	if event.Kind == Tick && h.isPaused && !slices.Contains([]EffectKind{CancelOutgoing, ProposeAbort, ForceCommit, ProbePath, ChangePath}, effect.Kind) {
		return false
	}
	switch effect.Kind {
	case ReportLoad:
		return h.isLoaded
	case ProposeCommit:
		return h.isLoaded && h.havePermitsEnded
	case RunGuest:
		defer func() { h.isRunningEarly = true }()
		return h.hasConfirmation && !h.isRunningEarly
	case ResumeTarget:
		defer func() {
			h.isLoaded, h.isOwner, h.havePermitsEnded, h.hasConfirmation, h.isRunningEarly = false, false, false, false, false
		}()
		return h.isOwner
	case PrepareTarget:
		defer func() { h.isRequested = true }()
		return !h.isRequested
	case PauseGuest:
		h.isPaused = true
		return !h.lacksPages
	case ResumeSource:
		return h.isAbortCommitted && !h.hasConfirmed
	case ConfirmHandoff:
		defer func() { h.hasConfirmed = true }()
		return h.isLoadKnown && h.arePermitsRevoked && h.pendingOutgoing == "" && !h.isAbortCommitted && !h.hasConfirmed
	case ProposeAbort:
		return !h.hasConfirmed
	case ForceCommit:
		return h.hasConfirmed
	case StartForwarding:
		defer func() { h.isForwarding = true }()
		return (h.isCommitKnown || h.hasConfirmed) && !h.isAbortCommitted && !h.isForwarding
	case CloseDisk, FinishForwarding:
		return h.isCommitKnown && h.isForwarding
	case Withdraw:
		return !h.isPaused
	case ReportOutcome:
		defer func() {
			h.isRequested, h.isPaused, h.isAbortCommitted, h.isCommitKnown = false, false, false, false
			h.isLoadKnown, h.arePermitsRevoked = false, false
		}()
		return h.isRequested && (effect.Err != nil || h.isCommitKnown)
	case EndInstance:
		return !h.isRequested && event.Kind != SourceLost && event.Kind != Canceled
	}
	return true
}

func listEvents() []Event {
	events := []Event{
		{Kind: MigrationRequested, IsQueued: true}, {Kind: AbortDecided, IsCommitted: true}, {Kind: LeaderFound, Time: time.Time{}.Add(time.Second), PathTime: time.Second},
		{Kind: HandoffReceived, IsPostcopy: true}, {Kind: HandoffSent, IsPostcopy: true}, {Kind: HandoffSent, IsPostcopy: true, Err: errInjected},
		{Kind: Tick, Observation: Observation{HasProgressed: true}},
	}
	for _, kind := range []EventKind{
		Booted, Superseded, ThrottleStarted, ThrottleEnded, ArrivalRequested, MigrationRequested, Dequeued,
		LoadReported, HandoffConfirmed, CommitReported, Tick, PathAnswered,
	} {
		events = append(events, Event{Kind: kind})
	}
	for _, kind := range []EventKind{StopRequested, Ended, SourceLost, Canceled} {
		events = append(events, Event{Kind: kind, Err: errInjected})
	}
	for _, listed := range slices.AppendSeq(slices.Collect(maps.Values(incomingOperations)), maps.Values(outgoingOperations)) {
		events = append(events, Event{Kind: listed.result}, Event{Kind: listed.result, Err: errInjected})
	}
	return events
}

// Every event is tried in every reachable state, with new timers and with expired ones. Step itself
// checks the invariants of each state.
func TestSafetyRulesHoldInEveryReachableState(t *testing.T) {
	type node struct {
		state   State
		history history
	}
	queue, events := []node{{state: State{Guest: GuestStarting}}}, listEvents()
	traces, seenEffects := map[node]string{queue[0]: ""}, map[EffectKind]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, event := range events {
			for _, elapsed := range []time.Duration{0, probeDelay - TickInterval, time.Hour} {
				next := queue[0]
				if next.state.Outgoing.Step != "" {
					next.state.Outgoing.timers = timers{stall: elapsed, silence: elapsed}
				}
				var effects []Effect
				next.history.recordEvent(event)
				next.state, effects = Step(next.state, event)
				for _, effect := range effects {
					if seenEffects[effect.Kind] = true; !next.history.recordEffect(event, effect) {
						t.Fatalf("effect %s is not allowed after%s %+v", effect.Kind, traces[queue[0]], event)
					}
				}
				next.state.Outgoing.timers = timers{}
				if _, isSeen := traces[next]; !isSeen && next.state.Guest != GuestEnded {
					traces[next], queue = fmt.Sprintf("%s %s(%v)", traces[queue[0]], event.Kind, event.Err), append(queue, next)
				}
			}
		}
	}
	const unansweredEffectCount = 13
	if expected := len(incomingOperations) + len(outgoingOperations) + unansweredEffectCount; len(seenEffects) != expected {
		t.Errorf("%d kinds of effects occurred, expected %d", len(seenEffects), expected)
	}
	t.Logf("%d states", len(traces))
}
