package evacuation

import (
	"cmp"
	"slices"

	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

// maxTargetRefreshLoad keeps a target far enough below 1 that the error of the measurements sends no VM back.
const maxTargetRefreshLoad = 0.8

// selectBusyWriter returns the VM that relieves an overloaded refresh most, of those that another host could bear.
// That is at most half of the load, so a host whose load is one VM keeps it and gives away the others.
func selectBusyWriter(instances []supervisor.InstanceStatus) (selected supervisor.InstanceStatus, isOverloaded bool) {
	var load float64
	for _, instance := range instances {
		load += instance.Standby.RefreshLoad
	}
	candidates := slices.DeleteFunc(slices.Clone(instances), func(instance supervisor.InstanceStatus) bool {
		guestLoad := instance.Standby.RefreshLoad
		return !instance.Movable || guestLoad > min(load/2, maxTargetRefreshLoad) || guestLoad < (1-maxTargetRefreshLoad)/float64(len(instances))
	})
	if load <= 1 || len(candidates) == 0 {
		return selected, false
	}
	return slices.MaxFunc(candidates, func(a, b supervisor.InstanceStatus) int {
		return cmp.Compare(a.Standby.RefreshLoad, b.Standby.RefreshLoad)
	}), true
}

// moveBusyWriter reports whether it has moved a VM away from a host whose refresh cannot hold the goal of its
// expected notice, to one whose refresh can.
func (e *Evacuator) moveBusyWriter() bool {
	local, _ := e.Placer.Members.GetMember(e.Transport.GetHost())
	instances := e.Supervisor.ListInstances()
	instance, isOverloaded := selectBusyWriter(instances)
	if !isOverloaded || e.ForecastExpectedNotice(instances).Duration <= computeTimeToGoal(local.ExpectedNotice) {
		return false
	}
	record := instance.Record
	target, isReserved := e.reserveForRebalancing(record, func(load placement.Load) bool {
		return load.RefreshLoad+instance.Standby.RefreshLoad <= maxTargetRefreshLoad
	})
	if !isReserved {
		return false
	}
	e.Logger.Info("moving VM to spread busy writers", "vm", record.Spec.Name, "target", target.Name)
	return e.announceAndMove(instance, target, e.canRebalance)
}
