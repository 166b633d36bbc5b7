package evacuation

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/network/linksched"
)

var errNoticeEnded = errors.New("the host is no longer leaving")

// executeDecision does not block. It ignores the errors of a migration that has just ended or reached its cutover.
func (e *Evacuator) executeDecision(snapshot *Snapshot, decision Decision, deadline time.Time) {
	if decision.ReservedRate > 0 {
		e.Link.LimitGuests(linksched.Egress, decision.ReservedRate)
	}
	e.reservations.setWaiting(listUnreserved(decision.Plan.Saved), listUnreserved(decision.Plan.AtRisk))
	e.mu.Lock()
	// A busy target may use up half of the plan's slack, because both times are estimates.
	if e.linkDeadline = (time.Time{}); !deadline.IsZero() {
		e.linkDeadline = time.Now().Add((snapshot.TimeToDeadline - StopMargin - decision.Plan.Duration) / 2)
	}
	for key, assigned := range decision.Assignments {
		if m := e.migrations[key]; m != nil {
			m.assignment = assigned
		}
	}
	e.mu.Unlock()
	for _, vm := range snapshot.VMs {
		if assigned := decision.Assignments[vm.Key]; vm.Outgoing != nil {
			if e.Supervisor.SetStrategy(vm.Key, assigned.Strategy); vm.IsManaged && vm.isTransferring() && assigned.Rank != vm.Outgoing.Rank {
				e.Supervisor.SetRank(vm.Key, assigned.Rank)
			}
		}
	}
	for _, action := range decision.Actions {
		e.executeAction(action, decision.Assignments[action.VM.Key], deadline)
	}
}

func (e *Evacuator) executeAction(action Action, assigned Assignment, deadline time.Time) {
	switch vm := action.VM; action.Kind {
	case ActionLoad:
		e.lastLoadTime = time.Now()
		e.startMigration(action, assigned, deadline)
	case ActionStart:
		e.Logger.Debug("transfer starts", "vm", vm.Record.Spec.Name, "rank", assigned.Rank, "bytes", assigned.Lease.Bytes, "early", action.IsEarly, "idle_fraction", e.meter.idleFraction)
		e.meter.restartSample()
		if e.lastStartTime = time.Now(); vm.isQueued() {
			e.mu.Lock()
			if m := e.migrations[vm.Key]; m != nil {
				m.isEarly = action.IsEarly
			}
			e.mu.Unlock()
			_ = e.Supervisor.DequeueMigration(vm.Key, assigned.Rank)
		} else {
			e.startMigration(action, assigned, deadline)
		}
	case ActionCancel:
		if errors.Is(action.Reason, errPreempted) {
			totalBytes := vm.estimateTotalBytes(e.Link.GetAverageRate())
			e.updateAttempts(vm, func(a *Attempts) { a.PreemptedBytes = max(a.PreemptedBytes, totalBytes) })
		}
		_ = e.Supervisor.CancelMigration(vm.Key, action.Reason)
	case ActionRetarget:
		e.mu.Lock()
		defer e.mu.Unlock()
		if m := e.migrations[vm.Key]; m != nil && time.Since(m.retargetTime) > linksched.LeaseLifetime {
			m.retargetTime = time.Now()
			e.group.Go(func() { e.replaceTarget(vm, action.Reason) })
		}
	}
}

func (e *Evacuator) updateAttempts(vm *VM, update func(*Attempts)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	attempts := e.attempts[vm.Key]
	update(&attempts)
	e.attempts[vm.Key] = attempts
}

// listUnreserved omits queued VMs, whose targets have allocated their memory.
func listUnreserved(transfers []Transfer) (records []vmrecord.Record) {
	for _, transfer := range transfers {
		if vm := transfer.state; vm.isWaiting() && !vm.isQueued() {
			records = append(records, vm.Record)
		}
	}
	return records
}

