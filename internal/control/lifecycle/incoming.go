package lifecycle

import (
	"cmp"
	"fmt"
)

// operation is what a step runs, and the event that ends it.
type operation struct {
	effect EffectKind
	result EventKind
}

var incomingOperations = map[IncomingStep]operation{
	IncomingStarting:   {OpenReceiver, ReceiverOpened},
	IncomingReceiving:  {ReceiveHandoff, HandoffReceived},
	IncomingLoading:    {LoadState, StateLoaded},
	IncomingReporting:  {ReportLoad, PermitsEnded},
	IncomingCommitting: {ProposeCommit, CommitDecided},
	IncomingResuming:   {ResumeTarget, TargetResumed},
	IncomingPostcopy:   {ReceivePages, PagesReceived},
	IncomingFinishing:  {FinishArrival, ArrivalFinished},
}

func (t *transition) enterIncomingStep(step IncomingStep) {
	t.Incoming.Step = step
	t.addEffect(incomingOperations[step].effect, nil)
}

func (t *transition) applyIncomingEvent() {
	switch incoming, kind := &t.Incoming, t.event.Kind; {
	case incoming.Step == "":
		if kind == ArrivalRequested && t.Guest == GuestStarting {
			t.enterIncomingStep(IncomingStarting)
		}
	case kind == SourceLost && incoming.SourceErr == nil:
		incoming.SourceErr = t.event.Err
		t.addEffect(CancelIncoming, incoming.SourceErr)
	case kind == HandoffConfirmed && !incoming.IsConfirmed && (incoming.Step == IncomingReporting || incoming.Step == IncomingCommitting):
		incoming.IsConfirmed = true
		t.addEffect(RunGuest, nil)
	case kind == incomingOperations[incoming.Step].result && t.event.Err != nil:
		t.failIncoming(t.event.Err)
	case kind == incomingOperations[incoming.Step].result:
		t.advanceIncoming()
	}
}

func (t *transition) failIncoming(err error) {
	switch incoming := t.Incoming; incoming.Step {
	case IncomingResuming, IncomingFinishing:
		t.endInstance(err)
	case IncomingPostcopy:
		t.endInstance(cmp.Or(incoming.SourceErr, err))
	default:
		// The cause is not wrapped, because it may be of a type that makes an owner release its epoch.
		t.endInstance(fmt.Errorf("%w: %s", ErrNotOwner, cmp.Or(incoming.SourceErr, err).Error()))
	}
}

func (t *transition) advanceIncoming() {
	switch incoming := &t.Incoming; incoming.Step {
	case IncomingStarting:
		t.enterIncomingStep(IncomingReceiving)
	case IncomingReceiving:
		incoming.IsPostcopy = t.event.IsPostcopy
		t.enterIncomingStep(IncomingLoading)
	case IncomingLoading:
		t.advanceUnlessPagesAreLost(IncomingReporting)
	case IncomingReporting:
		t.advanceUnlessPagesAreLost(IncomingCommitting)
	case IncomingCommitting:
		t.enterIncomingStep(IncomingResuming)
	case IncomingResuming:
		if t.Guest = GuestRunning; incoming.IsPostcopy {
			t.enterIncomingStep(IncomingPostcopy)
		} else {
			t.enterIncomingStep(IncomingFinishing)
		}
	case IncomingPostcopy:
		t.enterIncomingStep(IncomingFinishing)
	case IncomingFinishing:
		if *incoming = (Incoming{}); t.Outgoing.Step == OutgoingAwaitingArrival {
			t.enterOutgoingStep(OutgoingFindingLeader)
		}
	}
}

// advanceUnlessPagesAreLost precedes the commit. With every page the target needs no source. Without, a commit
// would lose a VM that a parked source may still resume.
func (t *transition) advanceUnlessPagesAreLost(step IncomingStep) {
	if incoming := t.Incoming; incoming.IsPostcopy && incoming.SourceErr != nil && !incoming.IsConfirmed {
		t.failIncoming(incoming.SourceErr)
	} else {
		t.enterIncomingStep(step)
	}
}
