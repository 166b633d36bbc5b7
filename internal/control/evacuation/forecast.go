package evacuation

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
)

// Forecast is what operators are told about an evacuation. A Plan covers only the local link, whose order
// it decides. A forecast also covers the links of the targets, and the VMs that have no target.
type Forecast struct {
	Bytes    int64
	Duration time.Duration
	// VMsAtRisk holds the names of the VMs that will not leave in time.
	VMsAtRisk []string
	// UnplacedVMs holds, by name, the memory of the VMs for which a search has found no room.
	UnplacedVMs map[string]int64
}

// ForecastEvacuation returns the expected outcome with timeToDeadline left.
func (e *Evacuator) ForecastEvacuation(instances []supervisor.InstanceStatus, timeToDeadline time.Duration) Forecast {
	linkRate := e.Link.GetAverageRate()
	plan := projectEvacuation(instances, linkRate, timeToDeadline)
	forecast := Forecast{Bytes: plan.Bytes, Duration: plan.Duration, UnplacedVMs: map[string]int64{}}
	receivedBytes := map[ids.HostID]int64{}
	for position, transfer := range slices.Concat(plan.Saved, plan.AtRisk) {
		instance := instances[slices.IndexFunc(instances, func(instance supervisor.InstanceStatus) bool { return instance.Key.VM == transfer.VM })]
		target, byteCount := e.predictTarget(instance), transfer.Bytes
		if target != instance.Standby.Holder {
			byteCount = max(byteCount, estimateReceivedBytes(instance, linkRate))
		}
		// VMs whose targets are not known yet are assumed to get one each.
		if target != 0 {
			receivedBytes[target] += byteCount
			byteCount = receivedBytes[target]
		}
		member, _ := e.Placer.Members.GetMember(target)
		duration := EstimateDuration(byteCount, cmp.Or(member.LinkBytesPerSecond, linkRate))
		forecast.Duration = max(forecast.Duration, duration)
		spec, isUnplaced := instance.Record.Spec, e.isUnplaced(instance.Key)
		if isUnplaced {
			forecast.UnplacedVMs[spec.Name] = spec.MemoryBytes
		}
		hasLeft := instance.Outgoing != nil && instance.Outgoing.Phase == supervisor.PhaseForwarding
		if !hasLeft && (isUnplaced || position >= len(plan.Saved) || duration > timeToDeadline-StopMargin) {
			forecast.VMsAtRisk = append(forecast.VMsAtRisk, spec.Name)
		}
	}
	return forecast
}

// predictTarget returns zero if any host may become the target of instance.
func (e *Evacuator) predictTarget(instance supervisor.InstanceStatus) ids.HostID {
	if instance.Outgoing != nil {
		return instance.Outgoing.Target.Host
	}
	if target, isReserved := e.reservations.getTarget(instance.Key.VM); isReserved {
		return target.Host
	}
	if holder, _ := e.Placer.Members.GetMember(instance.Standby.Holder); hasSubstantialCopy(instance) && placement.IsPreferred(holder) && !instance.Standby.IsHolderIneligible {
		return holder.ID
	}
	return 0
}

// estimateReceivedBytes returns the wire bytes that a target other than the holder has yet to receive,
// from the source and the holder together.
func estimateReceivedBytes(instance supervisor.InstanceStatus, linkRate int64) int64 {
	if outgoing := instance.Outgoing; outgoing != nil && outgoing.Phase != supervisor.PhasePreparing {
		return convertToWireBytes(instance, outgoing.RemainingBytes)
	}
	return migration.EstimateBytes(instance.Profile, linkRate)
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
		if name := instance.Record.Spec.Name; isNeeded && !slices.Contains(e.stoppedVMs, name) {
			e.stoppedVMs = append(e.stoppedVMs, name)
		}
	}
}
