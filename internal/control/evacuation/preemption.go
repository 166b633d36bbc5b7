package evacuation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A ledger can preempt only reservations. If a VM needs a target after VMs of a lower priority have
// begun to move into the remaining room, the target has their sources cancel those migrations. If the VM is
// suspended or about to be, the target also suspends VMs of a lower priority that it runs.

var errMemoryPreempted = errors.New("the target's memory is needed for a VM of a higher priority")

// drainPriority is the claim on memory of a VM without a deadline. It is in no danger, so it yields to every other.
const drainPriority = math.MinInt32

type yieldRequest struct {
	// TargetKey is the key of the instance on the target.
	TargetKey migration.Key `cbor:"1,keyasint"`
	Priority  int32         `cbor:"2,keyasint,omitempty"`
}

// yieldMemoryMethod returns false if the source knows of a priority or a deadline that the target has missed.
var yieldMemoryMethod = transport.Method[yieldRequest, bool]{Name: "evacuation.yield-memory", Class: linksched.ClassControl}

// getEvacuationDemand returns the demand of a local VM that has to leave. See reserveInHomeZones for its home zone.
func (e *Evacuator) getEvacuationDemand(record vmrecord.Record) placement.Demand {
	demand := ignoreHomeZone(supervisor.GetDemand(record, true))
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.deadline.IsZero() {
		demand.Priority = drainPriority
	} else {
		demand.TimeToDeadline = time.Until(e.deadline)
	}
	return demand
}

// listPreemptible returns the instances that arrive from leaving hosts with a claim below priority. Their specs show that claim.
func (e *Evacuator) listPreemptible(instances []supervisor.InstanceStatus, priority int32) (preemptible []supervisor.InstanceStatus) {
	for _, instance := range instances {
		if instance.Incoming == nil || instance.Incoming.Phase >= supervisor.PhaseCutover {
			continue
		}
		source := e.getHostState(instance.Incoming.Source.Host)
		if !source.HasDeadline() {
			instance.Record.Spec.Priority = drainPriority
		}
		if source.IsLeaving() && instance.Record.Spec.Priority < priority {
			preemptible = append(preemptible, instance)
		}
	}
	return preemptible
}

// refreshArrivingRecords lets the next request see the priorities that have changed during a move. It reads
// each record at most once per searchRetryDelay.
func (e *Evacuator) refreshArrivingRecords() {
	if e.isRefreshingRecords.Swap(true) {
		return
	}
	e.startTask(func() {
		defer e.isRefreshingRecords.Store(false)
		for _, instance := range e.Supervisor.ListInstances() {
			if instance.Incoming != nil && instance.Incoming.Phase < supervisor.PhaseCutover {
				e.Supervisor.RefreshRecord(instance.Key)
			}
		}
		_ = workqueue.Sleep(e.ctx, searchRetryDelay) // It fails only at Close.
	})
}

// handlePreemption cancels no migration unless those that it may cancel free enough memory. A repeated
// request selects the same ones until they have ended.
func (e *Evacuator) handlePreemption(ctx context.Context, _ ids.HostID, request placement.PreemptionRequest) (int32, error) {
	e.refreshArrivingRecords()
	demand, ledger := request.Demand, e.Supervisor.Ledger
	instances, load := e.Supervisor.ListInstances(), ledger.GetMemoryLoad()
	// The ledger itself preempts these.
	load.Reservations = slices.DeleteFunc(load.Reservations, func(reserved placement.Demand) bool { return reserved.Priority < demand.Priority })
	_, missingBytes := computeMissingBytes(demand, load, instances)
	selected := selectPreempted(slices.Concat(e.listPreemptible(instances, demand.Priority), e.listVictims(instances, demand, load)), missingBytes)
	victims := slices.DeleteFunc(slices.Clone(selected), func(instance supervisor.InstanceStatus) bool { return instance.Incoming != nil })
	if len(victims) > 0 {
		err := e.validateWaitTime(victims, demand)
		if err == nil && !request.IsDryRun {
			err = e.reserveHolders(ctx, victims)
		}
		if err != nil {
			return 0, err
		}
	}
	if missingBytes > 0 && len(selected) == 0 || !request.IsDryRun && !ledger.AwaitDemand(demand) {
		return 0, fmt.Errorf("%w: the host cannot free the memory from VMs of lower priorities", placement.ErrNoCapacity)
	}
	highestPriority := int32(drainPriority)
	for _, instance := range selected {
		if highestPriority = instance.Record.Spec.Priority; request.IsDryRun || instance.Incoming == nil {
			continue
		}
		// After an error the migration has reached its cutover, or the next request repeats the call.
		if hasYielded, err := yieldMemoryMethod.Call(ctx, e.Transport, instance.Incoming.Source.Host, yieldRequest{instance.Key, demand.Priority}); err == nil && !hasYielded {
			ledger.Cancel(demand.VM)
			return highestPriority, nil
		}
	}
	for _, victim := range victims {
		if !request.IsDryRun {
			reason := fmt.Sprintf("a VM of priority %d needs its memory on host %s", demand.Priority, e.Supervisor.Local.Name)
			e.startSuspension(supervisor.SuspensionRequest{Key: victim.Key, Reason: reason}, false)
		}
	}
	return highestPriority, nil
}

func (e *Evacuator) handleYieldMemory(_ context.Context, _ ids.HostID, request yieldRequest) (bool, error) {
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Key.VM != request.TargetKey.VM || instance.Outgoing == nil || instance.Outgoing.Epoch != request.TargetKey.Epoch {
			continue
		}
		if e.getEvacuationDemand(instance.Record).Priority >= request.Priority {
			return false, nil
		}
		return true, e.Supervisor.CancelMigration(instance.Key, errMemoryPreempted)
	}
	return true, nil
}

// selectPreempted returns instances that free missingBytes, or nil if all of them do not. It takes them by priority,
// arriving before running ones, and then largest first. It spares the running ones that later choices make unnecessary.
func selectPreempted(instances []supervisor.InstanceStatus, missingBytes int64) []supervisor.InstanceStatus {
	slices.SortFunc(instances, func(a, b supervisor.InstanceStatus) int {
		return cmp.Or(
			cmp.Compare(a.Record.Spec.Priority, b.Record.Spec.Priority), compareFlags(a.Running, b.Running),
			cmp.Compare(b.Record.Spec.MemoryBytes, a.Record.Spec.MemoryBytes), cmp.Compare(a.Key.VM, b.Key.VM),
		)
	})
	count := 0
	for ; missingBytes > 0; count++ {
		if count == len(instances) {
			return nil
		}
		missingBytes -= instances[count].Record.Spec.MemoryBytes
	}
	selected := instances[:count]
	for index := count - 1; index >= 0; index-- {
		if sizeBytes := selected[index].Record.Spec.MemoryBytes; selected[index].Running && missingBytes+sizeBytes <= 0 {
			selected, missingBytes = slices.Delete(selected, index, index+1), missingBytes+sizeBytes
		}
	}
	return selected
}
