package evacuation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// suspensionRetryDelay follows a failed suspension.
const suspensionRetryDelay = 500 * time.Millisecond

var (
	errSuspensionDue = errors.New("the VM would not arrive in time, and is suspended instead")
	errHolderLeaving = errors.New("its holder has received a notice")
)

// suspensions is the state of a host's suspensions. Evacuator.mu guards it.
type suspensions struct {
	// running has a function that aborts each suspension for the deadline, and nil for each one of a preemption.
	running map[migration.Key]context.CancelCauseFunc
	// failures holds the latest failed suspension of each instance, for failureTTL.
	failures      map[migration.Key]suspensionFailure
	failedHolders targetFailures
	// searchTimes holds since when each VM has had no target.
	searchTimes map[migration.Key]time.Time
	// managed and waitTimes follow the latest suspensionPlan.
	managed   map[migration.Key]*managedSuspension
	waitTimes map[ids.VMID]time.Duration
}

type suspensionFailure struct {
	time time.Time
	// victimTime is when the instance may be a victim again, and abortCount counts its aborted suspensions.
	victimTime time.Time
	abortCount int
}

func newSuspensions() suspensions {
	return suspensions{
		running: map[migration.Key]context.CancelCauseFunc{}, failures: map[migration.Key]suspensionFailure{}, failedHolders: targetFailures{},
		managed: map[migration.Key]*managedSuspension{},
	}
}

// abortForDeadline follows the end or the postponement of a notice.
func (s *suspensions) abortForDeadline() {
	s.waitTimes = nil
	for _, abort := range s.running {
		if abort != nil {
			abort(errNoticeEnded)
		}
	}
}

// listExcludedHolders returns the holders that have failed twice, or once and are silent, and those that key has given up.
// Any other host needs every page.
func (e *Evacuator) listExcludedHolders(key migration.Key) (excluded []ids.HostID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if m := e.suspensions.managed[key]; m != nil {
		excluded = slices.Clone(m.formerHolders)
	}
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
	vm.IsSuspensionDelayed = time.Since(e.suspensions.failures[vm.Key].time) < suspensionRetryDelay
	if m := e.suspensions.managed[vm.Key]; m != nil && m.lease != nil && m.holder == vm.getSaveHolder() {
		vm.HolderLease = m.lease.reply
	}
	_, isRunning = e.suspensions.running[vm.Key]
	return isRunning || vm.isSuspending()
}

func (e *Evacuator) isSuspending(key migration.Key) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, isRunning := e.suspensions.running[key]
	return isRunning
}

// measureSearchTimes sets the SearchTime of the VMs of snapshot.
func (e *Evacuator) measureSearchTimes(snapshot *Snapshot) {
	pendingVMs := e.reservations.listPendingVMs()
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
		if !slices.Contains(pendingVMs, vm.Key.VM) {
			vm.SearchTime = time.Since(searchTimes[vm.Key])
		}
	}
	e.suspensions.searchTimes = searchTimes
}

// executeSuspensions does not block.
func (e *Evacuator) executeSuspensions(snapshot *Snapshot, planned suspensionPlan, decision Decision) {
	e.updateHolderLeases(snapshot, planned, decision)
	e.mu.Lock()
	e.suspensions.waitTimes = planned.waitTimes
	for _, vm := range planned.restarted {
		if abort := e.suspensions.running[vm.Key]; abort != nil {
			abort(errHolderLeaving)
		}
	}
	e.mu.Unlock()
	if len(snapshot.Suspending) > 0 { // Suspensions begin late, so the guests leave them what they can.
		e.Link.LimitGuests(linksched.Egress, max(decision.ReservedRate, snapshot.getBestRate()))
	}
	for position, vm := range planned.claimed {
		switch rank := snapshot.assignSuspension(planned, position, nil).Rank; {
		case vm.isSuspending() && rank != vm.Outgoing.Rank:
			e.Supervisor.SetRank(vm.Key, rank)
		case !slices.Contains(planned.due, vm):
		case vm.Outgoing != nil:
			e.updateAttempts(vm, func(a *Attempts) { a.WasCanceledAsLate = true })
			_ = e.Supervisor.CancelMigration(vm.Key, errSuspensionDue) // It fails from the cutover on.
		case !vm.IsManaged:
			e.updateAttempts(vm, func(a *Attempts) { a.WasCanceledAsLate = false })
			reason := fmt.Sprintf("it cannot move before the deadline of host %s", e.Supervisor.Local.Name)
			e.startSuspension(supervisor.SuspensionRequest{Key: vm.Key, Rank: rank, Reason: reason, IsForDrain: !snapshot.IsRevoked}, true)
		}
	}
}

// startSuspension does nothing if the instance is being suspended.
func (e *Evacuator) startSuspension(request supervisor.SuspensionRequest, isForDeadline bool) {
	request.ExcludedHolders = e.listExcludedHolders(request.Key)
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, isRunning := e.suspensions.running[request.Key]; isRunning || e.ctx.Err() != nil {
		return
	}
	ctx, abort := context.WithCancelCause(e.ctx)
	if e.suspensions.running[request.Key] = nil; isForDeadline {
		e.suspensions.running[request.Key] = abort
	} else {
		e.group.Go(func() { e.superviseVictim(ctx, request.Key, abort) })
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
			delete(e.suspensions.failedHolders, holder)
		} else if ctx.Err() == nil {
			e.Logger.Warn("a suspension has failed", "vm_id", request.Key.VM, "error", err)
			e.suspensions.addFailure(request.Key, holder, err)
		}
	})
}

func (s *suspensions) addFailure(key migration.Key, holder ids.HostID, err error) {
	now := time.Now()
	maps.DeleteFunc(s.failures, func(_ migration.Key, failure suspensionFailure) bool { return now.Sub(failure.time) > failureTTL })
	failure := suspensionFailure{time: now, victimTime: now.Add(victimRetryDelay), abortCount: s.failures[key].abortCount}
	if errors.Is(err, supervisor.ErrAborted) && !errors.Is(err, supervisor.ErrShuttingDown) && !errors.Is(err, supervisor.ErrCanceled) {
		failure.abortCount++
		failure.victimTime = now.Add(victimRetryDelay * (computeBackoff(failure.abortCount) / minBackoff))
		s.failedHolders.addFailure(holder, now)
	}
	s.failures[key] = failure
}

// getWaitTime returns the entry of vm in suspensionPlan.waitTimes.
func (e *Evacuator) getWaitTime(vm ids.VMID) (_ time.Duration, maySuspendOthers bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	waitTime, maySuspendOthers := e.suspensions.waitTimes[vm]
	return waitTime, maySuspendOthers
}
