package evacuation

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/memory/migration"
)

// reportShortage records, once per instance, that a VM has nowhere to go.
func (e *Evacuator) reportShortage(record vmrecord.Record, reason error) {
	key := migration.Key{VM: record.ID, Epoch: record.Epoch}
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, reported := e.shortages[key]; reported || !e.leaving || !errors.Is(reason, placement.ErrNoCapacity) {
		return
	}
	e.Logger.Warn("no target for VM", "vm", record.Spec.Name, "error", reason)
	e.shortages[key] = fmt.Sprintf("cannot leave host %s: %v", record.Owner.Name, reason)
	e.reports.Add(key)
}

func (e *Evacuator) endShortage(record vmrecord.Record) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.endShortageLocked(migration.Key{VM: record.ID, Epoch: record.Epoch})
}

// endShortageLocked withdraws the report about key, if there is one.
func (e *Evacuator) endShortageLocked(key migration.Key) {
	if _, reported := e.shortages[key]; reported {
		delete(e.shortages, key)
		e.reports.Add(key)
	}
}

// endAdoptedShortages withdraws the reports of an earlier agent, whose drain or notice has ended with it. A running
// VM has no other wait reason.
func (e *Evacuator) endAdoptedShortages() {
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Running && instance.Record.WaitReason != "" {
			e.reports.Add(instance.Key)
		}
	}
}

// isUnplaced is false for a VM whose first search for a target is still in progress.
func (e *Evacuator) isUnplaced(key migration.Key) bool {
	e.mu.Lock()
	_, reported := e.shortages[key]
	e.mu.Unlock()
	return reported && e.reservations.needsReservation(key.VM)
}

func (e *Evacuator) describeMissedDeadline(key migration.Key) string {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, reported := e.shortages[key]; reported {
		return fmt.Sprintf("the deadline of host %s came while no other host had room", e.Supervisor.Local.Name)
	}
	return fmt.Sprintf("the deadline of host %s came before the migration ended", e.Supervisor.Local.Name)
}

// commitShortage makes the VM's record agree with e.shortages.
func (e *Evacuator) commitShortage(ctx context.Context, key migration.Key) error {
	e.mu.Lock()
	reason, reported := e.shortages[key]
	e.mu.Unlock()
	command := vmrecord.EndWait(key.Epoch)
	if reported {
		command = vmrecord.ReportWait(key.Epoch, vmrecord.EventCapacityNeeded, reason)
	}
	_, err := vmrecord.Type.Propose(ctx, e.Groups, key.VM, command)
	if multiraft.IsRejected(err) || errors.Is(err, multiraft.ErrGroupNotFound) {
		return nil
	}
	return err
}
