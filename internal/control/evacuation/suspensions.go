package evacuation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// suspensionRetryDelay follows a failed suspension. A VM is no victim of a preemption for victimRetryDelay afterwards.
const (
	suspensionRetryDelay = 500 * time.Millisecond
	victimRetryDelay     = 10 * time.Second
)

var errSuspensionDue = errors.New("the VM would not arrive in time, and is suspended instead")

// suspensions is the state of a host's suspensions. Evacuator.mu guards it.
type suspensions struct {
	// running has a function that aborts each suspension for the deadline, and nil for each one of a preemption.
	running map[migration.Key]context.CancelCauseFunc
	// failures holds the latest failed suspension of each instance, for victimRetryDelay.
	failures      map[migration.Key]suspensionFailure
	failedHolders targetFailures
	// searchTimes holds since when each VM has had no target.
	searchTimes      map[migration.Key]time.Time
	maySuspendOthers bool
}

type suspensionFailure struct {
	time        time.Time
	lacksHolder bool
}

func newSuspensions() suspensions {
	return suspensions{running: map[migration.Key]context.CancelCauseFunc{}, failures: map[migration.Key]suspensionFailure{}, failedHolders: targetFailures{}}
}

// abortForDeadline follows the end or the postponement of a notice.
func (s *suspensions) abortForDeadline() {
	s.maySuspendOthers = false
	for _, abort := range s.running {
		if abort != nil {
			abort(errNoticeEnded)
		}
	}
}

// listExcludedHolders returns the holders that have failed twice, or once and are silent. Any other host needs every page.
func (e *Evacuator) listExcludedHolders() (excluded []ids.HostID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	failures := e.suspensions.failedHolders
	for _, host := range failures.listHosts(time.Now(), true) {
		if failures[host].count > 1 || e.getHostState(host).IsSuspect() {
			excluded = append(excluded, host)
		}
	}
	return excluded
}

// describeSuspensionLocked completes vm, and reports whether it is being suspended.
func (e *Evacuator) describeSuspensionLocked(vm *VM) (isRunning bool) {
	if failure, hasFailed := e.suspensions.failures[vm.Key]; hasFailed {
		vm.Save.IsUnlikely, vm.IsSuspensionDelayed = vm.Save.IsUnlikely || failure.lacksHolder, time.Since(failure.time) < suspensionRetryDelay
	}
	_, isRunning = e.suspensions.running[vm.Key]
	return isRunning || vm.Outgoing != nil && vm.Outgoing.IsSuspension
}

// measureSearchTimes sets the SearchTime of the VMs of snapshot.
func (e *Evacuator) measureSearchTimes(snapshot *Snapshot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	searchTimes := map[migration.Key]time.Time{}
	for _, vm := range snapshot.VMs {
		if vm.Target.Host != 0 || vm.IsManaged || !vm.Running {
			continue
		}
		if searchTimes[vm.Key] = e.suspensions.searchTimes[vm.Key]; searchTimes[vm.Key].IsZero() {
			searchTimes[vm.Key] = time.Now()
		}
		vm.SearchTime = time.Since(searchTimes[vm.Key])
	}
	e.suspensions.searchTimes = searchTimes
}

// executeSuspensions does not block.
func (e *Evacuator) executeSuspensions(snapshot *Snapshot, planned suspensionPlan, liveRate float64) {
	e.mu.Lock()
	e.suspensions.maySuspendOthers = planned.maySuspendOthers
	e.mu.Unlock()
	if len(snapshot.Suspending) > 0 { // Suspensions begin late, so the guests leave them what they can.
		e.Link.LimitGuests(linksched.Egress, max(liveRate, snapshot.getBestRate()))
	}
	for vm := range planned.expected {
		if vm.Save.Holder == 0 {
			e.Supervisor.RequestSaveOffers(vm.Key, e.listExcludedHolders())
		}
	}
	for index, vm := range planned.due {
		if vm.Outgoing != nil {
			e.updateAttempts(vm, func(a *Attempts) { a.WasCanceledAsLate = true })
			_ = e.Supervisor.CancelMigration(vm.Key, errSuspensionDue) // It fails from the cutover on.
		} else if !vm.IsManaged {
			e.updateAttempts(vm, func(a *Attempts) { a.WasCanceledAsLate = false })
			reason := fmt.Sprintf("it cannot move before the deadline of host %s", e.Supervisor.Local.Name)
			rank := snapshot.getSuspensionRank(vm, len(snapshot.Suspending)+index)
			e.startSuspension(supervisor.SuspensionRequest{Key: vm.Key, Rank: rank, Reason: reason}, true)
		}
	}
}

// startSuspension does nothing if the instance is being suspended.
func (e *Evacuator) startSuspension(request supervisor.SuspensionRequest, isForDeadline bool) {
	request.ExcludedHolders = e.listExcludedHolders()
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, isRunning := e.suspensions.running[request.Key]; isRunning || e.ctx.Err() != nil {
		return
	}
	ctx, abort := context.WithCancelCause(e.ctx)
	if e.suspensions.running[request.Key] = nil; isForDeadline {
		e.suspensions.running[request.Key] = abort
	}
	e.group.Go(func() {
		defer e.Wake()
		defer abort(nil)
		holder, err := e.Supervisor.SuspendInstance(ctx, request)
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.suspensions.running, request.Key)
		if err == nil {
			e.endShortageLocked(request.Key)
		} else if ctx.Err() == nil {
			e.Logger.Warn("a suspension has failed", "vm_id", request.Key.VM, "error", err)
			e.suspensions.addFailure(request.Key, holder, err)
		}
	})
}

func (s *suspensions) addFailure(key migration.Key, holder ids.HostID, err error) {
	now := time.Now()
	for other, failure := range s.failures {
		if now.Sub(failure.time) > victimRetryDelay {
			delete(s.failures, other)
		}
	}
	s.failures[key] = suspensionFailure{time: now, lacksHolder: errors.Is(err, supervisor.ErrNoHolder)}
	if errors.Is(err, supervisor.ErrAborted) {
		s.failedHolders.addFailure(holder, now)
	}
}

// listVictims returns the running instances that a VM of priority may suspend.
func (e *Evacuator) listVictims(instances []supervisor.InstanceStatus, priority int32) (victims []supervisor.InstanceStatus) {
	excluded := e.listExcludedHolders()
	for _, instance := range instances {
		e.mu.Lock()
		hasFailed := time.Since(e.suspensions.failures[instance.Key].time) < victimRetryDelay
		e.mu.Unlock()
		if instance.Movable && instance.Record.Spec.Priority < priority && !hasFailed && e.Supervisor.GetSaveOption(instance.Key, excluded).IsPossible {
			victims = append(victims, instance)
		}
	}
	return victims
}

func (e *Evacuator) maySuspendOthers() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.suspensions.maySuspendOthers
}
