package evacuation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

const (
	// warningDebounceTime is how long a changed forecast for a VM must last before its guest is warned.
	warningDebounceTime = 500 * time.Millisecond
	// A guest that cannot be saved is shut down in the last maxShutdownTime before its stop, but in no more than
	// the time from the notice to the stop divided by shutdownDivisor. Until then it can still be saved.
	maxShutdownTime = 10 * time.Second
	shutdownDivisor = 3
	// warningEventLifetime is how long an agent tries to store the event of a warning.
	warningEventLifetime = time.Minute
	// arrivalTimeout is how long that event waits for the catalog to list the guest.
	arrivalTimeout      = 10 * time.Second
	arrivalPollInterval = 50 * time.Millisecond
)

// guestWarning is what one guest has been told about the current notice or drain.
type guestWarning struct {
	supervisor.Warning
	// agreementTime is when the plan last agreed with Warning.
	agreementTime  time.Time
	isShuttingDown bool
	// isPressing is set while the supervisor repeats the press, which a move ends.
	isPressing bool
}

type warningEvent struct {
	key                      migration.Key
	name                     string
	time, restartTime        time.Time
	isArriving, isSuspension bool
}

// retainLateGuests keeps the guests of lateVMs on the host that can shut them down, until they fit after all.
func (d *Decision) retainLateGuests(lateVMs map[*VM]bool) {
	d.Actions = slices.DeleteFunc(d.Actions, func(action Action) bool {
		return lateVMs[action.VM] && action.VM.IsShuttingDown && (action.Kind == ActionStart || action.Kind == ActionLoad)
	})
	for vm, isLate := range lateVMs {
		if assigned := d.Assignments[vm.Key]; isLate && vm.HasPowerButton {
			assigned.Strategy = migration.StrategyPrecopy
			d.Assignments[vm.Key] = assigned
		}
	}
}

// computeShutdownTime returns how long before its stop a guest that cannot be saved is shut down.
func computeShutdownTime(deadline, noticeTime time.Time) time.Duration {
	return min(maxShutdownTime, getTransferDeadline(deadline).Sub(noticeTime)/shutdownDivisor)
}

// warnGuests tells the guests what to expect, and shuts down those that can neither move nor be suspended.
func (e *Evacuator) warnGuests(snapshot *Snapshot, lateVMs, suspendableVMs map[*VM]bool, deadline, noticeTime time.Time) {
	now, stopTime := time.Now(), getTransferDeadline(deadline)
	isFirstHalf := now.Sub(noticeTime) < stopTime.Sub(now)
	for _, vm := range slices.Concat(snapshot.VMs, snapshot.Suspending) {
		if !vm.Running {
			continue
		}
		expected, told := supervisor.Warning{IsMoveComing: true}, e.warnings[vm.Key]
		mayFindTarget := isFirstHalf && told.RestartTime.IsZero() && !told.IsSuspensionExpected && e.reservations.mayFindTarget(vm.Key.VM)
		isLate := vm.IsUnplaced && !mayFindTarget || lateVMs[vm] || slices.Contains(snapshot.Suspending, vm)
		if expected.IsSuspensionExpected = isLate && suspendableVMs[vm] && !told.isShuttingDown; expected.IsSuspensionExpected {
			isLate = false
		} else if isLate || told.isShuttingDown {
			expected.RestartTime = stopTime
		}
		if !told.IsMoveComing {
			told.Warning, told.agreementTime = supervisor.Warning{IsMoveComing: true}, now
			e.warnGuest(vm.InstanceStatus, told.Warning)
		}
		if expected == told.Warning {
			told.agreementTime = now
		} else if now.Sub(told.agreementTime) >= warningDebounceTime {
			told.Warning, told.agreementTime = expected, now
			e.warnGuest(vm.InstanceStatus, expected)
		}
		isDue := stopTime.Sub(now) <= computeShutdownTime(deadline, noticeTime)
		told.isPressing = told.isPressing && (isLate || vm.Outgoing == nil)
		if isDue && isLate && !told.isPressing && !expected.RestartTime.IsZero() && expected == told.Warning && e.Supervisor.ShutDownForRestart(vm.Key) {
			told.isShuttingDown, told.isPressing = true, true
			e.mu.Lock()
			e.addStoppedVMLocked(vm.Record.Spec.Name)
			e.mu.Unlock()
		}
		e.warnings[vm.Key] = told
	}
}

