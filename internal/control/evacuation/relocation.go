package evacuation

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// handleMakeRoom moves local VMs away until demand fits. It moves none unless all have found room.
// A repeated request counts on the migrations that are running.
func (e *Evacuator) handleMakeRoom(ctx context.Context, _ ids.HostID, demand placement.Demand) (struct{}, error) {
	select {
	case e.relocationSlot <- struct{}{}:
		defer func() { <-e.relocationSlot }()
	case <-ctx.Done():
		return struct{}{}, fmt.Errorf("%w: the host is handling another request for room", placement.ErrNoCapacity)
	}
	ledger := e.Supervisor.Ledger
	if !ledger.AwaitDemand(demand) {
		return struct{}{}, fmt.Errorf("%w: the host is closed or makes room for another VM", placement.ErrNoCapacity)
	}
	movable, missingBytes := computeMissingBytes(demand, ledger.GetMemoryLoad(), slices.DeleteFunc(e.Supervisor.ListInstances(), e.isRelocated))
	var sizes []int64
	for _, instance := range movable {
		sizes = append(sizes, instance.Record.Spec.MemoryBytes)
	}
	targets := map[migration.Key]vmrecord.Owner{}
	// An urgent VM is better off on another host than behind slow moves.
	budgetBytes, linkRate := int64(math.MaxInt64), e.Link.GetRate()
	if demand.IsUrgent && missingBytes > 0 {
		budgetBytes = int64(float64(e.Link.GetAvailableRate(linksched.Egress, linksched.ClassMigration)) * demand.TimeToDeadline.Seconds() / safetyFactor)
		availableBytes := e.fetchFastHolders(ctx, movable, missingBytes)
		for _, instance := range e.orderByMoveTime(movable, missingBytes) {
			holder, wireBytes := instance.Standby.Holder, instance.Standby.EstimateWireBytes(instance.Profile, linkRate)
			if missingBytes <= 0 || wireBytes > budgetBytes || availableBytes[holder] < instance.Record.Spec.MemoryBytes {
				continue
			}
			if target, err := e.Placer.ReserveMemoryUnlessBusy(ctx, holder, getRelocationDemand(instance.Record, demand.Priority)); err == nil {
				targets[instance.Key], missingBytes, budgetBytes = target, missingBytes-instance.Record.Spec.MemoryBytes, budgetBytes-wireBytes
			}
		}
	}
	hasRoom := placement.SelectRelocated(sizes, missingBytes, demand.MemoryBytes, func(index int) bool {
		record, wireBytes := movable[index].Record, migration.EstimateBytes(movable[index].Profile, linkRate)
		if _, isMoving := targets[movable[index].Key]; isMoving || wireBytes > budgetBytes {
			return false
		}
		target, err := e.Placer.ReserveRelocation(ctx, getRelocationDemand(record, demand.Priority), e.reservations.listExcluded(record, false)...)
		if err == nil {
			targets[movable[index].Key], budgetBytes = target, budgetBytes-wireBytes
		}
		return err == nil
	})
	for key, target := range targets {
		e.setRelocated(key, hasRoom)
		e.startTask(func() {
			if hasRoom {
				defer e.setRelocated(key, false)
				e.Logger.Info("moving VM to make room", "vm_id", key.VM, "for", demand.VM, "target", target.Name)
				e.moveQuietly(key, target, demand.IsUrgent)
			} else {
				e.Placer.CancelReservation(e.ctx, target.Host, key.VM)
			}
		})
	}
	if !hasRoom {
		ledger.Cancel(demand.VM)
		return struct{}{}, fmt.Errorf("%w: the host's smaller VMs have no room elsewhere", placement.ErrNoCapacity)
	}
	return struct{}{}, nil
}

