package evacuation

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/control/evacuation/completion"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

// Forecast is what operators are told about an evacuation. A Plan covers only the local link, whose order
// it decides. A forecast also covers the links of the targets, the local CPUs, and the VMs that have no target.
type Forecast struct {
	Bytes    int64
	Duration time.Duration
	// VMsAtRisk holds the names of the VMs that will not leave in time.
	VMsAtRisk []string
	// StatesAtRisk holds those of them that are suspended already, and whose saved states are on this host.
	StatesAtRisk []string
	// Saves holds the VMs that would be suspended instead of restarted if they were at risk, and the other saved states.
	Saves []PlannedSave
	// UnplacedVMs holds, by name, the memory of the VMs for which a search has found no room.
	UnplacedVMs map[string]int64
}

// ForecastEvacuation returns the expected outcome with timeToDeadline left. cpuRate is the CPU seconds per second
// that the agent obtains, or zero if that was not measured. revokedHosts are assumed to leave too.
func (e *Evacuator) ForecastEvacuation(instances []supervisor.InstanceStatus, timeToDeadline time.Duration, cpuRate float64, revokedHosts ...ids.HostID) Forecast {
	snapshot := e.takeSnapshot(instances, timeToDeadline, revokedHosts...)
	snapshot.PeakCapacity = snapshot.Capacity
	return snapshot.buildForecast(e.Placer.Members.ListMembers(), cpuRate, func(vm *VM) ids.HostID { return e.predictTarget(vm.InstanceStatus) })
}

func (s *Snapshot) buildForecast(members []membership.Member, cpuRate float64, getTarget func(*VM) ids.HostID) Forecast {
	plan := s.buildPlan()
	transfers, predictions := s.forecastTransfers(plan, s.getFleetRates(members), cpuRate, getTarget)
	// The guests are slowed only as far as the goal needs.
	unslowedDuration := min(EstimateDuration(plan.Bytes, s.getFreeRate()), s.TimeToGoal)
	forecast := Forecast{Bytes: plan.Bytes, Duration: max(getLongestDuration(predictions), s.estimateLoadBound(), unslowedDuration), UnplacedVMs: map[string]int64{}}
	for index, transfer := range transfers {
		vm, spec := transfer.state, transfer.state.Record.Spec
		if vm.IsUnplaced {
			forecast.UnplacedVMs[spec.Name] = spec.MemoryBytes
		}
		hasLeft := vm.Outgoing != nil && vm.Outgoing.Phase == supervisor.PhaseForwarding
		if !hasLeft && predictions[index].Outcome != completion.OutcomeLive {
			forecast.VMsAtRisk = append(forecast.VMsAtRisk, spec.Name)
		}
	}
	// A VM sends about the same pages in either case, so it does not matter which of the others move. Without a notice, a
	// refusal concerns only a standby copy, and FindLostSaves decides.
	suspendable, _ := s.predictSuspensions(s.orderSuspensions(s.VMs), nil, s.getFleetRates(members), viewGrantedHolder, s.TimeToDeadline-StopMargin)
	for _, vm := range slices.DeleteFunc(suspendable, func(vm *VM) bool { return s.IsRevoked && vm.Save.IsUnlikely && !vm.isSuspending() }) {
		spec := vm.Record.Spec
		forecast.Saves = append(forecast.Saves, PlannedSave{
			VM: spec.Name, Priority: spec.Priority, Holder: vm.getSaveHolder(), SizeBytes: spec.MemoryBytes, WireBytes: vm.estimateSaveBytes(), TimeToDeadline: s.TimeToDeadline,
		})
	}
	for _, vm := range s.Suspending {
		forecast.VMsAtRisk = append(forecast.VMsAtRisk, vm.Record.Spec.Name)
		// Duration is that of live moves. A VM is suspended only if its holder cannot run it, so it would need a whole copy.
		forecast.Duration = max(forecast.Duration, EstimateDuration(migration.EstimateBytes(vm.Profile, s.LinkRate), s.getBestRate()))
	}
	return forecast
}

// ForecastExpectedNotice returns the outcome of the expected notice for the VMs that have settled on this host: those
// that neither migrate nor fill their first standby copy. It is empty for a host that is never revoked.
func (e *Evacuator) ForecastExpectedNotice(instances []supervisor.InstanceStatus) Forecast {
	local, _ := e.Placer.Members.GetMember(e.Transport.GetHost())
	if local.OnDemand || local.ExpectedNotice <= 0 {
		return Forecast{}
	}
	return e.ForecastEvacuation(slices.DeleteFunc(slices.Clone(instances), func(instance supervisor.InstanceStatus) bool {
		return !instance.Running || instance.Standby.IsFilling || instance.Incoming != nil || instance.Outgoing != nil
	}), local.ExpectedNotice, 0)
}

// predictTarget returns zero if any host may become the target of instance.
func (e *Evacuator) predictTarget(instance supervisor.InstanceStatus) ids.HostID {
	if instance.Outgoing != nil {
		return instance.Outgoing.Target.Host
	}
	if target, _ := e.reservations.getTarget(instance.Key.VM); target.Host != 0 {
		return target.Host
	}
	if holder, _ := e.Placer.Members.GetMember(instance.Standby.Holder); hasSubstantialCopy(instance) && hoststate.FromGossip(holder).IsPreferred() && !instance.Standby.IsHolderIneligible {
		return holder.ID
	}
	return 0
}

// ListStoppedVMs returns the names of the VMs that the deadline of the current notice has stopped.
func (e *Evacuator) ListStoppedVMs() []string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.stoppedVMs)
}

// recordStoppedVMs precedes the stop of all instances.
func (e *Evacuator) recordStoppedVMs() {
	instances := e.Supervisor.ListInstances()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, instance := range instances {
		isNeeded := instance.Running || instance.Outgoing != nil && instance.Outgoing.Phase < supervisor.PhaseForwarding
		if isNeeded {
			e.addStoppedVMLocked(instance.Record.Spec.Name)
		}
	}
}

func (e *Evacuator) addStoppedVMLocked(name string) {
	if !slices.Contains(e.stoppedVMs, name) {
		e.stoppedVMs = append(e.stoppedVMs, name)
	}
}
