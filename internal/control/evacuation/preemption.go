package evacuation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

// A ledger can preempt only reservations. If a VM loses its target after VMs of a lower priority have
// begun to move into the remaining room, their source cancels those migrations.

var errMemoryPreempted = errors.New("the target's memory is needed for a VM of a higher priority")

// preemption keeps VMs below priority off host while it frees the memory of canceled migrations.
type preemption struct {
	host     ids.HostID
	priority int32
	expiry   time.Time
}

// preemptMigrations reports whether canceled migrations are about to leave room for record's VM.
func (r *reservations) preemptMigrations(ctx context.Context, record vmrecord.Record) bool {
	e, excluded := r.evacuator, r.listExcluded(record, false)
	r.mu.Lock()
	_, isPending := r.preemptions[record.ID]
	r.mu.Unlock()
	if isPending {
		return true
	}
	preemptible := map[ids.HostID][]supervisor.InstanceStatus{}
	for _, instance := range e.Supervisor.ListInstances() {
		if outgoing := instance.Outgoing; outgoing != nil && outgoing.Phase < supervisor.PhaseCutover && instance.Record.Spec.Priority < record.Spec.Priority {
			preemptible[outgoing.Target.Host] = append(preemptible[outgoing.Target.Host], instance)
		}
	}
	targets := slices.DeleteFunc(slices.Clone(e.Placer.Members.ListMembers()), func(member membership.Member) bool {
		return preemptible[member.ID] == nil || !placement.IsUsable(member) || slices.Contains(excluded, member.ID)
	})
	demand := supervisor.GetDemand(record, true)
	demand.AllowsPreemption = true
	for _, target := range e.Placer.FetchLoads(ctx, targets, func(placement.Candidate) bool { return false }) {
		selected := selectPreempted(preemptible[target.ID], demand.MemoryBytes-target.Load.Memory.GetObtainableBytes(demand))
		if len(selected) == 0 {
			continue
		}
		r.mu.Lock()
		r.preemptions[record.ID] = preemption{host: target.ID, priority: demand.Priority, expiry: time.Now().Add(placement.ReservationTTL)}
		r.mu.Unlock()
		for _, instance := range selected {
			_ = e.Supervisor.CancelMigration(instance.Key, errMemoryPreempted) // It fails if the cutover has just begun.
		}
		return true
	}
	return false
}

// selectPreempted returns instances that free missingBytes, lowest priority and then largest first, or
// nil if all of them do not.
func selectPreempted(instances []supervisor.InstanceStatus, missingBytes int64) []supervisor.InstanceStatus {
	slices.SortFunc(instances, func(a, b supervisor.InstanceStatus) int {
		return cmp.Or(cmp.Compare(a.Record.Spec.Priority, b.Record.Spec.Priority), cmp.Compare(b.Record.Spec.MemoryBytes, a.Record.Spec.MemoryBytes))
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
