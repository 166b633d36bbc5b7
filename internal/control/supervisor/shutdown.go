package supervisor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/lifecycle"
	"evac/internal/vm/driver"
)

// powerButtonInterval is how often the power button is pressed, because a guest ignores it while it boots.
const powerButtonInterval = 2 * time.Second

// superviseShutdown ends the guest when its VM should not run. The guest stays movable meanwhile, and
// its next host starts the timeout again. A start before the timeout cancels the forced stop.
func (i *instance) superviseShutdown() {
	var requestTime time.Time
	for delay := time.Duration(0); i.intentChanged.Wait(i.ctx, delay); {
		record := i.getRecord()
		if record.Epoch != i.key.Epoch || record.Intent == vmrecord.IntentRunning {
			requestTime, delay = time.Time{}, 0
			continue
		}
		if requestTime.IsZero() {
			requestTime = time.Now()
		}
		delay = i.advanceShutdown(requestTime, record.ShutdownTimeout)
	}
}

// advanceShutdown returns the time until it must be called again, or zero after it has stopped the guest.
func (i *instance) advanceShutdown(requestTime time.Time, timeout time.Duration) time.Duration {
	deadline := requestTime.Add(timeout)
	i.mu.Lock()
	button, isBooting := i.powerButton, i.incoming == nil && i.state.Guest == lifecycle.GuestStarting
	i.shutdownDeadline = deadline
	i.mu.Unlock()
	delay := min(time.Until(deadline), powerButtonInterval)
	switch {
	case button == nil || isBooting || timeout == 0:
		i.requestStop(&stopReason{message: "a stop was requested"})
		return 0
	case delay <= 0:
		i.requestStop(&stopReason{shutdown: vmrecord.ShutdownTimedOut, message: fmt.Sprintf("the guest did not shut down within %v and was killed", timeout)})
		return 0
	}
	// A hung guest process must not delay a forced stop.
	i.watchers.Go(func() {
		ctx, cancel := context.WithTimeout(i.ctx, delay)
		defer cancel()
		if err := button.PressPowerButton(ctx); err != nil {
			i.logger.Debug("pressing the power button failed", "error", err)
		}
	})
	return delay
}

// getExitReason interprets the error of a guest that has ended. A power-off leaves the VM stopped, unless
// it answers a stop request, which a start may have followed since, or the warning of a restart.
func (i *instance) getExitReason(err error) *stopReason {
	if errors.Is(err, driver.ErrPanicked) {
		return &stopReason{cause: vmrecord.CauseGuestPanic, message: err.Error()}
	} else if !errors.Is(err, driver.ErrPoweredOff) {
		return &stopReason{cause: vmrecord.CauseGuestExit, message: err.Error()}
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Now().Before(i.shutdownDeadline) {
		return &stopReason{shutdown: vmrecord.ShutdownOnRequest, message: "the guest shut down on request"}
	}
	if i.record.Intent == vmrecord.IntentRunning && (!i.warning.RestartTime.IsZero() || i.isShuttingDownForRestartLocked() || time.Now().Before(i.expectedShutdownEnd)) {
		if !i.isShutdownCounted {
			i.isShutdownCounted = true
			i.deadlineShutdownCount.Add(1)
		}
		return &stopReason{cause: vmrecord.CauseMissedDeadline, message: "the guest shut down before the deadline of host " + i.Local.Name}
	}
	return &stopReason{shutdown: vmrecord.ShutdownByGuest, message: driver.ErrPoweredOff.Error()}
}

// CountDeadlineShutdowns returns how many guests have powered off on this host because a restart was expected.
func (s *Supervisor) CountDeadlineShutdowns() int { return int(s.deadlineShutdownCount.Load()) }

// preferExitReason returns the guest's own cause if it ends soon, and otherwise err. An operation on the memory of
// a guest that is exiting fails before the driver reports the exit.
func (i *instance) preferExitReason(err error) error {
	ctx, cancel := context.WithTimeout(i.ctx, auditTimeout)
	defer cancel()
	if i.waitForSignal(ctx, i.guest.Done()) == nil {
		return i.getExitReason(i.guest.Err())
	}
	return err
}