// fetchFastHolders returns the available memory of the standby holders of instances. It omits those that are unhealthy, that
// answer much later than one with missingBytes, or whose links have slowed to less than a third.
func (e *Evacuator) fetchFastHolders(ctx context.Context, instances []supervisor.InstanceStatus, missingBytes int64) (availableBytes map[ids.HostID]int64) {
	holders := slices.DeleteFunc(slices.Clone(e.Placer.Members.ListMembers()), func(member membership.Member) bool {
		isHolder := slices.ContainsFunc(instances, func(instance supervisor.InstanceStatus) bool { return instance.Standby.Holder == member.ID })
		return !isHolder || !e.getHostState(member.ID).IsPreferred() || e.getHostState(member.ID).IsSuspect()
	})
	isFast := func(holder placement.Candidate) bool {
		return safetyFactor*holder.Load.LinkBytesPerSecond >= holder.LinkBytesPerSecond
	}
	availableBytes = map[ids.HostID]int64{}
	for _, holder := range e.Placer.FetchLoads(ctx, holders, func(holder placement.Candidate) bool {
		return isFast(holder) && !e.Placer.Waves.IsEndangered(holder.ID) && holder.Load.Memory.GetAvailableBytes(true) >= missingBytes
	}) {
		if isFast(holder) {
			availableBytes[holder.ID] = holder.Load.Memory.GetAvailableBytes(true)
		}
	}
	return availableBytes
}

func (e *Evacuator) isRelocated(instance supervisor.InstanceStatus) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.relocated[instance.Key]
}

func (e *Evacuator) setRelocated(key migration.Key, isRelocated bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.relocated[key] = isRelocated; !isRelocated {
		delete(e.relocated, key)
	}
}

// getRelocationDemand lets an evacuee that outranks the awaited VM take the reservation.
func getRelocationDemand(record vmrecord.Record, awaitedPriority int32) placement.Demand {
	demand := supervisor.GetDemand(record, true)
	demand.Priority = min(demand.Priority, awaitedPriority)
	return demand
}

// orderByMoveTime sorts by the wire bytes of a move to the standby holder. The instances that free less than missingBytes come
// last, and among equals those whose holders are endangered.
func (e *Evacuator) orderByMoveTime(instances []supervisor.InstanceStatus, missingBytes int64) []supervisor.InstanceStatus {
	linkRate, waves := e.Link.GetRate(), e.Placer.Waves
	return slices.SortedFunc(slices.Values(instances), func(a, b supervisor.InstanceStatus) int {
		return cmp.Or(
			compareFlags(a.Record.Spec.MemoryBytes < missingBytes, b.Record.Spec.MemoryBytes < missingBytes),
			compareFlags(waves.IsEndangered(a.Standby.Holder), waves.IsEndangered(b.Standby.Holder)),
			cmp.Compare(a.Standby.EstimateWireBytes(a.Profile, linkRate), b.Standby.EstimateWireBytes(b.Profile, linkRate)),
		)
	})
}

// computeMissingBytes returns the instances that can move, and what demand lacks after the running migrations.
func computeMissingBytes(demand placement.Demand, load placement.MemoryLoad, instances []supervisor.InstanceStatus) (movable []supervisor.InstanceStatus, missingBytes int64) {
	missingBytes = demand.MemoryBytes + load.SumPrecedingAwaitedBytes(demand) - load.CapacityBytes
	for _, reserved := range load.Reservations {
		missingBytes += reserved.MemoryBytes
	}
	for _, instance := range instances {
		if instance.Outgoing == nil {
			missingBytes += instance.Record.Spec.MemoryBytes
		}
		if instance.Movable && instance.Incoming == nil {
			movable = append(movable, instance)
		}
	}
	return movable, missingBytes
}

// moveQuietly reports whether the instance has left. Its own host stays, so it does not risk a post-copy.
func (e *Evacuator) moveQuietly(key migration.Key, target vmrecord.Owner, isShortOfTime bool) bool {
	if status, err := e.Supervisor.GetInstanceStatus(key); err == nil && isShortOfTime {
		// The renewals size the windows, and show other sources that the link is in use.
		linkRate := e.Link.GetAverageRate()
		lease := linksched.Lease{VM: key.VM, Sender: e.Transport.GetHost(), Bytes: max(status.Standby.EstimateWireBytes(status.Profile, linkRate), 1), MaxRate: linkRate}
		defer e.startLease(&managedMigration{assignment: Assignment{Lease: lease}}, target.Host, func(bool) {})()
	}
	err := e.migrateInstance(supervisor.MigrationRequest{Key: key, Target: target, Strategy: migration.StrategyThrottle, IsShortOfTime: isShortOfTime})
	if err != nil {
		e.Placer.CancelReservation(e.ctx, target.Host, key.VM)
	}
	return err == nil
}
