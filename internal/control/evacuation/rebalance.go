package evacuation

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

// rebalanceInterval is the least time between two checks. A host rebalances after two quiet ones in a row.
const rebalanceInterval = 30 * time.Second

// rebalanceVMs moves VMs away, one at a time, while a wave has left this host in its evacuation reserve or
// unable to meet its expected notice. That fills the replacement hosts. It also spreads busy writers, and returns
// VMs to their home zones.
func (e *Evacuator) rebalanceVMs() {
	var traffic trafficMeter
	for wasQuiet := false; workqueue.Sleep(e.ctx, rebalanceInterval+rand.N(rebalanceInterval)) == nil; wasQuiet = e.isQuiet() {
		traffic.addSample(time.Now(), e.Supervisor.ListInstances())
		for hasMoved := wasQuiet; hasMoved; {
			hasMoved = e.canRebalance() && (e.relieveHost() || e.moveBusyWriter() || e.returnHome(traffic.rates))
		}
	}
}

func (e *Evacuator) canRebalance() bool { return !e.IsRebalancingPaused() && e.isQuiet() }

func (e *Evacuator) isQuiet() bool {
	return !e.isLeaving() && !e.Liveness.IsAnyHostMigrating() && !e.Supervisor.Ledger.IsExpectingDisplacedVM() &&
		!slices.ContainsFunc(e.Supervisor.ListInstances(), func(instance supervisor.InstanceStatus) bool {
			return instance.Incoming != nil || instance.Outgoing != nil
		})
}

// relieveHost reports whether it has moved a VM.
func (e *Evacuator) relieveHost() bool {
	instances := slices.DeleteFunc(e.Supervisor.ListInstances(), func(instance supervisor.InstanceStatus) bool { return !instance.Movable })
	// The ledger still counts the VMs that have just left.
	var usedBytes int64
	for _, instance := range instances {
		usedBytes += instance.Record.Spec.MemoryBytes
	}
	local, _ := e.Placer.Members.GetMember(e.Transport.GetHost())
	load := e.Supervisor.Ledger.GetMemoryLoad()
	usesReserve := usedBytes > load.CapacityBytes-load.ReserveBytes
	if !usesReserve && len(e.ForecastExpectedNotice(instances).VMsAtRisk) == 0 {
		return false
	}
	// A small gain would not be worth a migration, and could be undone by the next one.
	isSuitable := func(load placement.Load) bool {
		return usesReserve || computeLinkTime(load.Memory.UsedBytes, goalFraction*float64(load.LinkBytesPerSecond)) <= computeLinkTime(usedBytes, float64(local.LinkBytesPerSecond))
	}
	for _, instance := range listReliefCandidates(instances, func(instance supervisor.InstanceStatus) bool {
		zone := e.Placer.GetHomeZone(supervisor.GetDemand(instance.Record, false))
		return zone != "" && zone != local.Zone
	}) {
		if target, isReserved := e.reserveForRebalancing(instance.Record, isSuitable); isReserved {
			e.Logger.Info("moving VM to rebalance the fleet", "vm", instance.Record.Spec.Name, "target", target.Name, "uses_reserve", usesReserve)
			return e.announceAndMove(instance, target, e.canRebalance)
		}
	}
	return false
}

// listReliefCandidates returns the first VM by compareForQuietMove, preceded by the first one that is outside its home zone.
// That one has to move anyway, whereas any other might leave its home zone and cost a second move. instances is not empty.
func listReliefCandidates(instances []supervisor.InstanceStatus, isAway func(supervisor.InstanceStatus) bool) []supervisor.InstanceStatus {
	sorted := slices.SortedStableFunc(slices.Values(instances), compareForQuietMove)
	if index := slices.IndexFunc(sorted, isAway); index > 0 {
		return []supervisor.InstanceStatus{sorted[index], sorted[0]}
	}
	return sorted[:1]
}

// reserveForRebalancing reserves memory on a host that confirmQuietTarget accepts, in the VM's home zone if it can.
func (e *Evacuator) reserveForRebalancing(record vmrecord.Record, isSuitable func(placement.Load) bool) (target vmrecord.Owner, isReserved bool) {
	demand, excluded := supervisor.GetDemand(record, false), append(e.reservations.listExcluded(record, true), e.Transport.GetHost())
	if zone := e.Placer.GetHomeZone(demand); zone != "" {
		if target, isReserved = e.Placer.ReserveInZone(e.ctx, demand, zone, excluded...); isReserved && e.confirmQuietTarget(record.ID, target, isSuitable) {
			return target, true
		}
	}
	target, err := e.Placer.ReserveAlternative(e.ctx, ignoreHomeZone(demand), e.Transport.GetHost(), excluded...)
	return target, err == nil && e.confirmQuietTarget(record.ID, target, isSuitable)
}

// confirmQuietTarget cancels the reservation of vm unless the load of target, the VM included, satisfies isSuitable. That host
// must await no other VM: all hosts prefer the same empty one, and would divide its link until no pre-copy converges.
func (e *Evacuator) confirmQuietTarget(vm ids.VMID, target vmrecord.Owner, isSuitable func(placement.Load) bool) bool {
	isAcceptable := func(candidate placement.Candidate) bool {
		return candidate.Load.IncomingMigrationCount+len(candidate.Load.Memory.Reservations) <= 1 && isSuitable(candidate.Load)
	}
	if e.Placer.Waves.IsEndangered(target.Host) || !slices.ContainsFunc(e.Placer.FetchLoads(e.ctx, []membership.Member{{ID: target.Host}}, isAcceptable), isAcceptable) {
		e.Placer.CancelReservation(e.ctx, target.Host, vm)
		return false
	}
	return true
}

// compareForQuietMove puts the lowest priority first, and then the smallest VM.
func compareForQuietMove(a, b supervisor.InstanceStatus) int {
	return cmp.Or(cmp.Compare(a.Record.Spec.Priority, b.Record.Spec.Priority), cmp.Compare(a.Record.Spec.MemoryBytes, b.Record.Spec.MemoryBytes))
}
