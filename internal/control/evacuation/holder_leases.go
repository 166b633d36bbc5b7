package evacuation

import (
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

// From the moment that the plan expects a suspension, the VM holds disk space and a lease on its holder. The holder then
// orders it among all transfers that it receives, and its replies tell the plan when the suspension must begin.

// holderRenewInterval is the time between two confirmations of that disk space, or two searches for it.
const holderRenewInterval = time.Second

// managedSuspension is an expected or running suspension. Evacuator.mu guards it.
type managedSuspension struct {
	stop context.CancelFunc
	// lease is nil while holder is zero.
	holder       ids.HostID
	lease        *managedMigration
	releaseLease func()
	// isOutranked is set if the holder's grants would make the VM miss its deadline. formerHolders were given up for that.
	isOutranked   bool
	formerHolders []ids.HostID
}

// updateHolderLeases follows each plan. It ends the leases of the VMs that planned omits.
func (e *Evacuator) updateHolderLeases(snapshot *Snapshot, planned suspensionPlan, decision Decision) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.claimPlans, e.plannedBytes = decision.claimPlans, decision.Plan.Bytes
	for _, vm := range snapshot.Suspending {
		e.plannedBytes += vm.estimateSaveBytes()
	}
	for key, m := range e.suspensions.managed {
		if !slices.ContainsFunc(planned.claimed, func(vm *VM) bool { return vm.Key == key }) {
			m.stop()
			m.releaseLease()
			delete(e.suspensions.managed, key)
		}
	}
	for position, vm := range planned.claimed {
		m := e.suspensions.managed[vm.Key]
		if m == nil {
			ctx, stop := context.WithCancel(e.ctx)
			m = &managedSuspension{stop: stop, releaseLease: func() {}}
			e.suspensions.managed[vm.Key] = m
			e.group.Go(func() { e.maintainHolder(ctx, vm.Key, m) })
		}
		holder, assigned := vm.getSaveHolder(), snapshot.assignSuspension(planned, position, decision.claimPlans)
		if vm.IsManaged && vm.Target.Host == holder { // A link has one lease for each VM.
			holder = 0
		}
		if holder != m.holder {
			m.releaseLease()
			if m.holder, m.lease = holder, nil; holder != 0 {
				m.lease = &managedMigration{}
				m.releaseLease = e.startLease(m.lease, holder, func(isPaused bool) {
					if e.isSuspending(vm.Key) {
						e.Supervisor.SetAwaitingGrant(vm.Key, isPaused)
					}
				})
			}
		}
		if m.lease != nil {
			m.lease.assignment = assigned
		}
		m.isOutranked = !planned.expected[vm] && vm.HolderLease.WaitTime > 0
	}
}

// maintainHolder keeps disk space reserved for the saved state of key until ctx ends.
func (e *Evacuator) maintainHolder(ctx context.Context, key migration.Key, m *managedSuspension) {
	for ; ctx.Err() == nil; _ = workqueue.Sleep(ctx, holderRenewInterval) {
		if e.isSuspending(key) {
			continue
		}
		excluded := e.listExcludedHolders(key)
		e.mu.Lock()
		holder, needsOther := m.holder, m.isOutranked && len(m.formerHolders) < maxRetargetCount
		e.mu.Unlock()
		if needsOther && e.Supervisor.ReserveHolder(ctx, key, append(slices.Clip(excluded), holder)) == nil {
			e.mu.Lock()
			m.formerHolders = append(m.formerHolders, holder)
			e.mu.Unlock()
		} else if err := e.Supervisor.ReserveHolder(ctx, key, excluded); errors.Is(err, supervisor.ErrNoHolder) && ctx.Err() == nil {
			// A slow or unreliable holder is better than none.
			e.mu.Lock()
			m.formerHolders = nil
			e.suspensions.failedHolders.clearRetryable(time.Now())
			e.mu.Unlock()
		}
	}
}
