package vmrecord

import (
	"cmp"
	"maps"
	"reflect"
	"time"
)

// UndoTarget is what an undo gives a VM.
type UndoTarget struct {
	// Former and Applied are the specs before and after the rollout that it reverts.
	Former  Spec `cbor:"1,keyasint"`
	Applied Spec `cbor:"2,keyasint"`
	// Snapshot is empty if that rollout has kept the disk.
	Snapshot string `cbor:"3,keyasint,omitempty"`
	// FormerNext has the resources that were pending beside Former, or is nil.
	FormerNext *Spec `cbor:"4,keyasint,omitempty"`
}

// GetUpdateTime orders the updates of different VMs. An undo does not make its update a later one.
func (r *Rollout) GetUpdateTime() time.Time { return cmp.Or(r.UndoneTime, r.StartTime) }

// CanUndo reports whether an undo has an effect. It cancels an active rollout, reverts the change that the update has left, and
// repeats a failed undo.
func (r *Rollout) CanUndo() bool {
	if r.Phase == RolloutRolledBack {
		return r.IsUndo || r.Target != nil
	} else if r.IsUndo {
		return r.Phase == RolloutFailed
	}
	return r.Phase != RolloutRollingBack
}

// GetEarlierChange returns the Rollout.Target for a further rollout of the update id, which is nil unless that has changed the VM.
func (r *Record) GetEarlierChange(id string) *UndoTarget {
	if r.Rollout == nil || r.Rollout.ID != id || r.Rollout.IsUndo || !r.Rollout.CanUndo() {
		return nil
	}
	return r.GetUndoTarget()
}

// GetUndoTarget takes a record with a rollout, and returns the state before the first one of that update. It returns nil after an undo of version 4.
func (r *Record) GetUndoTarget() *UndoTarget {
	rollout := r.Rollout
	if rollout.IsUndo || rollout.Phase == RolloutRolledBack && rollout.Target != nil {
		return rollout.Target
	}
	target := &UndoTarget{Former: *rollout.FormerSpec, Applied: r.GetDesiredSpec(), Snapshot: rollout.Snapshot, FormerNext: rollout.FormerNextSpec}
	if earlier := rollout.Target; earlier != nil {
		target.Former, target.FormerNext, target.Snapshot = earlier.Former, earlier.FormerNext, cmp.Or(earlier.Snapshot, target.Snapshot)
	}
	if rollout.AppliedSpec != nil {
		target.Applied = *rollout.AppliedSpec
	} else { // Any setting may be that rollout's. Reverting these two could delete snapshots or admit clients.
		target.Applied.SnapshotSchedule, target.Applied.Ingress = target.Former.SnapshotSchedule, target.Former.Ingress
	}
	return target
}

// getNextSpecAfterUndo returns the resources that are pending again once r has given the VM its spec. It returns nil unless r is
// an undo, or if a request has changed the resources since the update.
func (r *Rollout) getNextSpecAfterUndo() *Spec {
	if !r.IsUndo || r.Target == nil {
		return nil
	}
	former := r.Target.Former
	if former.DiskBytes = r.Spec.DiskBytes; !former.HasEqualResources(*r.Spec) {
		return nil
	}
	return r.Target.FormerNext
}

// RevertSpec returns current with the former value of each setting, label and option that no later request has changed.
func (t UndoTarget) RevertSpec(current Spec) Spec {
	reverted, former, applied := current, reflect.ValueOf(t.Former), reflect.ValueOf(t.Applied)
	for field, value := range reflect.ValueOf(&reverted).Elem().Fields() {
		if reflect.DeepEqual(value.Interface(), applied.FieldByIndex(field.Index).Interface()) {
			value.Set(former.FieldByIndex(field.Index))
		}
	}
	reverted.Labels = revertPairs(current.Labels, t.Former.Labels, t.Applied.Labels)
	reverted.DriverOptions = revertPairs(current.DriverOptions, t.Former.DriverOptions, t.Applied.DriverOptions)
	return reverted
}

func revertPairs(current, former, applied map[string]string) map[string]string {
	isUnchanged := func(key string) bool {
		value, exists := current[key]
		appliedValue, wasApplied := applied[key]
		return value == appliedValue && exists == wasApplied
	}
	reverted := map[string]string{}
	maps.Copy(reverted, current)
	maps.DeleteFunc(reverted, func(key, _ string) bool { return isUnchanged(key) })
	for key, value := range former {
		if isUnchanged(key) {
			reverted[key] = value
		}
	}
	if len(reverted) == 0 {
		return nil
	}
	return reverted
}

// IsNeededByRollout reports whether the active rollout may still read the snapshot name.
func (r *Record) IsNeededByRollout(name string) bool {
	return r.Rollout.IsActive() && (r.Rollout.Snapshot == name || r.Rollout.Target != nil && r.Rollout.Target.Snapshot == name)
}
