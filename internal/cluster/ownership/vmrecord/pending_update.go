package vmrecord

import "time"

// PendingUpdate is a rolling update that has selected a VM, and has not begun a rollout of it since. It shows that the
// VM's Rollout is not part of the latest update, even if that update has failed before any rollout.
type PendingUpdate struct {
	ID string `cbor:"1,keyasint,omitempty"`
	// StartTime is zero if only the abandonment of the VM's Rollout was recorded.
	StartTime time.Time `cbor:"2,keyasint,omitzero"`
	// IsAbandoned reports that a later manifest no longer has the update's change of the VM.
	IsAbandoned bool `cbor:"3,keyasint,omitempty"`
}

// SetPendingUpdate records that the update id has selected the VM. With isAbandoned it has no effect if another update has done so since.
func SetPendingUpdate(id string, isAbandoned bool) Command {
	now := time.Now()
	return Command{Operation: operationSetPendingUpdate, Time: now, PendingUpdate: PendingUpdate{ID: id, StartTime: now, IsAbandoned: isAbandoned}}
}

func (r *Record) setPendingUpdate(update PendingUpdate) error {
	latestID := r.PendingUpdate.ID
	if latestID == "" && r.Rollout != nil {
		latestID = r.Rollout.ID
	}
	switch {
	case r.Intent == IntentDeleted, update.IsAbandoned && update.ID != latestID:
		return errNoChange
	case update.IsAbandoned:
		update.StartTime = r.PendingUpdate.StartTime
	}
	r.PendingUpdate = update
	return nil
}
