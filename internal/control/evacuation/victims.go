package evacuation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// A victim is a running VM that this host suspends because one of a higher priority needs its memory. None is paused unless
// all that the demand needs have disk space on a holder and can leave in time.

const (
	// victimRetryDelay follows the refusal of a victim's state. After an aborted suspension, which may have paused the guest, it
	// doubles with each failure, as computeBackoff does.
	victimRetryDelay = 10 * time.Second
	// abandonmentTimeout is how long a victim's suspension continues while no VM of a higher priority waits for this host.
	abandonmentTimeout = 2 * time.Second
)

var errDemandEnded = errors.New("no VM of a higher priority needs its memory any longer")

// listVictims returns the running instances that demand may suspend. A host that has failed to start its VM suspends none.
func (e *Evacuator) listVictims(instances []supervisor.InstanceStatus, demand placement.Demand, load placement.MemoryLoad) (victims []supervisor.InstanceStatus) {
	if !demand.SuspendsVMs || slices.Contains(load.FailedVMs, demand.VM) {
		return nil
	}
	for _, instance := range instances {
		e.mu.Lock()
		isDelayed := time.Now().Before(e.suspensions.failures[instance.Key].victimTime)
		e.mu.Unlock()
		if instance.Movable && instance.Record.Spec.Priority < demand.Priority && !isDelayed && e.describeSave(instance).Save.IsPossible {
			victims = append(victims, instance)
		}
	}
	return victims
}

// SelectVictims returns those of the running candidates that a host would suspend for missingBytes, lowest priority first.
func SelectVictims(candidates []vmrecord.Record, missingBytes int64) (victims []vmrecord.Record) {
	var instances []supervisor.InstanceStatus
	for _, record := range candidates {
		instances = append(instances, supervisor.InstanceStatus{Key: migration.Key{VM: record.ID}, Record: record, Running: true})
	}
	for _, selected := range selectPreempted(instances, missingBytes) {
		victims = append(victims, selected.Record)
	}
	return victims
}

// describeSave returns a VM with only the fields that the estimates of its suspension need.
func (e *Evacuator) describeSave(instance supervisor.InstanceStatus) *VM {
	return &VM{InstanceStatus: instance, Save: e.Supervisor.GetSaveOption(instance.Key, e.listExcludedHolders(instance.Key))}
}

// validateWaitTime returns an error if the suspensions of victims would end too late for demand.
func (e *Evacuator) validateWaitTime(victims []supervisor.InstanceStatus, demand placement.Demand) error {
	var wireBytes int64
	for _, victim := range victims {
		wireBytes += e.describeSave(victim).estimateSaveBytes()
	}
	duration := EstimateDuration(wireBytes, computeBestRate(e.Link.GetBudget(linksched.Egress)))
	if demand.MaxWaitTime > 0 && duration > demand.MaxWaitTime {
		return fmt.Errorf("%w: the suspensions need %v, and the VM can wait for %v", placement.ErrNoCapacity, duration, demand.MaxWaitTime)
	}
	return nil
}

// reserveHolders returns nil when each of victims has disk space on a holder. The searches outlast ctx, for the next request.
func (e *Evacuator) reserveHolders(ctx context.Context, victims []supervisor.InstanceStatus) error {
	result := make(chan error, 1)
	e.startTask(func() {
		searchCtx, cancel := context.WithTimeout(e.ctx, victimRetryDelay)
		defer cancel()
		errs := make([]error, len(victims))
		var searches sync.WaitGroup
		for index, victim := range victims {
			searches.Go(func() {
				if errs[index] = e.Supervisor.ReserveHolder(searchCtx, victim.Key, e.listExcludedHolders(victim.Key)); errs[index] != nil {
					e.mu.Lock()
					defer e.mu.Unlock()
					e.suspensions.addFailure(victim.Key, 0, errs[index])
				}
			})
		}
		searches.Wait()
		result <- errors.Join(errs...)
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// superviseVictim follows the suspension of key until ctx ends. It gives it a lease on its holder with the urgency of the VM that
// waits, and aborts it when none does.
func (e *Evacuator) superviseVictim(ctx context.Context, key migration.Key, abort context.CancelCauseFunc) {
	var lease *managedMigration
	for demandTime := time.Now(); workqueue.SleepWhileActive(ctx, minSetupTime); {
		status, err := e.Supervisor.GetInstanceStatus(key)
		if err != nil || status.Outgoing == nil {
			continue
		}
		if e.hasDeadline() { // The plan takes it over.
			return
		}
		demands := e.Supervisor.Ledger.GetMemoryLoad().Awaited
		if len(demands) == 0 || demands[0].Priority <= status.Record.Spec.Priority {
			if time.Since(demandTime) > abandonmentTimeout {
				abort(errDemandEnded)
			}
			continue
		}
		demandTime = time.Now()
		assigned := Assignment{claim: linkClaim{Priority: drainPriority, TimeToStop: noDeadline - StopMargin}, Lease: linksched.Lease{
			VM: key.VM, Sender: e.Transport.GetHost(), Class: linksched.ClassMigration, Bytes: max(e.describeSave(status).estimateSaveBytes(), 1),
			MaxRate: int64(computeBestRate(e.Link.GetBudget(linksched.Egress))),
		}}
		if awaited := demands[0]; awaited.TimeToDeadline > StopMargin {
			assigned.claim = linkClaim{Priority: status.Record.Spec.Priority, TimeToStop: awaited.TimeToDeadline - StopMargin}
		}
		e.mu.Lock()
		if lease == nil {
			lease = &managedMigration{}
			defer e.startLease(lease, status.Outgoing.Target.Host, func(isPaused bool) { e.Supervisor.SetAwaitingGrant(key, isPaused) })()
		}
		lease.assignment = assigned
		e.mu.Unlock()
	}
}
