package lifecycle

import (
	"errors"
	"fmt"

	"evac/internal/format/wire"
)

var (
	// ErrAborted is the class of the outcomes after which the guest still runs on its source.
	ErrAborted = wire.NewError("migration_aborted", "the migration was aborted")

	// ErrMigrated, ErrSuperseded and ErrNotOwner end an instance that does not own the VM.
	ErrMigrated   = errors.New("the VM has migrated")
	ErrSuperseded = errors.New("a later epoch has been committed")
	ErrNotOwner   = errors.New("the instance never became the owner")
)

// transition is one call of Step.
type transition struct {
	State
	event   Event
	effects []Effect
}

// Step returns the state after event, and the effects to execute in order.
func Step(state State, event Event) (State, []Effect) {
	if state.Guest == GuestEnded {
		return state, nil
	}
	t := transition{State: state, event: event}
	t.applyInstanceEvent()
	t.applyIncomingEvent()
	t.applyOutgoingEvent()
	if err := t.checkInvariants(); err != nil {
		panic(fmt.Sprintf("lifecycle: event %+v in state %+v: %v", event, state, err))
	}
	return t.State, t.effects
}

func (t *transition) addEffect(kind EffectKind, err error) {
	t.effects = append(t.effects, Effect{Kind: kind, Err: err})
}

func (t *transition) applyInstanceEvent() {
	switch kind := t.event.Kind; {
	case kind == Booted && t.Guest == GuestStarting && t.Incoming.Step == "":
		t.Guest = GuestRunning
	case kind == Superseded && !t.IsSuperseded:
		if t.IsSuperseded = true; t.Guest == GuestStarting || t.Guest == GuestRunning {
			t.addEffect(StopSuperseded, nil)
		}
	case kind == Ended, kind == StopRequested && t.Guest != GuestMigrated && !t.Outgoing.IsConfirmed:
		t.endInstance(t.event.Err)
	case kind == ThrottleStarted, kind == ThrottleEnded:
		t.IsThrottled = kind == ThrottleStarted
	case kind == LinkLimitStarted, kind == LinkLimitEnded:
		t.IsLinkLimited = kind == LinkLimitStarted
	}
}

// endInstance fails the outgoing migration, if there is one, with cause.
func (t *transition) endInstance(cause error) {
	if t.Outgoing.Step != "" {
		if t.Outgoing.Step != OutgoingForwarding {
			t.addEffect(AbandonTarget, cause)
		}
		t.addEffect(ReportOutcome, cause)
	}
	t.State = State{Guest: GuestEnded}
	t.addEffect(EndInstance, cause)
}
