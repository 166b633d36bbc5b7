package vmrecord

import (
	"fmt"
	"time"

	"evac/internal/base/ids"
)

const (
	// MaxDrainTimeout is the longest time that a guest may drain.
	MaxDrainTimeout = 7 * 24 * time.Hour
	// DefaultShutdownTimeout is how long a guest gets to shut down, unless a request says otherwise.
	DefaultShutdownTimeout = 25 * time.Second
)

// Drain is the time in which a guest serves its clients, but should get no new ones. Its VM keeps IntentRunning, and so
// moves like any other. The VM stops with the end of the drain, or with any earlier end of the guest.
type Drain struct {
	StartTime time.Time `cbor:"1,keyasint,omitzero"`
	EndTime   time.Time `cbor:"2,keyasint,omitzero"`
}

// ValidateDrainTimeout returns ErrInvalidSpec for a timeout outside its limits.
func ValidateDrainTimeout(timeout time.Duration) error {
	if timeout < 0 || timeout > MaxDrainTimeout {
		return fmt.Errorf("%w: the drain timeout %v is not between 0s and 7d", ErrInvalidSpec, timeout)
	}
	return nil
}

// IsDraining reports whether the current guest has a Drain.
func (r *Record) IsDraining() bool { return !r.Drain.EndTime.IsZero() }

// IsServing reports whether clients should be sent to the VM.
func (r *Record) IsServing() bool {
	return r.Booted && r.Intent == IntentRunning && !r.IsDraining() && !r.Rollout.IsActive() && (!r.IsProbePending || r.Spec.Probe.Port == 0)
}

// PassProbe reports that the guest of epoch has passed its probe.
func PassProbe(epoch ids.Epoch) Command {
	return Command{Operation: operationPassProbe, Time: time.Now(), Epoch: epoch}
}

// BeginDrain stops the VM with the given revision after at most timeout. It can only shorten an earlier drain.
func BeginDrain(revision uint64, timeout time.Duration) Command {
	now := time.Now()
	return Command{Operation: operationBeginDrain, Time: now, Revision: revision, EndTime: now.Add(timeout), IsCounted: true, KeepsSuspendedGuest: true}
}

// EndDrain shuts the guest down, if it still has the drain that ends at endTime.
func EndDrain(endTime time.Time, reason string) Command {
	return Command{Operation: operationEndDrain, Time: time.Now(), EndTime: endTime, Message: reason, IsCounted: true}
}

func (r *Record) beginDrain(command Command) error {
	switch {
	case r.Intent == IntentDeleted:
		return r.newConflict("it is being deleted")
	case r.Intent == IntentStopped && !r.IsRestarting, r.IsDraining() && !command.EndTime.Before(r.Drain.EndTime):
		return errNoChange
	case r.Revision != command.Revision:
		return r.newConflict("revision %d is not current", command.Revision)
	}
	r.drainGuest(command)
	return nil
}

func (r *Record) drainGuest(command Command) {
	now, endTime := command.Time, command.EndTime
	switch {
	case r.Intent != IntentRunning:
		r.IsRestarting = false
	case !r.Booted && (!r.IsSuspended() || !command.KeepsSuspendedGuest) || !endTime.After(now):
		r.requestShutdown(DefaultShutdownTimeout)
	case !r.IsDraining():
		r.Drain = Drain{StartTime: now, EndTime: endTime}
		r.appendEvent(now, Event{Type: EventDraining, Message: fmt.Sprintf("it stops after at most %v", endTime.Sub(now).Round(time.Second))})
	case endTime.Before(r.Drain.EndTime):
		r.Drain.EndTime = endTime
	}
}

func (r *Record) endDrain(command Command) error {
	if !r.IsDraining() || !r.Drain.EndTime.Equal(command.EndTime) {
		return errNoChange
	}
	r.requestShutdown(DefaultShutdownTimeout)
	r.appendEvent(command.Time, Event{Type: EventDraining, Message: "the drain has ended, because " + command.Message})
	return nil
}

func (r *Record) requestShutdown(timeout time.Duration) {
	r.Intent, r.IsRestarting, r.ShutdownTimeout = IntentStopped, false, timeout
	r.WaitReason, r.FailureCount, r.CanceledStopEnd = "", 0, time.Time{}
}

// settleDrain follows each change. A guest that ends takes its clients with it, so no other one boots for them.
func (r *Record) settleDrain() {
	if r.IsDraining() && !r.Booted && !r.IsSuspended() && (r.Intent == IntentRunning || r.IsRestarting) {
		r.requestShutdown(0)
		r.ChangeCount++
	}
	if r.Intent != IntentRunning {
		r.Drain = Drain{}
	}
}
