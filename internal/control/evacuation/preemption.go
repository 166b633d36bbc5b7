package evacuation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A ledger can preempt only reservations. If a VM needs a target after VMs of a lower priority have
// begun to move into the remaining room, the target has their sources cancel those migrations.

var errMemoryPreempted = errors.New("the target's memory is needed for a VM of a higher priority")

// yieldMemoryMethod takes the key of the instance on the target.
var yieldMemoryMethod = transport.Method[migration.Key, struct{}]{Name: "evacuation.yield-memory", Class: linksched.ClassControl}

// listPreemptibleSources returns the hosts whose migrations yield to the local VMs. A VM without a deadline
// is in no danger, and therefore displaces none of another host.
func (e *Evacuator) listPreemptibleSources() []ids.HostID {
	sources := []ids.HostID{e.Transport.GetHost()}
	if e.hasDeadline() {
		for _, member := range e.Placer.Members.ListMembers() {
			if member.Leaving {
				sources = append(sources, member.ID)
			}
		}
	}
	return sources
}

// handlePreemption cancels no migration unless those that it may cancel free enough memory. A repeated
// request selects the same ones until they have ended.
func (e *Evacuator) handlePreemption(ctx context.Context, _ ids.HostID, request placement.PreemptionRequest) (struct{}, error) {
	demand, ledger := request.Demand, e.Supervisor.Ledger
	instances, load := e.Supervisor.ListInstances(), ledger.GetMemoryLoad()
	// The ledger itself preempts these.
	load.Reservations = slices.DeleteFunc(load.Reservations, func(reserved placement.Demand) bool { return reserved.Priority < demand.Priority })
	_, missingBytes := computeMissingBytes(demand, load, instances)
	selected := selectPreempted(slices.DeleteFunc(instances, func(instance supervisor.InstanceStatus) bool {
		incoming := instance.Incoming
		return incoming == nil || incoming.Phase >= supervisor.PhaseCutover || instance.Record.Spec.Priority >= demand.Priority || !slices.Contains(request.Sources, incoming.Source.Host)
	}), missingBytes)
	if missingBytes > 0 && len(selected) == 0 || !ledger.AwaitDemand(demand) {
		return struct{}{}, fmt.Errorf("%w: the host cannot free the memory by canceling migrations", placement.ErrNoCapacity)
	}
	for _, instance := range selected {
		// After a failure the migration has ended or reached its cutover, or the next request repeats the call.
		_, _ = yieldMemoryMethod.Call(ctx, e.Transport, instance.Incoming.Source.Host, instance.Key)
	}
	return struct{}{}, nil
}

func (e *Evacuator) handleYieldMemory(_ context.Context, _ ids.HostID, targetKey migration.Key) (struct{}, error) {
	for _, instance := range e.Supervisor.ListInstances() {
		if instance.Key.VM == targetKey.VM && instance.Outgoing != nil && instance.Outgoing.Epoch == targetKey.Epoch {
			return struct{}{}, e.Supervisor.CancelMigration(instance.Key, errMemoryPreempted)
		}
	}
	return struct{}{}, nil
}

// selectPreempted returns instances that free missingBytes, lowest priority and then largest first, or
// nil if all of them do not.
func selectPreempted(instances []supervisor.InstanceStatus, missingBytes int64) []supervisor.InstanceStatus {
	slices.SortFunc(instances, func(a, b supervisor.InstanceStatus) int {
		return cmp.Or(cmp.Compare(a.Record.Spec.Priority, b.Record.Spec.Priority), cmp.Compare(b.Record.Spec.MemoryBytes, a.Record.Spec.MemoryBytes), cmp.Compare(a.Key.VM, b.Key.VM))
	})
	count := 0
	for ; missingBytes > 0; count++ {
		if count == len(instances) {
			return nil
		}
		missingBytes -= instances[count].Record.Spec.MemoryBytes
	}
	return instances[:count]
}
