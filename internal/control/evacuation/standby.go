package evacuation

import (
	"context"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

// reserveOnHolders asks, in parallel, the standby holder of each VM that has no reservation. A
// holder that is the target loads the pages from its disk, without any link.
func (r *reservations) reserveOnHolders(ctx context.Context, waiting []vmrecord.Record) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, record := range waiting {
		status, err := r.evacuator.Supervisor.GetInstanceStatus(migration.Key{VM: record.ID, Epoch: record.Epoch})
		if err != nil || !hasSubstantialCopy(status) || !r.shouldReserveOn(record, status.Standby.Holder) {
			continue
		}
		requests.Go(func() {
			if target, err := r.evacuator.Placer.ReserveMemoryUnlessBusy(ctx, status.Standby.Holder, supervisor.GetDemand(record, true)); err == nil {
				r.addReservation(record.ID, target)
			}
		})
	}
}

func (r *reservations) shouldReserveOn(record vmrecord.Record, host ids.HostID) bool {
	// If every host is a last resort, the holder is no worse than the others.
	members := r.evacuator.Placer.Members
	if member, _ := members.GetMember(host); member.LastResort && slices.ContainsFunc(members.ListMembers(), placement.IsPreferred) {
		return false
	}
	return r.needsReservation(record.ID) && !slices.Contains(r.listExcluded(record, true), host)
}
