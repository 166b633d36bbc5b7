package planner

import (
	"cmp"
	"maps"
	"slices"

	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/placement/diskrisk"
)

// This file launches the hosts whose links or space reduce the number of disks at risk. Their effect depends on their zone and size, so
// they are no part of the deficit, which any offering can fill.

// launchForDiskRisk leaves the limits of the pool to a deficit first.
func (p *pool) launchForDiskRisk() {
	if len(p.RiskHosts) == 0 || p.countMissingHosts(nil) > 0 {
		return
	}
	p.launchWithFallback(p.isIncompatible, p.countHostsForDiskRisk, func(offerings []hostpool.Offering) string {
		return p.addRiskLaunches(nil, offerings)
	})
}

// addRiskLaunches launches the result of selectHostsForDiskRisk, each host in its zone. It returns the limit that has kept it from launching all.
func (p *pool) addRiskLaunches(excluded []hostpool.Instance, offerings []hostpool.Offering) (limit string) {
	countsByZone := map[string]int{}
	for _, host := range p.selectHostsForDiskRisk(excluded, offerings) {
		countsByZone[host.zone]++
	}
	for _, zone := range slices.Sorted(maps.Keys(countsByZone)) {
		zoneOfferings := slices.DeleteFunc(slices.Clone(offerings), func(offering hostpool.Offering) bool { return offering.Zone != zone })
		targetCount := p.zoneCounts[zone] + countsByZone[zone]
		limit = cmp.Or(p.addLaunches(zoneOfferings, hostpool.ReasonDiskRisk, func() int { return targetCount - p.zoneCounts[zone] }), limit)
	}
	return limit
}

// listAllOfferings includes those that have failed.
func (p *pool) listAllOfferings() (offerings []hostpool.Offering) {
	for _, lifecycle := range p.spec.Lifecycles {
		offerings = append(offerings, p.listOfferings(lifecycle, p.isIncompatible)...)
	}
	return offerings
}

// countHostsForDiskRisk applies selectHostsForDiskRisk to all offerings of the pool.
func (p *pool) countHostsForDiskRisk() int {
	count, isCached := p.riskHostCounts[p]
	if !isCached {
		count = len(p.selectHostsForDiskRisk(nil, p.listAllOfferings()))
		p.riskHostCounts[p] = count
	}
	return count
}

// needsHostsForDiskRisk reports whether countHostsForDiskRisk would be positive without the hosts in excluded.
func (p *pool) needsHostsForDiskRisk(excluded []hostpool.Instance) bool {
	return p.startRiskSearch(excluded, p.listAllOfferings()) != nil
}

// describeNewHost returns the link and notice of a host of the pool, preferably one in zone. isKnown is false if the pool has none.
func (p *pool) describeNewHost(zone string) (host diskrisk.Host, isKnown bool) {
	for _, instance := range p.staying {
		if joined, exists := p.RiskHosts[p.hostsByInstance[instance.ID].ID]; exists {
			host, isKnown = joined, true
			if instance.Offering.Zone == zone {
				zone = joined.Zone
				break
			}
		}
	}
	host.Zone, host.HasFailedVolume = zone, false
	return host, isKnown
}

// riskSearch has the candidates that double the hosts. With all of them, lowestCount disks are at risk.
type riskSearch struct {
	candidates       []pendingHost
	lowestCount      int
	countDisksAtRisk func(added []pendingHost) int
}

// startRiskSearch returns nil if no hosts from offerings reduce the number of disks at risk, beside the pending ones and without those
// in excluded. It also does while a copy of a disk needs a new host.
func (p *pool) startRiskSearch(excluded []hostpool.Instance, offerings []hostpool.Offering) *riskSearch {
	if _, isKnown := p.describeNewHost(""); !isKnown || p.spec.IsDeleting || len(offerings) == 0 {
		return nil
	}
	layout := p.buildLayout(excluded)
	pending := p.addNewHosts(layout, p.pendingHosts)
	if hostCount, _ := layout.placeMissingCopies(p.unitDiskBytes); hostCount > 0 {
		return nil
	}
	countDisksAtRisk := func(added []pendingHost) int {
		extended := *layout
		extended.hosts, extended.zones = slices.Clone(layout.hosts), slices.Clone(layout.zones)
		return len(extended.computeExcessTimes(p.RiskHosts, slices.Concat(pending, p.addNewHosts(&extended, added))))
	}
	currentCount := countDisksAtRisk(nil)
	if currentCount == 0 {
		return nil
	}
	candidates := p.listCandidateHosts(layout, offerings)
	if lowestCount := countDisksAtRisk(candidates); lowestCount < currentCount {
		return &riskSearch{candidates, lowestCount, countDisksAtRisk}
	}
	return nil
}

// selectHostsForDiskRisk returns the candidates of startRiskSearch with which as few disks are at risk as with all. Each has the first
// offering of its zone.
func (p *pool) selectHostsForDiskRisk(excluded []hostpool.Instance, offerings []hostpool.Offering) []pendingHost {
	search := p.startRiskSearch(excluded, offerings)
	if search == nil {
		return nil
	}
	// The count need not fall with each host, because the first ones of a zone make that zone's copies due.
	hostCount := 1
	for search.countDisksAtRisk(search.candidates[:hostCount]) > search.lowestCount {
		hostCount = min(hostCount+1+hostCount/8, len(search.candidates))
	}
	selected := search.candidates[:hostCount]
	for _, offering := range offerings {
		others := slices.DeleteFunc(slices.Clone(selected), func(host pendingHost) bool { return host.zone == offering.Zone })
		if len(others) < len(selected) && search.countDisksAtRisk(others) <= search.lowestCount {
			selected = others
		}
	}
	return selected
}

// addNewHosts adds hosts to layout, and returns their descriptions. One whose pool has no joined host is assumed to be like those of p.
func (p *pool) addNewHosts(layout *diskLayout, hosts []pendingHost) (descriptions []diskrisk.Host) {
	for _, host := range hosts {
		description, isKnown := host.pool.describeNewHost(host.zone)
		if !isKnown {
			description, _ = p.describeNewHost(host.zone)
		}
		layout.addHost(host.diskBytes, host.diskBytes)
		layout.zones, descriptions = append(layout.zones, description.Zone), append(descriptions, description)
	}
	return descriptions
}

// listCandidateHosts returns as many hosts as layout has, each in that zone of offerings which has the fewest so far.
func (p *pool) listCandidateHosts(layout *diskLayout, offerings []hostpool.Offering) (candidates []pendingHost) {
	var zoneHosts []pendingHost
	layoutCounts, countsByZone := map[string]int{}, map[string]int{}
	for _, zone := range layout.zones {
		layoutCounts[zone]++
	}
	for _, offering := range offerings {
		if _, isListed := countsByZone[offering.Zone]; !isListed {
			description, _ := p.describeNewHost(offering.Zone)
			countsByZone[offering.Zone] = layoutCounts[description.Zone]
			zoneHosts = append(zoneHosts, pendingHost{p, offering.Zone, p.getOfferedCapacity(offering).DiskBytes})
		}
	}
	for range layout.hosts {
		next := slices.MinFunc(zoneHosts, func(a, b pendingHost) int { return countsByZone[a.zone] - countsByZone[b.zone] })
		countsByZone[next.zone]++
		candidates = append(candidates, next)
	}
	return candidates
}
