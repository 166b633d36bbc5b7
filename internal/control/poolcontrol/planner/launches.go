package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/cluster/catalog/hostpool"
)

const (
	// retryInterval is the time between two attempts with an offering for which the pool has no alternative.
	retryInterval = 5 * time.Second
	// throttleDelay is the time without launches after a throttled one.
	throttleDelay = 2 * time.Second
	// After maxFailureCount failed joins in a row, instances are launched one at a time. With that many unanswered launches, none is.
	maxFailureCount = 3
	// minReplacementLifetime is the age below which the replacement of a recommended host is not replaced for the same reason.
	minReplacementLifetime = 10 * time.Minute
)

// listOfferings returns the offerings with lifecycle in order of preference.
func (p *pool) listOfferings(lifecycle hostpool.Lifecycle, isExcluded func(hostpool.Offering) bool) (offerings []hostpool.Offering) {
	for _, instanceType := range p.spec.InstanceTypes {
		for _, offered := range p.Offerings[p.spec.Name] {
			isUsable := p.Demand.getUsable(Resources{MemoryBytes: offered.MemoryBytes}).MemoryBytes > 0
			if offered.InstanceType != instanceType || offered.Lifecycle != lifecycle || !isUsable {
				continue
			}
			if !isExcluded(offered.Offering) {
				offerings = append(offerings, offered.Offering)
			}
		}
	}
	return offerings
}

func hasFailed(launch hostpool.Launch, offering hostpool.Offering) bool {
	return slices.ContainsFunc(launch.Failures, func(failure hostpool.Failure) bool {
		isNamed := failure.Offering == offering || failure.Offering == (hostpool.Offering{}) && slices.Contains(launch.Offerings, offering)
		return isNamed && failure.Kind != hostpool.FailureThrottled
	})
}

// failedWithin returns the predicate of the offerings whose launch has failed within duration.
func (p *pool) failedWithin(duration time.Duration) func(hostpool.Offering) bool {
	return func(offering hostpool.Offering) bool {
		return slices.ContainsFunc(p.launches, func(launch hostpool.Launch) bool {
			return p.Now.Sub(launch.EndTime) < duration && hasFailed(launch, offering)
		})
	}
}

// isFallbackDue reports whether a deficit for which every spot offering has failed should be launched on demand.
func (p *pool) isFallbackDue(isExcluded func(hostpool.Offering) bool) bool {
	isUnusable := func(offering hostpool.Offering) bool { return isExcluded(offering) || p.isIncompatible(offering) }
	if p.hasUnplacedVM || p.lacksRoomForVMs() || len(p.listOfferings(hostpool.Spot, isUnusable)) == 0 {
		return true
	}
	// The failures count back to the last spot launch that succeeded, or to a break of skip_failed_for.
	failingSince := p.Now
	for _, launch := range slices.Backward(p.launches) {
		if launch.IsPending() || launch.Offerings[0].Lifecycle != hostpool.Spot || slices.ContainsFunc(launch.Offerings, isExcluded) {
			continue
		} else if len(launch.Failures) == 0 || failingSince.Sub(launch.EndTime) > p.spec.Timing.SkipFailedFor {
			break
		}
		failingSince = launch.Time
	}
	return p.Now.Sub(failingSince) >= p.spec.Timing.FallbackAfter
}

// getRoom returns how many instances with lifecycle the plan may still launch, and what limits that number.
func (p *pool) getRoom(lifecycle hostpool.Lifecycle) (room int, limit string) {
	spec := p.spec
	if p.HasOutdatedOfferings[spec.Name] {
		return 0, "the provider has not accepted the current options and instance types"
	}
	// The launches of this plan count in each limit, as they will in the catalog.
	spec.Limits.MaxHosts, spec.Limits.LaunchBurst = spec.Limits.MaxHosts-p.plannedCount, spec.Limits.LaunchBurst-p.plannedCount
	spec.Limits.MaxOnDemandHosts -= p.plannedOnDemandCount
	room, limit = p.Records.GetLaunchRoom(spec, lifecycle, p.Now)
	overdueCount := 0
	for _, launch := range p.launches {
		if launch.IsPending() && launch.MayRepeat(p.Now) && !p.isAwaited(launch) {
			overdueCount++
		}
		if p.Now.Sub(launch.EndTime) < throttleDelay && slices.ContainsFunc(launch.Failures, isThrottled) {
			return 0, "the provider throttles its API"
		}
	}
	if overdueCount >= maxFailureCount {
		return 0, fmt.Sprintf("the provider has not answered %d launches", overdueCount)
	}
	if probeRoom := max(0, 1-p.pendingCount); p.areJoinsFailing() && probeRoom < room {
		return probeRoom, "instances fail to join, so one is launched at a time"
	}
	return room, limit
}

