package placement

import (
	"maps"
	"slices"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

// Spread holds the VMs of one anti-affinity group by the zone of their host.
type Spread map[string][]vmrecord.Record

// ComputeSpreads returns the Spread of each anti-affinity group among records. A migrating VM counts at its
// target, and one without a known host does not count.
func ComputeSpreads(records []vmrecord.Record, members membership.Directory) map[string]Spread {
	spreads := map[string]Spread{}
	for _, record := range records {
		group, host := record.Spec.AntiAffinityGroup, record.Owner.Host
		if record.Migration != nil {
			host = record.Migration.Target.Host
		}
		if member, isKnown := members.GetMember(host); isKnown && group != "" {
			if spreads[group] == nil {
				spreads[group] = Spread{}
			}
			spreads[group][member.Zone] = append(spreads[group][member.Zone], record)
		}
	}
	return spreads
}

// ListUsableZones returns the zones that have a preferred host, in order.
func ListUsableZones(members membership.Directory) []string {
	zones := map[string]bool{}
	for _, member := range members.ListMembers() {
		if hoststate.FromGossip(member).IsPreferred() {
			zones[member.Zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}

// ListEmptiestZones returns those of zones that have the fewest VMs.
func (s Spread) ListEmptiestZones(zones []string) []string {
	return slices.DeleteFunc(slices.Clone(zones), func(zone string) bool {
		return slices.ContainsFunc(zones, func(other string) bool { return len(s[other]) < len(s[zone]) })
	})
}

// FindImbalance returns the fullest zone, and those of zones to which a move from it would even out the group.
func (s Spread) FindImbalance(zones []string) (fullest string, targets []string) {
	for _, zone := range slices.Sorted(maps.Keys(s)) {
		if len(s[zone]) > len(s[fullest]) {
			fullest = zone
		}
	}
	return fullest, slices.DeleteFunc(slices.Clone(zones), func(zone string) bool { return len(s[zone])+2 > len(s[fullest]) })
}

// ListPreferredZones returns the zones in which demand keeps its anti-affinity group spread, or nil for all.
// A VM that stays in its zone needs no knowledge of the others, so an evacuation does not read the catalog.
func (p *Placer) ListPreferredZones(demand Demand) []string {
	if demand.Zones != nil || demand.AntiAffinityGroup == "" {
		return demand.Zones
	}
	for _, member := range p.Members.ListMembers() {
		if member.Name == demand.LastHost {
			return []string{member.Zone}
		}
	}
	return nil
}

func (s *memorySearch) isOtherZone(host membership.Member) bool {
	return s.zones != nil && !slices.Contains(s.zones, host.Zone)
}

// orderByZone moves the hosts of the preferred zones to the front. It drops the preference if none of them could take the VM.
func (s *memorySearch) orderByZone(hosts []membership.Member) []membership.Member {
	inside := slices.DeleteFunc(slices.Clone(hosts), s.isOtherZone)
	if len(inside) == 0 && !s.demand.NeedsZones {
		s.zones = nil
		return hosts
	}
	if s.demand.NeedsZones {
		return inside
	}
	return append(inside, slices.DeleteFunc(hosts, func(host membership.Member) bool { return !s.isOtherZone(host) })...)
}
