package vmrecord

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

// recordShutdown applies the Shutdown of a command that removes the owner.
func (r *Record) recordShutdown(command Command) {
	r.LastShutdown, r.ShutdownTimeout = command.Shutdown, 0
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