func isThrottled(failure hostpool.Failure) bool { return failure.Kind == hostpool.FailureThrottled }

func (p *pool) areJoinsFailing() bool {
	return p.Records.Ledgers[p.spec.Name].FailedJoinCount >= maxFailureCount
}

// addLaunches launches from offerings, which have one lifecycle, until countMissing reaches zero. It makes one launch
// per zone, and returns the limit that has kept it from launching all.
func (p *pool) addLaunches(offerings []hostpool.Offering, reason hostpool.Reason, countMissing func() int) (limit string) {
	if len(offerings) == 0 {
		return ""
	}
	launches := map[string]*hostpool.Launch{}
	for _, offering := range offerings {
		if launches[offering.Zone] == nil {
			launches[offering.Zone] = &hostpool.Launch{Pool: p.spec.Name, Reason: reason}
		}
		launches[offering.Zone].Offerings = append(launches[offering.Zone].Offerings, offering)
	}
	zones, lifecycle := slices.Sorted(maps.Keys(launches)), offerings[0].Lifecycle
	room, limit := p.getRoom(lifecycle)
	for ; room > 0 && countMissing() > 0; room-- {
		launch := launches[slices.MinFunc(zones, func(a, b string) int { return cmp.Compare(p.zoneCounts[a], p.zoneCounts[b]) })]
		launch.Count++
		p.addPending(launch.Offerings[0], 1)
		if p.plannedCount++; lifecycle == hostpool.OnDemand {
			p.plannedOnDemandCount++
		}
	}
	for _, zone := range zones {
		if launch := launches[zone]; launch.Count > 0 {
			p.plan.Changes = append(p.plan.Changes, hostpool.Change{Launch: launch})
			p.explainAction("Launch %d of %s because of: %s.", launch.Count, launch.Offerings[0], reason)
		}
	}
	if countMissing() <= 0 {
		return ""
	}
	return limit
}

func (p *pool) launchDeficit() {
	if p.areJoinsFailing() {
		p.status.JoinFailure = fmt.Sprintf("the last %d instances have not joined within %v", p.Records.Ledgers[p.spec.Name].FailedJoinCount, p.spec.Timing.JoinTimeout)
	}
	p.launchMissingHosts(func(hostpool.Offering) bool { return false }, func() int { return p.countMissingHosts(nil) })
}

// launchMissingHosts launches hosts that may be in any zone.
func (p *pool) launchMissingHosts(isExcluded func(hostpool.Offering) bool, countMissing func() int) {
	p.launchWithFallback(isExcluded, countMissing, func(offerings []hostpool.Offering) string {
		return p.addLaunches(offerings, hostpool.ReasonDeficit, countMissing)
	})
}

// launchWithFallback passes spot and then on-demand offerings to launchFrom until countMissing reaches zero, and reports the rest as a shortage.
func (p *pool) launchWithFallback(isExcluded func(hostpool.Offering) bool, countMissing func() int, launchFrom func([]hostpool.Offering) (limit string)) {
	if countMissing() <= 0 {
		return
	}
	var limit string
	acceptsAnyPlatform := false
	launch := func(lifecycle hostpool.Lifecycle, skipDuration time.Duration) {
		if p.spec.Allows(lifecycle) && countMissing() > 0 {
			offerings := p.listOfferings(lifecycle, func(offering hostpool.Offering) bool {
				return isExcluded(offering) || p.failedWithin(skipDuration)(offering) || p.isIncompatible(offering) && !acceptsAnyPlatform
			})
			limit = cmp.Or(launchFrom(offerings), limit)
		}
	}
	skipDuration := p.spec.Timing.SkipFailedFor
	launch(hostpool.Spot, skipDuration)
	if limit == "" && (!p.spec.Allows(hostpool.Spot) || p.isFallbackDue(isExcluded)) {
		launch(hostpool.OnDemand, skipDuration)
		launch(hostpool.OnDemand, retryInterval)
	}
	launch(hostpool.Spot, retryInterval)
	// A VM that restarts on another platform loses less than one that has no host.
	if acceptsAnyPlatform = len(p.incompatibleTypes) > 0 && p.lacksRoomForVMs(); acceptsAnyPlatform {
		launch(hostpool.Spot, retryInterval)
		launch(hostpool.OnDemand, retryInterval)
	}
	if missingCount := countMissing(); missingCount > 0 {
		p.status.Shortage = fmt.Sprintf("%d more hosts are needed, and %s", missingCount, cmp.Or(limit, p.describeLastFailure()))
	}
}

