package lifecycle

import (
	"errors"
	"time"

	"evac/internal/base/ids"
)

// GuestState is the state of the instance as a whole.
type GuestState string

// The guest states.
const (
	// GuestStarting lasts until the guest has booted, or until a target has committed and has resumed it.
	GuestStarting GuestState = "starting"
	GuestRunning  GuestState = "running"
	// GuestParked lasts from the pause of a source until the migration commits or the guest resumes.
	GuestParked GuestState = "parked"
	// GuestMigrated is a source after the commit. It only serves pages and forwards packets.
	GuestMigrated GuestState = "migrated"
	// GuestEnded is final.
	GuestEnded GuestState = "ended"
)

// IncomingStep is the progress of a target. It is empty without an incoming migration.
type IncomingStep string

// The incoming steps in order.
const (
	IncomingStarting   IncomingStep = "starting"
	IncomingReceiving  IncomingStep = "receiving"
	IncomingLoading    IncomingStep = "loading"
	IncomingReporting  IncomingStep = "reporting"
	IncomingCommitting IncomingStep = "committing"
	IncomingResuming   IncomingStep = "resuming"
	IncomingPostcopy   IncomingStep = "postcopy"
	IncomingFinishing  IncomingStep = "finishing"
)

// OutgoingStep is the progress of a source. It is empty without an outgoing migration.
type OutgoingStep string

// The outgoing steps.
const (
	OutgoingPreparing OutgoingStep = "preparing"
	// OutgoingQueued lets the target load standby pages, and sends no others.
	OutgoingQueued  OutgoingStep = "queued"
	OutgoingPrecopy OutgoingStep = "precopy"
	// OutgoingAwaitingArrival waits for the end of the incoming migration: the record names one page
	// source, and a VM never depends on more than two hosts.
	OutgoingAwaitingArrival OutgoingStep = "awaiting-arrival"
	// OutgoingFindingLeader makes the target, which must commit, wait out an election first.
	OutgoingFindingLeader  OutgoingStep = "finding-leader"
	OutgoingWithdrawing    OutgoingStep = "withdrawing"
	OutgoingPausing        OutgoingStep = "pausing"
	OutgoingHandingOver    OutgoingStep = "handing-over"
	OutgoingAwaitingCommit OutgoingStep = "awaiting-commit"
	OutgoingForcingCommit  OutgoingStep = "forcing-commit"
	OutgoingAborting       OutgoingStep = "aborting"
	OutgoingResuming       OutgoingStep = "resuming"
	OutgoingPostcopy       OutgoingStep = "postcopy"
	OutgoingForwarding     OutgoingStep = "forwarding"
)

// getGuestState returns the state that the guest has during the step.
func (s OutgoingStep) getGuestState() GuestState {
	switch s {
	case OutgoingPausing, OutgoingHandingOver, OutgoingAwaitingCommit, OutgoingForcingCommit, OutgoingAborting, OutgoingResuming:
		return GuestParked
	case OutgoingPostcopy, OutgoingForwarding:
		return GuestMigrated
	}
	return GuestRunning
}

// State is a comparable value. The initial state has only Guest set, to GuestStarting.
type State struct {
	Guest GuestState
	// IsSuperseded is set when a later epoch is known. A parked source acts on it only after it has
	// resolved its migration, because the later epoch may be its target's.
	IsSuperseded  bool
	IsThrottled   bool
	IsLinkLimited bool
	Incoming      Incoming
	Outgoing      Outgoing
}

// Incoming is the target's side of a migration.
type Incoming struct {
	Step IncomingStep
	// IsPostcopy is known from IncomingLoading on.
	IsPostcopy bool
	// IsConfirmed is set if the guest runs ahead of the commit.
	IsConfirmed bool
	// SourceErr says why no more pages will come.
	SourceErr error
}

// Outgoing is the source's side of a migration.
type Outgoing struct {
	Step OutgoingStep
	// Epoch identifies the migration. The target will run under it.
	Epoch    ids.Epoch
	IsQueued bool
	// IsPostcopy is known after OutgoingHandingOver.
	IsPostcopy bool
	// IsConfirmed is set with ConfirmHandoff. The target may run the guest from then on.
	IsConfirmed bool
	// IsCommitted is set when the target or the VM group has reported the commit. It overrides Failure.
	IsCommitted bool
	// Failure is the first reason to abort.
	Failure error

	isLoadReported bool
	// preemptionTime is that of the latest PreemptLinks, or zero.
	preemptionTime time.Time
	// precopyCount counts the results of RunPrecopy, of which the latest came at precopyEndTime.
	precopyCount   int
	precopyEndTime time.Time
	timers         timers
}

// IsMovable reports whether MigrationRequested would be accepted.
func (s State) IsMovable() bool {
	return s.Guest == GuestRunning && s.Outgoing.Step == "" && !s.IsSuperseded && (s.Incoming.Step == "" || s.Incoming.IsPostcopy)
}

// Interference is a way in which a migration slows or stops a guest.
type Interference string

// The interferences. A guest that runs freely has the empty one.
const (
	InterferenceParked      Interference = "parked"
	InterferencePostcopy    Interference = "postcopy"
	InterferenceThrottled   Interference = "throttled"
	InterferenceLinkLimited Interference = "link-limited"
)

// GetInterference returns the strongest current interference.
func (s State) GetInterference() Interference {
	switch {
	case s.Guest == GuestParked, s.Guest == GuestMigrated, s.Guest == GuestStarting && s.Incoming.Step != "":
		return InterferenceParked
	case s.Incoming.Step == IncomingPostcopy:
		return InterferencePostcopy
	case s.IsThrottled:
		return InterferenceThrottled
	case s.IsLinkLimited:
		return InterferenceLinkLimited
	}
	return ""
}

func (s State) checkInvariants() error {
	incoming, outgoing := s.Incoming, s.Outgoing
	hasResumed := incoming.Step == IncomingPostcopy || incoming.Step == IncomingFinishing
	switch {
	case outgoing.Step != "" && s.Guest != outgoing.Step.getGuestState():
		return errors.New("the guest state does not match the outgoing step")
	case outgoing.Step == "" && (s.Guest == GuestParked || s.Guest == GuestMigrated || outgoing != Outgoing{}):
		return errors.New("a part of an outgoing migration has outlived it")
	case incoming.Step != "" && (hasResumed && s.Guest != GuestRunning || !hasResumed && s.Guest != GuestStarting):
		return errors.New("the guest state does not match the incoming step")
	case s.Guest == GuestMigrated && !outgoing.IsCommitted:
		return errors.New("the guest has migrated without a commit")
	case (outgoing.IsCommitted || outgoing.IsConfirmed) && (s.Guest == GuestRunning || outgoing.Step == OutgoingResuming):
		return errors.New("the guest runs on its source after the commit or the confirmation")
	}
	return nil
}