func (e *Evacuator) startMigration(action Action, assigned Assignment, deadline time.Time) {
	vm := action.VM
	request := supervisor.MigrationRequest{
		Key: vm.Key, Target: vm.Target.Owner, Deadline: getTransferDeadline(deadline), Rank: assigned.Rank, Queued: action.Kind == ActionLoad, Strategy: assigned.Strategy,
	}
	m := &managedMigration{assignment: assigned, isEarly: action.IsEarly, isQueued: request.Queued, startTime: time.Now(), startPacketCount: vm.SentPacketCount}
	e.reservations.takeReservation(vm.Key.VM)
	e.mu.Lock()
	e.migrations[vm.Key] = m
	e.mu.Unlock()
	e.group.Go(func() {
		request.Target = e.selectTarget(vm, assigned, action.BusyTargets)
		if !assigned.Lease.HasLoad || vm.Standby.IsHolder(request.Target.Host) || e.admitLoad(vm, assigned, request.Target) {
			ctx, releaseLease := context.WithCancel(e.ctx)
			defer releaseLease()
			e.group.Go(func() { e.holdLease(ctx, m, request.Target) })
			_ = e.migrateInstance(request) // After a failure the next plan includes the VM again.
		}
		e.mu.Lock()
		delete(e.migrations, vm.Key)
		e.endShortageLocked(vm.Key)
		e.mu.Unlock()
		e.Wake()
	})
}

// migrateInstance runs a migration and records what its outcome shows about the target.
func (e *Evacuator) migrateInstance(request supervisor.MigrationRequest) error {
	request.FailureCount = e.reservations.getFailureCount(request.Target.Host)
	_, err := e.Supervisor.Migrate(e.ctx, request)
	switch {
	case err == nil:
		e.reservations.clearFailures(request.Target.Host)
	case errors.Is(err, errPreempted), errors.Is(err, errMemoryPreempted), errors.Is(err, errNoticeEnded), errors.Is(err, supervisor.ErrShuttingDown), errors.Is(err, placement.ErrNoCapacity):
	default:
		e.reservations.avoidTarget(request.Target.Host)
	}
	return err
}

// replaceTarget aborts the pre-copy of vm, provided that another host has room for it and receives no urgent
// disk copy. A degraded target is replaced only by a healthy one.
func (e *Evacuator) replaceTarget(vm *VM, reason error) {
	record := vm.Record
	excluded := append(e.reservations.listExcluded(record, false), vm.Target.Host)
	if errors.Is(reason, errTargetDegraded) {
		if !slices.ContainsFunc(e.Placer.Members.ListMembers(), placement.IsPreferred) {
			return
		}
		excluded = append(excluded, e.listDegradedHosts()...)
	}
	replacement, err := e.Placer.ReserveMemory(e.ctx, e.getSearchDemand(record), excluded...)
	if err != nil {
		return
	}
	_, err = e.Placer.ReserveMemoryUnlessBusy(e.ctx, replacement.Host, supervisor.GetDemand(record, true))
	// The reservation loop takes over once the VM waits again.
	e.Placer.CancelReservation(e.ctx, replacement.Host, record.ID)
	if errors.Is(err, placement.ErrLinkBusy) {
		return
	}
	if !errors.Is(reason, errUrgentCopy) {
		e.updateAttempts(vm, func(a *Attempts) { a.RetargetCount, a.AbandonedRate = a.RetargetCount+1, vm.Target.Rate })
	}
	if status, err := e.Supervisor.GetInstanceStatus(vm.Key); err == nil && status.Outgoing != nil && status.Outgoing.Epoch == vm.Outgoing.Epoch {
		_ = e.Supervisor.CancelMigration(vm.Key, reason)
	}
}

// cancelQueued follows the end of a notice. It reports whether any migration is still running.
func (e *Evacuator) cancelQueued() bool {
	e.mu.Lock()
	migrationCount := len(e.migrations)
	e.mu.Unlock()
	if migrationCount == 0 {
		return false
	}
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Outgoing != nil && instance.Outgoing.Queued {
			_ = e.Supervisor.CancelMigration(instance.Key, errNoticeEnded) // It fails if the migration has ended.
		}
	}
	return true
}
