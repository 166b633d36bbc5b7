package lifecycle

import (
	"time"

	"evac/internal/base/ids"
)

// EventKind says what has happened.
type EventKind string

// Events of the instance.
const (
	Booted EventKind = "booted"
	// Superseded reports a later epoch.
	Superseded EventKind = "superseded"
	// StopRequested ends the instance with Err, unless it has migrated or confirmed the handoff: it then still
	// has pages to serve, which depend on neither its guest nor its disk.
	StopRequested EventKind = "stop-requested"
	// Ended ends the instance with Err in every state.
	Ended           EventKind = "ended"
	ThrottleStarted EventKind = "throttle-started"
	ThrottleEnded   EventKind = "throttle-ended"
	// LinkLimitStarted and LinkLimitEnded enclose a time in which the guest's I/O yields to bulk transfers.
	LinkLimitStarted EventKind = "link-limit-started"
	LinkLimitEnded   EventKind = "link-limit-ended"
)

// Events of an incoming migration. All but the first three are results of effects, and have Err after a failure.
const (
	ArrivalRequested EventKind = "arrival-requested"
	SourceLost       EventKind = "source-lost"
	// HandoffConfirmed comes from a source that has revoked its permits and will never resume the guest.
	HandoffConfirmed EventKind = "handoff-confirmed"
	ReceiverOpened   EventKind = "receiver-opened"
	HandoffReceived  EventKind = "handoff-received"
	StateLoaded      EventKind = "state-loaded"
	PermitsEnded     EventKind = "permits-ended"
	CommitDecided    EventKind = "commit-decided"
	TargetResumed    EventKind = "target-resumed"
	PagesReceived    EventKind = "pages-received"
	ArrivalFinished  EventKind = "arrival-finished"
)

// Events of an outgoing migration. They have its Epoch.
const (
	MigrationRequested EventKind = "migration-requested"
	Dequeued           EventKind = "dequeued"
	// Canceled has the reason in Err. It has no effect after the commit.
	Canceled EventKind = "canceled"
	// LoadReported and CommitReported come from the target.
	LoadReported   EventKind = "load-reported"
	CommitReported EventKind = "commit-reported"
	// Tick is due every TickInterval.
	Tick EventKind = "tick"
	// PathAnswered is the success of a ProbePath.
	PathAnswered EventKind = "path-answered"

	// The rest are results of effects, and have Err after a failure.

	TargetPrepared   EventKind = "target-prepared"
	PrecopyEnded     EventKind = "precopy-ended"
	LeaderFound      EventKind = "leader-found"
	Withdrawn        EventKind = "withdrawn"
	GuestPaused      EventKind = "guest-paused"
	HandoffSent      EventKind = "handoff-sent"
	AbortDecided     EventKind = "abort-decided"
	CommitForced     EventKind = "commit-forced"
	SourceResumed    EventKind = "source-resumed"
	PagesServed      EventKind = "pages-served"
	PacketsForwarded EventKind = "packets-forwarded"
)

// Event is the input of Step.
type Event struct {
	Kind  EventKind
	Time  time.Time
	Epoch ids.Epoch
	Err   error
	// IsQueued and FailureCount belong to MigrationRequested. FailureCount is how many migrations to the
	// same target have failed in a row.
	IsQueued     bool
	FailureCount int
	// IsPostcopy belongs to HandoffSent and HandoffReceived.
	IsPostcopy bool
	// IsCommitted is set in AbortDecided if the commit came first.
	IsCommitted bool
	// HasSpareTime is set in LeaderFound if the pause may be postponed.
	HasSpareTime bool
	// IsShortOfTime is set in LeaderFound if other migrations need the link time that a shorter pause would cost.
	IsShortOfTime bool
	// PathTime belongs to LeaderFound. It is the longer of the round trips to the target and to the gateways, without the VM's group.
	PathTime time.Duration
	// TransferTime belongs to GuestPaused. It is how long the link needs for the device state.
	TransferTime time.Duration
	// Observation belongs to Tick.
	Observation
}

