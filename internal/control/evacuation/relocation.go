package evacuation

import (
	"context"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

// handleMakeRoom moves local VMs away until demand fits. It moves none unless all have found room.
// A repeated request counts on the migrations that are running.
func (e *Evacuator) handleMakeRoom(ctx context.Context, _ ids.HostID, demand placement.Demand) (struct{}, error) {
	if !e.isMakingRoom.CompareAndSwap(false, true) {
		return struct{}{}, fmt.Errorf("%w: the host is handling another request for room", placement.ErrNoCapacity)
	}
	defer e.isMakingRoom.Store(false)
	ledger := e.Supervisor.Ledger
	if !ledger.AwaitDemand(demand) {
		return struct{}{}, fmt.Errorf("%w: the host is closed or makes room for another VM", placement.ErrNoCapacity)
	}
	movable, missingBytes := computeMissingBytes(demand, ledger.GetMemoryLoad(), e.Supervisor.ListInstances())
	var sizes []int64
	for _, instance := range movable {
		sizes = append(sizes, instance.Record.Spec.MemoryBytes)
	}
	targets := map[migration.Key]vmrecord.Owner{}
	hasRoom := placement.SelectRelocated(sizes, missingBytes, demand.MemoryBytes, func(index int) bool {
		record := movable[index].Record
		relocated := supervisor.GetDemand(record, true)
		// An evacuee that outranks demand may take the reservation.
		relocated.Priority = min(relocated.Priority, demand.Priority)
		target, err := e.Placer.ReserveRelocation(ctx, relocated, e.reservations.listExcluded(record, false)...)
		if err == nil {
			targets[movable[index].Key] = target
		}
		return err == nil
	})
	for key, target := range targets {
		e.startTask(func() {
			if hasRoom {
				e.Logger.Info("moving VM to make room", "vm_id", key.VM, "for", demand.VM, "target", target.Name)
				e.moveQuietly(key, target)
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

// computeMissingBytes returns the instances that can move, and what demand lacks after the running migrations.
func computeMissingBytes(demand placement.Demand, load placement.MemoryLoad, instances []supervisor.InstanceStatus) (movable []supervisor.InstanceStatus, missingBytes int64) {
	missingBytes = demand.MemoryBytes - load.CapacityBytes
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
func (e *Evacuator) moveQuietly(key migration.Key, target vmrecord.Owner) bool {
	err := e.migrateInstance(supervisor.MigrationRequest{Key: key, Target: target, Strategy: migration.StrategyThrottle})
	if err != nil {
		e.Placer.CancelReservation(e.ctx, target.Host, key.VM)
	}
	return err == nil
}
