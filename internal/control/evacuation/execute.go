package evacuation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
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
			e.Supervisor.SetBehindSchedule(vm.Key, decision.IsBehindSchedule)
			e.Supervisor.SetDelegationUnreliable(vm.Key, vm.Standby.IsHolderUnreliable && vm.Standby.Holder != vm.Target.Host)
			e.Supervisor.SetShortOfTime(vm.Key, decision.IsShortOfTime)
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
		e.startSearch(action, e.replaceTarget)
	case ActionReserveOnwardRoom:
		e.startSearch(action, e.reserveOnwardRoom)
	}
}

// startSearch runs search in the background, at most once per LeaseLifetime for each migration and kind of action.
func (e *Evacuator) startSearch(action Action, search func(*VM, error)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if m := e.migrations[action.VM.Key]; m != nil && time.Since(m.searchTimes[action.Kind]) > linksched.LeaseLifetime {
		if m.searchTimes == nil {
			m.searchTimes = map[ActionKind]time.Time{}
		}
		m.searchTimes[action.Kind] = time.Now()
		e.group.Go(func() { search(action.VM, action.Reason) })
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
		OmitsRemoteBases: action.OmitsRemoteBases,
	}
	m := &managedMigration{assignment: assigned, isEarly: action.IsEarly, isQueued: request.Queued, startTime: time.Now(), startPacketCount: vm.SentPacketCount}
	e.reservations.takeReservation(vm.Key.VM)
	e.mu.Lock()
	e.migrations[vm.Key] = m
	e.mu.Unlock()
	e.group.Go(func() {
		request.Target = e.selectTarget(vm, assigned, action.BusyTargets)
		if e.admitMigration(vm, assigned, request.Target) {
			defer e.startMigrationLease(m, vm.Key, request.Target)()
			if e.migrateInstance(request) != nil { // The next plan includes the VM again.
				e.cancelOnwardRoom(m, vm.Key.VM)
			}
		}
		e.removeMigration(vm.Key)
	})
}

func (e *Evacuator) startLease(m *managedMigration, target ids.HostID, setPaused func(bool)) (release func()) {
	ctx, release := context.WithCancel(e.ctx)
	e.group.Go(func() { e.holdLease(ctx, m, target, setPaused) })
	return release
}

func (e *Evacuator) startMigrationLease(m *managedMigration, key migration.Key, target vmrecord.Owner) (release func()) {
	return e.startLease(m, target.Host, func(isPaused bool) { e.Supervisor.SetAwaitingGrant(key, isPaused) })
}

func (e *Evacuator) removeMigration(key migration.Key) {
	e.mu.Lock()
	delete(e.migrations, key)
	e.endShortageLocked(key)
	e.mu.Unlock()
	e.Wake()
}

// adoptMigrations manages the migrations that an operator, a quiet move or an earlier agent has begun. Under
// a deadline they would otherwise outrank the plan and keep their targets.
func (e *Evacuator) adoptMigrations(instances []supervisor.InstanceStatus) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, instance := range instances {
		outgoing := instance.Outgoing
		if outgoing != nil && instance.OutgoingDeadline.IsZero() {
			e.Supervisor.SetDeadline(getTransferDeadline(e.deadline))
		}
		if outgoing == nil || outgoing.IsSuspension || e.migrations[instance.Key] != nil {
			continue
		}
		m := &managedMigration{startTime: time.Now(), startPacketCount: instance.SentPacketCount}
		e.migrations[instance.Key] = m
		e.group.Go(func() {
			defer e.startMigrationLease(m, instance.Key, outgoing.Target)()
			if err := e.Supervisor.WaitForMigration(e.ctx, instance.Key, outgoing.Epoch); err != nil {
				e.recordOutcome(instance.Key.VM, outgoing.Target.Host, err)
				e.cancelOnwardRoom(m, instance.Key.VM)
			}
			e.removeMigration(instance.Key)
		})
	}
}