// Observation describes an outgoing migration since the previous Tick.
type Observation struct {
	// HasProgressed is set if the target has acknowledged pages.
	HasProgressed bool
	// IsYielding is set if the migration has a local reason not to progress, such as traffic that outranks it.
	IsYielding bool
	// IsHeld is set while a failpoint holds the migration.
	IsHeld bool
	// DelayFactor is above 1 while the round trips with most hosts are long, so that another target would be as late.
	DelayFactor int
}

// EffectKind says what the supervisor must do.
type EffectKind string

// Operations. Each runs in the background and must be answered by exactly one event, which its comment names.
const (
	OpenReceiver   EffectKind = "open-receiver"   // ReceiverOpened
	ReceiveHandoff EffectKind = "receive-handoff" // HandoffReceived
	LoadState      EffectKind = "load-state"      // StateLoaded
	// ReportLoad then waits for the source's confirmation, or until the source's permits have expired.
	ReportLoad    EffectKind = "report-load"    // PermitsEnded
	ProposeCommit EffectKind = "propose-commit" // CommitDecided
	ResumeTarget  EffectKind = "resume-target"  // TargetResumed
	ReceivePages  EffectKind = "receive-pages"  // PagesReceived
	FinishArrival EffectKind = "finish-arrival" // ArrivalFinished

	PrepareTarget EffectKind = "prepare-target" // TargetPrepared
	RunPrecopy    EffectKind = "run-precopy"    // PrecopyEnded
	FindLeader    EffectKind = "find-leader"    // LeaderFound
	// Withdraw gives up a migration whose target cannot commit, because it lacks the handoff.
	Withdraw     EffectKind = "withdraw"      // Withdrawn
	PauseGuest   EffectKind = "pause-guest"   // GuestPaused
	SendHandoff  EffectKind = "send-handoff"  // HandoffSent
	ProposeAbort EffectKind = "propose-abort" // AbortDecided
	// ForceCommit proposes the commit in place of a target that has not reported it.
	ForceCommit  EffectKind = "force-commit"  // CommitForced
	ResumeSource EffectKind = "resume-source" // SourceResumed
	ServePages   EffectKind = "serve-pages"   // PagesServed
	// FinishForwarding waits until the gateways have the new route.
	FinishForwarding EffectKind = "finish-forwarding" // PacketsForwarded
)

// Effects that need no answer.
const (
	// CancelIncoming and CancelOutgoing make the operations that depend on the other host fail with Err.
	CancelIncoming EffectKind = "cancel-incoming"
	CancelOutgoing EffectKind = "cancel-outgoing"
	// PreemptLinks suspends the other bulk traffic of both hosts.
	PreemptLinks EffectKind = "preempt-links"
	// ProbePath sends full-size packets to the target, ahead of all paced traffic.
	ProbePath EffectKind = "probe-path"
	// ChangePath moves a post-copy to another path.
	ChangePath EffectKind = "change-path"
	// ConfirmHandoff lets the target run the guest before the commit.
	ConfirmHandoff EffectKind = "confirm-handoff"
	// RunGuest is the part of ResumeTarget that needs no commit: the guest executes and exchanges packets, and its disk I/O waits.
	RunGuest EffectKind = "run-guest"
	// StartForwarding sends the held packets to the target.
	StartForwarding EffectKind = "start-forwarding"
	// CloseDisk follows the commit on a source.
	CloseDisk EffectKind = "close-disk"
	// AbandonTarget tells the target that no more pages will come, because of Err.
	AbandonTarget EffectKind = "abandon-target"
	// ReportOutcome answers the request for the outgoing migration with Err. It is that migration's last effect.
	ReportOutcome EffectKind = "report-outcome"
	// StopSuperseded leads to Ended with ErrSuperseded.
	StopSuperseded EffectKind = "stop-superseded"
	// EndInstance cancels all operations with Err and kills the guest.
	EndInstance EffectKind = "end-instance"
)

// Effect is an output of Step.
type Effect struct {
	Kind EffectKind
	Err  error
}
