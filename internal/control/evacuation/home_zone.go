package evacuation

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
)

// This file keeps VMs in the home zones of their addresses, and returns them there. See journal/packets/home-zones.md.

// paybackPeriod is the time within which a return must save more bytes between zones than it sends.
const paybackPeriod = 4 * time.Hour

// zoneEvacuation describes the evacuation of one host into one zone.
type zoneEvacuation struct {
	// copyTime is how long whole copies of the host's VMs take on its link.
	copyTime, timeToDeadline time.Duration
	// targetCount hosts of the zone accept VMs, and leavingCount hosts compete for their links.
	targetCount, leavingCount int
}

// fitsDeadline reports whether the zone's links can receive all VMs in time, even without their standby copies.
func (z zoneEvacuation) fitsDeadline() bool {
	if z.targetCount == 0 {
		return false
	}
	return placement.HasTimeForHomeZone(max(z.copyTime, z.copyTime/time.Duration(z.targetCount)*time.Duration(z.leavingCount)), z.timeToDeadline)
}

// hasTimeForZone reports whether the evacuation can afford to prefer zone.
func (e *Evacuator) hasTimeForZone(zone string) bool {
	z := zoneEvacuation{copyTime: computeLinkTime(e.Supervisor.Ledger.GetMemoryLoad().UsedBytes, float64(e.Link.GetRate())), timeToDeadline: noDeadline}
	for _, member := range e.Placer.Members.ListMembers() {
		switch state := e.getHostState(member.ID); {
		case member.Zone != zone:
		case state.WillEnd():
			z.leavingCount++
		case state.IsPreferred():
			z.targetCount++
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.deadline.IsZero() {
		z.timeToDeadline = time.Until(e.deadline)
	}
	return z.fitsDeadline()
}

// getAffordableHomeZone returns the home zone of record's VM, or "" if it has none or the deadline overrides it.
func (e *Evacuator) getAffordableHomeZone(record vmrecord.Record) string {
	if zone := e.Placer.GetHomeZone(supervisor.GetDemand(record, true)); zone != "" && e.hasTimeForZone(zone) {
		return zone
	}
	return ""
}

// getAlternativeDemand returns the demand with which to seek a target that has a freer link than current. That is
// no reason to leave the home zone, while the deadline allows.
func (e *Evacuator) getAlternativeDemand(record vmrecord.Record, current ids.HostID) placement.Demand {
	demand := e.getEvacuationDemand(record)
	if target, _ := e.Placer.Members.GetMember(current); target.Zone != "" && target.Zone == e.getAffordableHomeZone(record) {
		demand.Zones, demand.NeedsZones = []string{target.Zone}, true
	}
	return demand
}

// reserveInHomeZones precedes the other searches for the VMs of waiting. It asks their standby holders at home first.
func (r *reservations) reserveInHomeZones(ctx context.Context, waiting []vmrecord.Record) {
	e, homeZones := r.evacuator, map[ids.VMID]string{}
	for _, record := range waiting {
		if zone := e.getAffordableHomeZone(record); zone == "" {
			r.forgetHomeReservation(record.ID)
		} else if r.needsSearch(record.ID) {
			homeZones[record.ID] = zone
		}
	}
	if len(homeZones) == 0 {
		return
	}
	r.reserveOnHolders(ctx, waiting, func(record vmrecord.Record, zone string) bool { return zone == homeZones[record.ID] })
	// A search that fails can take long, so each zone is asked again only for a smaller VM.
	refusedBytes := map[string]int64{}
	for _, record := range waiting {
		zone := homeZones[record.ID]
		if zone == "" || !r.needsSearch(record.ID) || record.Spec.MemoryBytes >= cmp.Or(refusedBytes[zone], math.MaxInt64) {
			continue
		}
		// A host that used its evacuation reserve would receive all pages now, and then rebalance a VM out of the zone.
		startTime, demand := time.Now(), e.getEvacuationDemand(record)
		demand.Displaced = false
		if target, isReserved := e.Placer.ReserveInZone(ctx, demand, zone, r.listExcluded(record, true)...); isReserved {
			r.addReservation(record.ID, reservation{target: target, isForHomeZone: true})
		} else if refusedBytes[zone] = record.Spec.MemoryBytes; time.Since(startTime) >= minSetupTime {
			return
		}
	}
}

// forgetHomeReservation lets a VM that has a reservation only because of its home zone search again. The
// reservation stays valid meanwhile, so that search can still end on the same host.
func (r *reservations) forgetHomeReservation(vm ids.VMID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held[vm].isForHomeZone {
		delete(r.held, vm)
	}
}

// trafficMeter measures the bytes that each guest exchanges with the gateways. The zero value has no sample.
type trafficMeter struct {
	sampleTime time.Time
	byteCounts map[migration.Key]int64
	// rates holds the bytes per second between the last two samples.
	rates map[migration.Key]float64
}

func (m *trafficMeter) addSample(now time.Time, instances []supervisor.InstanceStatus) {
	next := trafficMeter{sampleTime: now, byteCounts: map[migration.Key]int64{}, rates: map[migration.Key]float64{}}
	for _, instance := range instances {
		next.byteCounts[instance.Key] = instance.PacketBytes
		if previous, isSampled := m.byteCounts[instance.Key]; isSampled {
			next.rates[instance.Key] = float64(instance.PacketBytes-previous) / now.Sub(m.sampleTime).Seconds()
		}
	}
	*m = next
}

// returnCandidate describes a VM that runs outside its home zone.
type returnCandidate struct {
	// trafficRate is in bytes per second.
	trafficRate float64
	// moveBytes would cross zones in its migration.
	moveBytes int64
	// isStandbyFilling means that the migration is about to become cheaper.
	isStandbyFilling bool
	// hasHomeGateway is false if the VM's packets would cross zones at home too.
	hasHomeGateway bool
}

func (c returnCandidate) isWorthwhile() bool {
	return c.hasHomeGateway && !c.isStandbyFilling && c.trafficRate*paybackPeriod.Seconds() > float64(c.moveBytes)
}

// returnHome reports whether it has moved a VM to its home zone. The busiest go first.
func (e *Evacuator) returnHome(rates map[migration.Key]float64) bool {
	members := e.Placer.Members
	local, _ := members.GetMember(e.Transport.GetHost())
	for _, key := range slices.SortedFunc(maps.Keys(rates), func(a, b migration.Key) int { return cmp.Compare(rates[b], rates[a]) }) {
		instance, err := e.Supervisor.GetInstanceStatus(key)
		zone := e.Catalog.GetAddressPools().GetHomeZone(instance.Record.Address)
		if err != nil || !instance.Movable || zone == "" || zone == local.Zone {
			continue
		}
		candidate := returnCandidate{trafficRate: rates[key], isStandbyFilling: instance.Standby.IsFilling}
		candidate.hasHomeGateway = slices.ContainsFunc(members.ListMembers(), func(member membership.Member) bool {
			return member.Role == membership.RoleGateway && member.Zone == zone
		})
		holder, _ := members.GetMember(instance.Standby.Holder)
		if holder.Zone != zone {
			holder, instance.Standby = membership.Member{}, standby.Status{RefreshLoad: instance.Standby.RefreshLoad}
		}
		candidate.moveBytes = instance.Standby.EstimateWireBytes(instance.Profile, e.Link.GetRate())
		if !candidate.isWorthwhile() || !e.keepsGroupSpread(instance.Record, local.Zone, zone) {
			continue
		}
		if target, isReserved := e.reserveForReturn(instance, zone, holder.ID); isReserved {
			e.Logger.Info("moving VM to its home zone", "vm", instance.Record.Spec.Name, "target", target.Name, "bytes_per_second", int64(rates[key]))
			return e.announceAndMove(instance, target, e.canRebalance)
		}
	}
	return false
}

// keepsGroupSpread reports whether the anti-affinity group of record, if any, has fewer VMs in toZone than in fromZone.
func (e *Evacuator) keepsGroupSpread(record vmrecord.Record, fromZone, toZone string) bool {
	if record.Spec.AntiAffinityGroup == "" {
		return true
	}
	ctx, cancel := context.WithTimeout(e.ctx, zoneCheckInterval)
	defer cancel()
	records, err := e.Catalog.ViewGroupedVMs(ctx)
	spread := placement.ComputeSpreads(records, e.Placer.Members)[record.Spec.AntiAffinityGroup]
	return err == nil && len(spread[toZone]) < len(spread[fromZone])
}

// reserveForReturn prefers holder, unless that is zero. It accepts no host that the rebalancing would relieve again.
func (e *Evacuator) reserveForReturn(instance supervisor.InstanceStatus, zone string, holder ids.HostID) (vmrecord.Owner, bool) {
	record := instance.Record
	local, _ := e.Placer.Members.GetMember(e.Transport.GetHost())
	maxCopyTime := max(computeLinkTime(e.Supervisor.Ledger.GetMemoryLoad().UsedBytes, float64(local.LinkBytesPerSecond)), computeTimeToGoal(local.ExpectedNotice))
	isSuitable := func(load placement.Load) bool {
		return computeLinkTime(load.Memory.UsedBytes, float64(load.LinkBytesPerSecond)) <= maxCopyTime &&
			load.RefreshLoad+instance.Standby.RefreshLoad <= maxTargetRefreshLoad
	}
	demand, excluded := supervisor.GetDemand(record, false), e.reservations.listExcluded(record, true)
	if hoststate.GetGossipedState(e.Placer.Members, holder).IsPreferred() && !slices.Contains(excluded, holder) {
		if target, err := e.Placer.ReserveMemoryUnlessBusy(e.ctx, holder, demand); err == nil && e.confirmQuietTarget(record.ID, target, isSuitable) {
			return target, true
		}
	}
	target, isReserved := e.Placer.ReserveInZone(e.ctx, demand, zone, excluded...)
	return target, isReserved && e.confirmQuietTarget(record.ID, target, isSuitable)
}

// ignoreHomeZone returns demand without its preference for a home zone.
func ignoreHomeZone(demand placement.Demand) placement.Demand {
	demand.Address = netip.Addr{}
	return demand
}
