package evacuation

import (
	"slices"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

// repairAntiAffinity moves VMs away, one at a time, while this host runs several of one anti-affinity
// group. That follows an evacuation or a restart that found no other host, or a change of a VM's group.
func (e *Evacuator) repairAntiAffinity() {
	for e.instancesChanged.Wait(e.ctx, 0) {
		for failureCount := 0; ; {
			colocated := listColocated(e.Supervisor.ListInstances())
			if e.isLeaving() || len(colocated) == 0 {
				break
			}
			if failureCount++; slices.ContainsFunc(colocated, e.moveColocated) {
				failureCount = 0
			} else if workqueue.Sleep(e.ctx, computeBackoff(failureCount)) != nil {
				return
			}
		}
	}
}

// listColocated returns the running instances that share their group with another, in the order in which
// to move them: lowest priority, then smallest first.
func listColocated(instances []supervisor.InstanceStatus) []supervisor.InstanceStatus {
	groups := map[string][]supervisor.InstanceStatus{}
	for _, instance := range instances {
		if group := instance.Record.Spec.AntiAffinityGroup; group != "" && instance.Running && instance.Outgoing == nil {
			groups[group] = append(groups[group], instance)
		}
	}
	var colocated []supervisor.InstanceStatus
	for _, members := range groups {
		if len(members) > 1 {
			colocated = append(colocated, members...)
		}
	}
	slices.SortFunc(colocated, compareForQuietMove)
	return colocated
}

func (e *Evacuator) moveColocated(instance supervisor.InstanceStatus) bool {
	return e.moveForGroup(instance, supervisor.GetDemand(instance.Record, false))
}

// moveForGroup reports whether instance has left. The move is no emergency, so it neither uses an
// evacuation reserve nor prefers post-copy, and does not return to a target that has failed.
func (e *Evacuator) moveForGroup(instance supervisor.InstanceStatus, demand placement.Demand) bool {
	if !instance.Movable || instance.Incoming != nil {
		return false
	}
	record := instance.Record
	target, err := e.Placer.ReserveMemory(e.ctx, demand, e.reservations.listExcluded(record, true)...)
	if err != nil {
		return false
	}
	e.Logger.Info("moving VM to restore anti-affinity", "vm", record.Spec.Name, "group", record.Spec.AntiAffinityGroup, "target", target.Name)
	return e.announceAndMove(instance, target, func() bool { return !e.isLeaving() })
}
