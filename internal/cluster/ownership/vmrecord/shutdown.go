package vmrecord

import (
	"time"

	"evac/internal/base/ids"
)

// MaxShutdownTimeout is the longest time that a guest gets to shut down.
const MaxShutdownTimeout = time.Hour

// Shutdown says how a guest with a power button ended. It is zero if the guest was not asked or failed.
type Shutdown uint8

// The values are part of the disk format.
const (
	// ShutdownOnRequest is a guest that powered off when it was asked to.
	ShutdownOnRequest Shutdown = iota + 1
	// ShutdownByGuest is a guest that powered off unasked, which stops its VM.
	ShutdownByGuest
	// ShutdownTimedOut is a guest that was killed after Record.ShutdownTimeout.
	ShutdownTimedOut
)

// ExpectShutdown records that the guest of bootID was told to expect a restart. Its power-off before endTime
// then does not stop the VM, under whichever owner or agent it happens.
func ExpectShutdown(bootID ids.BootID, endTime time.Time) Command {
	return Command{Operation: operationExpectShutdown, Time: time.Now(), BootID: bootID, EndTime: endTime}
}

func (r *Record) expectShutdown(command Command) error {
	if !r.Booted || r.BootID != command.BootID || !command.EndTime.After(r.ExpectedShutdownEnd) {
		return errNoChange
	}
	r.ExpectedShutdownEnd = command.EndTime
	return nil
}

// IsShuttingDown reports whether a guest has been asked to end, and has not ended yet.
func (r *Record) IsShuttingDown() bool { return r.Intent == IntentStopped && r.Booted }

// GetStopCancelTime returns when a start canceled a stop of the current guest, and otherwise a time in the distant past.
func (r *Record) GetStopCancelTime() time.Time { return r.CanceledStopEnd.Add(-MaxShutdownTimeout) }

// interpretPowerOff turns a power-off that answers a canceled stop into a restart, and replaces a ShutdownByGuest
// that ExpectShutdown covers by CauseMissedDeadline.
func (r *Record) interpretPowerOff(command Command) Command {
	if command.Shutdown != 0 && r.Intent == IntentRunning && command.Time.Before(r.CanceledStopEnd) {
		r.Intent, r.IsRestarting = IntentStopped, true
		if command.Shutdown == ShutdownByGuest {
			command.Shutdown, command.Message = ShutdownOnRequest, "the guest shut down on request"
		}
	}
	if command.Shutdown == ShutdownByGuest && r.Intent == IntentRunning && command.Time.Before(r.ExpectedShutdownEnd) {
		command.Shutdown, command.Cause, command.Message = 0, CauseMissedDeadline, "the guest shut down after the warning of a restart"
	}
	return command
}

// recordShutdown applies the Shutdown of a command that removes the owner.
func (r *Record) recordShutdown(command Command) {
	r.LastShutdown, r.ShutdownTimeout, r.CanceledStopEnd = command.Shutdown, 0, time.Time{}
	if command.Shutdown == ShutdownByGuest && r.Intent == IntentRunning {
		r.Intent = IntentStopped
		r.ChangeCount++
	}
}

// shortenShutdown applies a SetIntent that repeats the current intent. It can only shorten the timeout.
func (r *Record) shortenShutdown(command Command) error {
	if !r.HasOwner() || command.ShutdownTimeout >= r.ShutdownTimeout {
		return errNoChange
	}
	if r.Revision != command.Revision {
		return r.newConflict("revision %d is not current", command.Revision)
	}
	r.ShutdownTimeout = command.ShutdownTimeout
	return nil
}