// withdrawWarnings follows the end of a notice or a drain.
func (e *Evacuator) withdrawWarnings() {
	for key := range e.warnings {
		e.Supervisor.WarnGuest(key, supervisor.Warning{})
	}
	clear(e.warnings)
}

func (e *Evacuator) warnGuest(instance supervisor.InstanceStatus, warning supervisor.Warning) {
	e.Supervisor.WarnGuest(instance.Key, warning)
	vm := instance.Key.VM
	e.mu.Lock()
	e.pendingWarnings[vm] = append(e.pendingWarnings[vm], warningEvent{instance.Key, instance.Record.Spec.Name, time.Now(), warning.RestartTime, instance.Incoming != nil, warning.IsSuspensionExpected})
	e.mu.Unlock()
	e.warningEvents.Add(vm)
}

// storeWarningEvents stores the events of vm in their order, because each one supersedes those before it.
func (e *Evacuator) storeWarningEvents(ctx context.Context, vm ids.VMID) error {
	e.mu.Lock()
	pending := e.pendingWarnings[vm]
	e.mu.Unlock()
	for _, warning := range pending {
		if err := e.storeWarningEvent(ctx, warning); err != nil {
			return err
		}
		e.mu.Lock()
		if e.pendingWarnings[vm] = e.pendingWarnings[vm][1:]; len(e.pendingWarnings[vm]) == 0 {
			delete(e.pendingWarnings, vm)
		}
		e.mu.Unlock()
	}
	return nil
}

func (e *Evacuator) storeWarningEvent(ctx context.Context, warning warningEvent) error {
	event := catalog.Event{VM: warning.name, VMID: warning.key.VM, RestartTime: warning.restartTime, Event: vmrecord.Event{
		Time: warning.time, Type: vmrecord.EventMoveComing, Host: e.Supervisor.Local.Name, Epoch: warning.key.Epoch,
	}}
	if event.ID = catalog.DeriveEventID(fmt.Sprint(warning.key, warning.time.UnixNano())); !warning.restartTime.IsZero() {
		event.Type, event.Message = vmrecord.EventRestartExpected, "cannot leave before "+warning.restartTime.UTC().Format(time.RFC3339)
	} else if warning.isSuspension {
		event.Type, event.Message = vmrecord.EventSuspendExpected, "cannot move before the deadline, and will keep its memory until a host has room"
	}
	e.waitUntilArrivalListed(ctx, warning)
	if err := e.Catalog.AppendEvent(ctx, event); !multiraft.IsRejected(err) && time.Since(warning.time) < warningEventLifetime {
		return err
	}
	return nil
}

// waitUntilArrivalListed lets the events of the guest's start or arrival, which its group publishes in batches, precede warning.
func (e *Evacuator) waitUntilArrivalListed(ctx context.Context, warning warningEvent) {
	ctx, cancel := context.WithDeadline(ctx, warning.time.Add(arrivalTimeout))
	defer cancel()
	for ctx.Err() == nil {
		entry, err := e.Catalog.GetEntry(ctx, warning.name)
		record := entry.Record
		isBehind := record.HasOwner() && (!record.Booted || record.PageSource.Host != 0 && !warning.isArriving)
		if err != nil || record.ID != warning.key.VM || record.Epoch > warning.key.Epoch || record.Epoch == warning.key.Epoch && !isBehind {
			return
		}
		_ = workqueue.Sleep(ctx, arrivalPollInterval) // The loop's condition checks the context.
	}
}
