package apiserver

import (
	"cmp"
	"slices"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/evacuation"
	"evac/internal/control/supervisor"
)

// victimPlan predicts which running VMs of the hosts that stay would be suspended for those of higher priorities.
type victimPlan struct {
	// candidates holds the VMs that could be suspended by their hosts, and loads the hosts that accept VMs.
	candidates map[ids.HostID][]vmrecord.Record
	loads      map[ids.HostID]*placement.Load
}

// newVictimPlan counts a VM without a standby copy as one that no host would store.
func newVictimPlan(entries []catalog.Entry, loads map[ids.HostID]*placement.Load) victimPlan {
	plan := victimPlan{candidates: map[ids.HostID][]vmrecord.Record{}, loads: loads}
	for _, entry := range entries {
		if record := entry.Record; loads[record.Owner.Host] != nil && record.AllowsSuspension() && record.StandbyHolder != 0 {
			plan.candidates[record.Owner.Host] = append(plan.candidates[record.Owner.Host], record)
		}
	}
	return plan
}

// suspendVictims reports whether the VM of record would get the memory of others, which it then adds to the row of its host.
func (p victimPlan) suspendVictims(response *evacv1.PlanEvacuationResponse, record vmrecord.Record) bool {
	rowIndex := slices.IndexFunc(response.Hosts, func(row *evacv1.HostPlan) bool { return row.Host == record.Owner.Name })
	if rowIndex < 0 || record.IsDraining() || slices.Contains(response.Hosts[rowIndex].VmsAtRisk, record.Spec.Name) {
		return false
	}
	demand := supervisor.GetDemand(record, true)
	var choices [][]vmrecord.Record
	for host, candidates := range p.candidates {
		lower := slices.DeleteFunc(slices.Clone(candidates), func(other vmrecord.Record) bool { return other.Spec.Priority >= demand.Priority })
		if victims := evacuation.SelectVictims(lower, demand.MemoryBytes-p.loads[host].Memory.GetAvailableBytes(true)); len(victims) > 0 && p.loads[host].CanRun(demand) {
			choices = append(choices, victims)
		}
	}
	if len(choices) == 0 {
		return false
	}
	victims := slices.MinFunc(choices, func(a, b []vmrecord.Record) int {
		return cmp.Or(cmp.Compare(a[len(a)-1].Spec.Priority, b[len(b)-1].Spec.Priority), cmp.Compare(a[0].Spec.Name, b[0].Spec.Name))
	})
	host, row := victims[0].Owner.Host, response.Hosts[rowIndex]
	p.loads[host].Memory.UsedBytes += demand.MemoryBytes
	for _, victim := range victims {
		p.loads[host].Memory.UsedBytes -= victim.Spec.MemoryBytes
		p.candidates[host] = slices.DeleteFunc(p.candidates[host], func(other vmrecord.Record) bool { return other.ID == victim.ID })
		victim.Owner = record.Owner
		addVMWithoutCapacity(response, victim)
		row.VmsToSuspend = append(row.VmsToSuspend, victim.Spec.Name)
	}
	return true
}