// cancelMovesToLeavingHosts keeps the guests of a host that stays. It cannot stop a move that has reached its cutover.
func (e *Evacuator) cancelMovesToLeavingHosts() {
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Outgoing == nil {
			continue
		}
		if target := e.describeTarget(instance); target.IsLeaving {
			_ = e.Supervisor.CancelMigration(instance.Key, fmt.Errorf("host %s %w", target.Name, errTargetLeaving))
		}
	}
}

// migrateInstance runs a migration and records what its outcome shows about the target.
func (e *Evacuator) migrateInstance(request supervisor.MigrationRequest) error {
	request.FailureCount = e.reservations.getFailureCount(request.Key.VM, request.Target.Host)
	_, err := e.Supervisor.Migrate(e.ctx, request)
	e.recordOutcome(request.Key.VM, request.Target.Host, err)
	return err
}

func (e *Evacuator) recordOutcome(vm ids.VMID, target ids.HostID, err error) {
	switch {
	case err == nil:
		e.reservations.clearFailures(target)
	case errors.Is(err, errPreempted), errors.Is(err, errMemoryPreempted), errors.Is(err, errSuspensionDue):
	case errors.Is(err, errNoticeEnded), errors.Is(err, supervisor.ErrShuttingDown), errors.Is(err, placement.ErrNoCapacity):
	case !errors.Is(err, supervisor.ErrAborted): // The guest has ended, for example by a stop, or the migration did not begin.
	case errors.Is(err, supervisor.ErrStartFailed), errors.Is(err, supervisor.ErrCanceled):
		// The cause may be the VM's alone. A target that fails to start two VMs reports its driver as unusable.
		e.reservations.avoidTargetFor(vm, target)
	default:
		e.reservations.avoidTarget(target)
	}
}

// replaceTarget aborts the pre-copy of vm, provided that another host has room for it and receives no urgent
// disk copy; a leaving target is worse than that copy. A degraded target is replaced only by a healthy one.
func (e *Evacuator) replaceTarget(vm *VM, reason error) {
	record := vm.Record
	excluded := append(e.reservations.listExcluded(record, false), vm.Target.Host)
	if errors.Is(reason, errTargetDegraded) {
		if !hoststate.IsAnyGossiped(e.Placer.Members, hoststate.State.IsPreferred) {
			return
		}
		excluded = append(excluded, e.listDegradedHosts()...)
	}
	replacement, err := e.Placer.ReserveMemory(e.ctx, e.getSearchDemand(record), excluded...)
	e.updateAttempts(vm, func(a *Attempts) { a.LacksOtherTarget = err != nil })
	if err != nil {
		return
	}
	_, err = e.Placer.ReserveMemoryUnlessBusy(e.ctx, replacement.Host, e.getEvacuationDemand(record))
	// The reservation loop takes over once the VM waits again.
	e.Placer.CancelReservation(e.ctx, replacement.Host, record.ID)
	if errors.Is(err, placement.ErrLinkBusy) && !errors.Is(reason, errTargetLeaving) {
		return
	}
	if !errors.Is(reason, errUrgentCopy) && !errors.Is(reason, errTargetLeaving) {
		e.updateAttempts(vm, func(a *Attempts) { a.RetargetCount, a.AbandonedRate = a.RetargetCount+1, vm.Target.Rate })
	}
	if errors.Is(reason, errTargetCongested) {
		e.updateAttempts(vm, func(a *Attempts) { a.CongestedHolder = vm.Target.Host })
	}
	e.cancelObservedMigration(vm, reason)
}

// cancelObservedMigration spares a migration that began after the snapshot of vm.
func (e *Evacuator) cancelObservedMigration(vm *VM, reason error) {
	if status, err := e.Supervisor.GetInstanceStatus(vm.Key); err == nil && status.Outgoing != nil && status.Outgoing.Epoch == vm.Outgoing.Epoch {
		_ = e.Supervisor.CancelMigration(vm.Key, reason)
	}
}

// cancelQueued follows the end of a notice. The other migrations continue as in a drain. It reports whether any migration is still running.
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
		e.Supervisor.SetStrategy(instance.Key, migration.StrategyThrottle)
		e.Supervisor.SetBehindSchedule(instance.Key, false)
		e.Supervisor.SetShortOfTime(instance.Key, false)
	}
	return true
}
