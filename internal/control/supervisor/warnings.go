package supervisor

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
	"evac/internal/vm/guestcheck"
)

// restartShutdownTime is how long after ShutDownForRestart, or after Warning.RestartTime, a power-off counts as its result.
const restartShutdownTime = time.Minute

// ErrShuttingDown is the cause of a migration that ShutDownForRestart has aborted.
var ErrShuttingDown = errors.New("the guest shuts down before the host's deadline")

// Warning is what a guest should expect. The zero value is no warning.
type Warning struct {
	IsMoveComing, IsSuspensionExpected bool
	// RestartTime, unless it is zero, is when the guest is expected to be stopped.
	RestartTime time.Time
}

// WarnGuest replaces the instance's warning, if the instance exists.
func (s *Supervisor) WarnGuest(key migration.Key, warning Warning) {
	if i, err := s.getInstance(key); err == nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		if !i.warning.RestartTime.IsZero() {
			i.warningEndTime = time.Now()
		}
		if i.warning = warning; !warning.RestartTime.IsZero() {
			i.expectShutdownLocked(warning.RestartTime.Add(restartShutdownTime))
		}
		i.prober.Warnings.NoteChange()
	}
}

// expectShutdownLocked tells the VM's group, in the background, because the guest's shutdown can outlast the
// warning, the instance and the agent. Until the commit, getExitReason covers a power-off on this host,
// also under the next agent.
func (i *instance) expectShutdownLocked(endTime time.Time) {
	if i.state.Guest == lifecycle.GuestEnded {
		return
	}
	if endTime.After(i.expectedShutdownEnd) {
		i.expectedShutdownEnd = endTime
	}
	// The guest reads the warning under the same mutex, so the word is stored first.
	if word := i.getTrailingWordLocked(wordExpectedShutdownEnd); word != nil {
		*word = uint64(i.expectedShutdownEnd.UnixNano())
	}
	// The supervisor's counter is positive, because run has not returned.
	command := vmrecord.ExpectShutdown(i.record.BootID, endTime)
	i.group.Go(func() {
		ctx, cancel := context.WithDeadline(i.Supervisor.ctx, endTime)
		defer cancel()
		if _, err := i.proposeUntilDecided(ctx, i.key.VM, command); err != nil {
			i.logger.Warn("recording the warning of a restart failed", "error", err)
		}
	})
}

func (i *instance) isSuspensionExpectedLocked() bool {
	return i.warning.IsSuspensionExpected || i.state.Outgoing.Step != "" && i.outgoing.isSuspension()
}

func (i *instance) serveWarnings() {
	i.prober.Warnings.Serve(i.ctx, i.guest.DeliverPackets, func() (guestcheck.Warning, bool) {
		i.mu.Lock()
		defer i.mu.Unlock()
		warning := guestcheck.Warning{State: guestcheck.StateRunning, RestartTime: i.warning.RestartTime.UTC(), VM: i.name, Host: i.Local.Name, Epoch: i.key.Epoch}
		i.describeEndpointsLocked(&warning)
		warning.DrainEndTime = i.record.Drain.EndTime.UTC()
		switch {
		case !warning.RestartTime.IsZero():
			warning.State = guestcheck.StateRestartExpected
		case i.record.IsDraining():
			warning.State = guestcheck.StateDraining
		case i.isSuspensionExpectedLocked():
			warning.State = guestcheck.StateSuspendExpected
		case i.warning.IsMoveComing || i.state.Outgoing.Step != "":
			warning.State = guestcheck.StateMoveComing
		case i.continuesGuest():
			warning.State = guestcheck.StateMoved
		}
		return warning, i.state.Guest == lifecycle.GuestRunning
	})
}

// ShutDownForRestart presses the power button of a running guest and aborts its pre-copy. It reports whether it
// has done so. When the guest has powered off, its VM restarts on another host. It stays movable until then.
func (s *Supervisor) ShutDownForRestart(key migration.Key) bool {
	i, err := s.getInstance(key)
	if err != nil {
		return false
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.powerButton == nil || i.state.Guest != lifecycle.GuestRunning || i.ctx.Err() != nil {
		return false
	}
	if o := i.getOutgoingLocked(); o != nil {
		o.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.Canceled, Epoch: o.targetKey.Epoch, Err: ErrShuttingDown})
	}
	button := i.powerButton
	i.restartPressTime = time.Now()
	i.watchers.Go(func() {
		ctx, cancel := context.WithTimeout(i.ctx, restartShutdownTime)
		defer cancel()
		i.logger.Info("pressed the power button before the deadline", "error", button.PressPowerButton(ctx))
		for workqueue.Sleep(ctx, powerButtonInterval) == nil && i.needsPowerButton() {
			_ = button.PressPowerButton(ctx) // The next press repeats a failed one.
		}
	})
	return true
}

// needsPowerButton is false for a guest that has missed the button and can be saved after all.
func (i *instance) needsPowerButton() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return !i.warning.RestartTime.IsZero() && i.state.Outgoing.Step == ""
}

func (i *instance) isShuttingDownForRestartLocked() bool {
	return !i.restartPressTime.IsZero() && time.Since(i.restartPressTime) < restartShutdownTime
}
