package planner

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/cluster/catalog/hostpool"
)

// drainTimeout ends a drain that does not complete. The host is then left alone for as long again.
const drainTimeout = 30 * time.Minute

// maxDrainCandidateCount bounds the time of a plan.
const maxDrainCandidateCount = 32

func (p *pool) hasDrainTimedOut(instance hostpool.Instance) bool {
	age := p.Now.Sub(instance.DrainTime)
	return age >= drainTimeout && age < 2*drainTimeout
}

// reviewDrains repeats the committed drains that have not reached their hosts, and ends those that the pool can no longer afford.
func (p *pool) reviewDrains() {
	for _, instance := range p.instances {
		host, isReporting := p.hostsByInstance[instance.ID]
		if instance.State != hostpool.StateDraining || !isReporting || host.IsReleased || host.Condition > Draining {
			continue
		}
		isVoluntary := instance.DrainReason != hostpool.ReasonUnhealthy
		isNeeded := p.countMissingHosts(nil) > 0 || p.lacksRoomForVMs()
		if isVoluntary && (isNeeded || p.Now.Sub(instance.DrainTime) >= drainTimeout) {
			p.plan.Resumptions = append(p.plan.Resumptions, instance)
			p.explainAction("End the drain of %s, because it is needed again or has taken %v.", instance.ID, drainTimeout)
			// It is no candidate for another drain until the catalog has its resumption.
			p.addPending(instance.Offering, 1)
			continue
		}
		if p.drainCount++; host.Condition != Draining {
			p.plan.Drains = append(p.plan.Drains, instance)
		}
	}
}

// lacksRoomForVMs disregards the headroom.
func (p *pool) lacksRoomForVMs() bool {
	return !p.joined.Add(p.pending, 1).covers(p.demand) || p.holderCount+p.pendingHolderCount < p.getRequiredHolderCount() || p.countHostsForCopies(nil) > 0
}

// canSpare reports whether the sums of the joined hosts suffice without a staying or cordoned instance.
func (p *pool) canSpare(instance hostpool.Instance) bool {
	host := p.hostsByInstance[instance.ID]
	supply := p.getSupply(host)
	hasRoom := p.joined.Add(supply, -1).covers(p.required) && p.holderCount-p.countHolders(supply) >= p.getRequiredHolderCount()
	missingCount := p.countHostsForGroups() + p.pendingCount
	// A cordoned host is not among those that the groups count.
	return hasRoom && (missingCount < 0 || missingCount == 0 && host.Condition == Cordoned) && (p.spec.IsDeleting || len(p.staying) > p.spec.Limits.MinHosts)
}

// compareDrainOrder puts cordoned, recommended and incompatible hosts first, then on-demand ones, those of the fullest zone, and the emptiest.
func (p *pool) compareDrainOrder(a, b hostpool.Instance) int {
	getRank := func(instance hostpool.Instance) int {
		switch {
		case p.hostsByInstance[instance.ID].Condition == Cordoned, slices.Contains([]hostpool.Reason{hostpool.ReasonRecommendation, hostpool.ReasonPlatform}, p.getReplacementReason(instance)):
			return 0
		case p.getReplacementReason(instance) == hostpool.ReasonReturnToSpot:
			return 1
		case instance.Offering.Lifecycle == hostpool.OnDemand:
			return 2
		}
		return 3
	}
	return cmp.Or(
		cmp.Compare(getRank(a), getRank(b)), cmp.Compare(p.zoneCounts[b.Offering.Zone], p.zoneCounts[a.Offering.Zone]),
		cmp.Compare(p.hostsByInstance[a.ID].Used.MemoryBytes, p.hostsByInstance[b.ID].Used.MemoryBytes), cmp.Compare(a.ID, b.ID))
}

func (p *pool) addDrain(instance hostpool.Instance, reason hostpool.Reason) {
	p.addTransition(hostpool.Transition{Instance: instance.ID, State: hostpool.StateDraining, Reason: reason})
	p.explainAction("Drain %s because of: %s.", instance.ID, reason)
	p.isDrained[instance.ID], p.currentExcessTimes = true, nil
	clear(p.riskHostCounts)
	p.drainCount++
}

func (p *pool) canStartDrain() bool {
	return !p.spec.IsPaused && p.drainCount < p.spec.Limits.MaxDrains
}

func (p *pool) listDrainable() []hostpool.Instance {
	if p.spec.IsDeleting {
		return slices.Concat(p.cordoned, p.staying)
	}
	return slices.Clone(p.staying)
}

// findSpareInstance returns the one to drain next. It tests the copies of at most maxDrainCandidateCount instances.
func (p *pool) findSpareInstance() (_ hostpool.Instance, isFound bool) {
	candidates := slices.DeleteFunc(p.listDrainable(), func(instance hostpool.Instance) bool {
		return instance.State != hostpool.StateJoined || p.hasDrainTimedOut(instance) || !p.canSpare(instance)
	})
	slices.SortFunc(candidates, p.compareDrainOrder)
	if index := slices.IndexFunc(candidates[:min(len(candidates), maxDrainCandidateCount)], p.canMoveCopies); index >= 0 {
		return candidates[index], true
	}
	return hostpool.Instance{}, false
}

func (p *pool) startDrains() {
	if !p.IsDemandComplete || p.HasLateReports || p.shortage != (Resources{}) || len(p.largeBytes) > 0 || !p.joined.covers(p.required) {
		p.explainBlockedDeletion()
		return
	}
	for _, instance := range p.instances {
		host, isReporting := p.hostsByInstance[instance.ID]
		if instance.State == hostpool.StateJoined && isReporting && host.Condition == Unhealthy && p.canStartDrain() {
			p.addDrain(instance, hostpool.ReasonUnhealthy)
		}
	}
	for instance, isFound := p.findSpareInstance(); isFound; instance, isFound = p.findSpareInstance() {
		reason := p.selectDrainReason(instance)
		if reason == "" || !p.canStartDrain() {
			break
		}
		p.addDrain(instance, reason)
		p.addJoined(p.hostsByInstance[instance.ID], -1)
		isDrained := func(other hostpool.Instance) bool { return other.ID == instance.ID }
		if slices.ContainsFunc(p.staying, isDrained) {
			p.zoneCounts[instance.Offering.Zone]--
		}
		p.staying, p.cordoned = slices.DeleteFunc(p.staying, isDrained), slices.DeleteFunc(p.cordoned, isDrained)
	}
	p.explainBlockedDeletion()
}

// selectDrainReason takes a spare instance, and returns "" while its surplus is too recent.
func (p *pool) selectDrainReason(instance hostpool.Instance) hostpool.Reason {
	if p.spec.IsDeleting {
		return hostpool.ReasonDeletion
	} else if reason := p.getReplacementReason(instance); reason != "" {
		return reason
	}
	since := cmp.Or(p.SurplusSince[p.spec.Name], p.Now)
	p.plan.SurplusSince[p.spec.Name] = since
	if remaining := p.spec.Timing.ConsolidateAfter - p.Now.Sub(since); remaining > 0 {
		p.explainAction("Drain %s in %v if the surplus lasts.", instance.ID, remaining.Round(time.Second))
		return ""
	}
	return hostpool.ReasonSurplus
}

func (p *pool) explainBlockedDeletion() {
	if p.spec.IsDeleting && len(p.listDrainable()) > 0 && p.drainCount == 0 {
		p.status.Shortage = "its deletion waits until other hosts have room for the VMs and their disks"
	}
}