func (p *pool) describeLastFailure() string {
	for _, launch := range slices.Backward(p.launches) {
		if len(launch.Failures) > 0 {
			return fmt.Sprintf("the last launch has failed with %s: %s", launch.Failures[0].Kind, launch.Failures[0].Message)
		}
	}
	return "the provider offers no instance type on which a VM fits"
}

// getReplacementReason returns "" unless a spot host should replace the staying instance.
func (p *pool) getReplacementReason(instance hostpool.Instance) hostpool.Reason {
	age := p.Now.Sub(instance.LaunchTime)
	isRecentReplacement := slices.Contains([]hostpool.Reason{hostpool.ReasonRecommendation, hostpool.ReasonEmptyZone, hostpool.ReasonDiskRisk}, instance.LaunchReason) && age < minReplacementLifetime
	switch {
	case !p.spec.Allows(hostpool.Spot) || p.hasDrainTimedOut(instance):
	// A guest that has booted there could not leave in a drain.
	case p.isIncompatible(instance.Offering) && p.hostsByInstance[instance.ID].GuestCPUCount == 0:
		return hostpool.ReasonPlatform
	case p.hostsByInstance[instance.ID].Condition == Recommended && !isRecentReplacement:
		return hostpool.ReasonRecommendation
	case instance.Offering.Lifecycle == hostpool.OnDemand && age >= p.spec.Timing.ReturnToSpotAfter:
		return hostpool.ReasonReturnToSpot
	}
	return ""
}

func (p *pool) listStayingWithReason(reason hostpool.Reason) []hostpool.Instance {
	return slices.DeleteFunc(slices.Clone(p.staying), func(instance hostpool.Instance) bool { return p.getReplacementReason(instance) != reason })
}

// launchReplacements replaces all recommended hosts at once, because their notices may follow, and likewise those of an
// incompatible type, which are no targets. It replaces on-demand hosts as fast as they can drain.
func (p *pool) launchReplacements() {
	if p.countMissingHosts(nil) > 0 {
		return
	}
	recommended, onDemand := p.listStayingWithReason(hostpool.ReasonRecommendation), p.listStayingWithReason(hostpool.ReasonReturnToSpot)
	hasRecentlyFailed := p.failedWithin(p.spec.Timing.SkipFailedFor)
	offerings := p.listOfferings(hostpool.Spot, func(offering hostpool.Offering) bool {
		return hasRecentlyFailed(offering) || p.isIncompatible(offering) || slices.ContainsFunc(recommended, func(instance hostpool.Instance) bool { return instance.Offering == offering })
	})
	p.addLaunches(offerings, hostpool.ReasonRecommendation, func() int { return p.countMissingHosts(recommended) })
	leaving := slices.Concat(recommended, p.listStayingWithReason(hostpool.ReasonPlatform))
	p.addLaunches(offerings, hostpool.ReasonPlatform, func() int { return p.countMissingHosts(leaving) })
	leaving = slices.Concat(leaving, onDemand[:min(len(onDemand), max(0, p.spec.Limits.MaxDrains-p.drainCount))])
	// A replacement goes to the zone of the host that it replaces, unless another has fewer hosts.
	for _, instance := range leaving {
		p.zoneCounts[instance.Offering.Zone]--
	}
	p.addLaunches(offerings, hostpool.ReasonReturnToSpot, func() int { return p.countMissingHosts(leaving) })
	for _, instance := range leaving {
		p.zoneCounts[instance.Offering.Zone]++
	}
	if len(leaving) > 0 {
		p.addRiskLaunches(leaving, offerings)
	}
	p.fillEmptyZones(offerings)
}

// fillEmptyZones keeps the replicas of disks in as many zones as the pool has hosts. Consolidation then drains the fullest zone.
func (p *pool) fillEmptyZones(offerings []hostpool.Offering) {
	movableCount, firstCount := 0, p.plannedCount
	for _, count := range p.zoneCounts {
		movableCount += max(0, count-1)
	}
	isEmpty := func(offering hostpool.Offering) bool { return p.zoneCounts[offering.Zone] == 0 }
	p.addLaunches(offerings, hostpool.ReasonEmptyZone, func() int {
		if !slices.ContainsFunc(offerings, isEmpty) {
			return 0
		}
		return movableCount - (p.plannedCount - firstCount)
	})
}
