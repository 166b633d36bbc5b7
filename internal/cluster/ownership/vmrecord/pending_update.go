package vmrecord

import (
	"cmp"
	"time"
)

// PendingUpdate is a rolling update that has selected a VM, and has not begun a rollout of it since. It shows that the
// VM's Rollout is not part of the latest update, even if that update has failed before any rollout.
type PendingUpdate struct {
	ID string `cbor:"1,keyasint,omitempty"`
	// StartTime is zero if only the abandonment of the VM's Rollout was recorded.
	StartTime time.Time `cbor:"2,keyasint,omitzero"`
	// IsAbandoned reports that a later manifest no longer has the update's change of the VM.
	IsAbandoned bool `cbor:"3,keyasint,omitempty"`
	// HasNoRollout reports that the update changes the VM's spec directly, and so never completes a rollout of it.
	HasNoRollout bool `cbor:"4,keyasint,omitempty"`
}

// ConvertForReplacement returns the update for the VM that replaces the one of u, and so needs no rollout.
func (u PendingUpdate) ConvertForReplacement() PendingUpdate {
	u.HasNoRollout = u.ID != ""
	return u
}

// SetPendingUpdate records that update has selected the VM. It has no effect unless rolloutTime is the StartTime of the VM's
// rollout, or zero without one, and an abandoned update has none if another has selected the VM since.
func SetPendingUpdate(update PendingUpdate, rolloutTime time.Time) Command {
	update.StartTime = time.Now()
	return Command{Operation: operationSetPendingUpdate, Time: update.StartTime, PendingUpdate: update, Rollout: &Rollout{StartTime: rolloutTime}}
}

func (r *Record) setPendingUpdate(command Command) error {
	update, current, observed := command.PendingUpdate, cmp.Or(r.Rollout, &Rollout{}), cmp.Or(command.Rollout, &Rollout{})
	switch latestID := cmp.Or(r.PendingUpdate.ID, current.ID); {
	case r.Intent == IntentDeleted, !current.StartTime.Equal(observed.StartTime), update.IsAbandoned && update.ID != latestID:
		return errNoChange
	case update.IsAbandoned:
		update.StartTime = r.PendingUpdate.StartTime
	}
	r.PendingUpdate = update
	return nil
}
