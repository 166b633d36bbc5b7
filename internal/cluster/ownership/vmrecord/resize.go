package vmrecord

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
)

// After maxFailoverStartFailures, a failover tries the pending resources, which may be the correction.
const maxFailoverStartFailures = 3

// GetDesiredSpec returns the spec of the latest update.
func (r *Record) GetDesiredSpec() Spec {
	if r.NextSpec == nil {
		return r.Spec
	}
	return r.Spec.WithResources(*r.NextSpec)
}

// WithResources returns s with those fields of other that can change only between two guests.
func (s Spec) WithResources(other Spec) Spec {
	s.MemoryBytes, s.DiskBytes, s.DriverOptions, s.Boot = other.MemoryBytes, other.DiskBytes, other.DriverOptions, other.Boot
	return s
}

// ValidateUpdate returns ErrInvalidSpec unless a VM can change from s to next.
func (s Spec) ValidateUpdate(next Spec) error {
	switch {
	case s.Name != next.Name || s.Image != next.Image || s.Driver != next.Driver:
		return fmt.Errorf("%w: an update cannot change the image or the driver of VM %s; use evac apply", ErrInvalidSpec, s.Name)
	case next.DiskBytes < s.DiskBytes:
		return fmt.Errorf("%w: the disk of VM %s cannot shrink from %s to %s", ErrInvalidSpec, s.Name, units.FormatBytes(s.DiskBytes), units.FormatBytes(next.DiskBytes))
	}
	return nil
}

func (r *Record) setDesiredSpec(desired Spec) {
	// An update that leaves the resources alone does not apply pending ones in a failover.
	if !r.HasOwner() && !r.IsSuspended() && !r.GetDesiredSpec().HasEqualResources(desired) {
		r.Spec = desired
	}
	if r.Spec, r.NextSpec = desired.WithResources(r.Spec), nil; !r.Spec.HasEqualResources(desired) {
		r.NextSpec = new(Spec{}.WithResources(desired))
	}
}

// Restart shuts down the guest of bootID like a stop, after which the VM is to run again. It has no effect on a later guest.
func Restart(revision uint64, bootID ids.BootID, shutdownTimeout time.Duration) Command {
	return Command{Operation: operationRestart, Time: time.Now(), Revision: revision, BootID: bootID, ShutdownTimeout: shutdownTimeout, IsCounted: true}
}

func (r *Record) beginRestart(command Command) error {
	switch {
	case r.IsRestarting:
		return r.shortenShutdown(command)
	case r.Intent != IntentRunning:
		return newStateError("VM %s is not running; run evac vm start %[1]s", r.Spec.Name)
	case r.IsSuspended() && r.BootID == command.BootID: // settleSuspension ends the guest.
		if err := r.requireRevision(command); err != nil {
			return err
		}
	case !r.HasOwner() && !r.IsSuspended() && r.NextSpec != nil && command.AppliesNextSpec:
		err := r.requireRevision(command)
		if err == nil {
			r.applyNextSpec(true)
			r.WaitReason, r.FailureCount = "", 0
		}
		return err
	case !r.Booted || r.BootID != command.BootID:
		return errNoChange
	case r.Revision != command.Revision:
		return r.newConflict("revision %d is not current", command.Revision)
	}
	r.Intent, r.IsRestarting, r.ShutdownTimeout, r.FailureCount = IntentStopped, true, command.ShutdownTimeout, 0
	return nil
}

// isFailingOver reports whether the previous guest ended neither on request nor by its own fault.
func (r *Record) isFailingOver() bool {
	return !r.RestartCause.IsGuestFailure() && !slices.Contains([]Cause{"", CauseRequested, CauseStartFailure}, r.RestartCause)
}

// prepareNextGuest follows each change. A failover boots the resources that the lost guest had, because
// the next ones are untested and may fit nowhere.
func (r *Record) prepareNextGuest(command Command) {
	if r.HasOwner() || r.IsSuspended() {
		return
	}
	if r.Intent != IntentRunning || command.Cause.IsGuestFailure() ||
		command.Cause == CauseStartFailure && (!r.isFailingOver() || r.FailureCount >= maxFailoverStartFailures) {
		r.applyNextSpec(command.KeepsFormerSpec)
	}
	if r.IsRestarting {
		r.Intent, r.IsRestarting, r.RestartCause = IntentRunning, false, CauseRequested
	}
	if r.Intent != IntentRunning {
		r.FormerSpec = nil
	}
	r.Platform = Platform{}
}

func (r *Record) applyNextSpec(keepsFormerSpec bool) {
	if keepsFormerSpec && r.NextSpec != nil {
		r.FormerSpec = new(Spec{}.WithResources(r.Spec))
	}
	r.Spec, r.NextSpec = r.GetDesiredSpec(), nil
}

// ClaimRevision changes only the counters, so that every other request for the same revision is refused.
// It precedes a step that cannot be undone.
func ClaimRevision(revision uint64) Command {
	return Command{Operation: operationClaimRevision, Time: time.Now(), Revision: revision, IsCounted: true}
}

func (r *Record) requireRevision(command Command) error {
	if r.Revision != command.Revision {
		return r.newConflict("revision %d is not current", command.Revision)
	}
	return nil
}

// DeferResources gives a VM that has no owner at epoch the resources of its previous guest. Those that a restart
// had applied are pending again. reason says why they fit on no host.
func DeferResources(epoch ids.Epoch, reason string) Command {
	return Command{Operation: operationDeferResources, Time: time.Now(), Epoch: epoch, Message: reason}
}

// CanDeferResources reports whether the resources of the previous guest may fit where those of Spec do not.
func (r *Record) CanDeferResources() bool {
	former := r.FormerSpec
	return former != nil && !r.HasOwner() && (former.MemoryBytes < r.Spec.MemoryBytes ||
		former.MemoryBytes == r.Spec.MemoryBytes && !maps.Equal(former.DriverOptions, r.Spec.DriverOptions))
}

// deferResources keeps the size of the disk, with which a failed start may have attached it.
func (r *Record) deferResources(command Command) error {
	if !r.CanDeferResources() {
		return errNoChange
	}
	r.NextSpec = new(Spec{}.WithResources(r.GetDesiredSpec()))
	r.Spec.MemoryBytes, r.Spec.DriverOptions, r.FormerSpec = r.FormerSpec.MemoryBytes, r.FormerSpec.DriverOptions, nil
	r.appendEvent(command.Time, Event{Type: EventCapacityNeeded, Message: "it restarts with its former resources, and the new ones stay pending: " + command.Message})
	return nil
}
