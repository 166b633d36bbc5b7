package placement

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
)

// The home zone saves only money, so it must risk no VM. journal/packets/home-zones.md has the reasons for these values.
const (
	// homeZoneTimeout bounds the wait for the loads of a home zone's hosts. That zone may just have failed.
	homeZoneTimeout = 300 * time.Millisecond
	// An evacuation within a zone must leave 1/homeZoneSlackDivisor of its time unused, and at least minHomeZoneSlack.
	homeZoneSlackDivisor = 3
	minHomeZoneSlack     = 40 * time.Second
)

// HasTimeForHomeZone reports whether VMs whose whole copies take copyTime may stay in their zone, with timeLeft to a deadline.
func HasTimeForHomeZone(copyTime, timeLeft time.Duration) bool {
	return copyTime <= timeLeft-max(timeLeft/homeZoneSlackDivisor, minHomeZoneSlack)
}

// GetHomeZone returns the zone that demand prefers because of its address, or "". The spread of an anti-affinity
// group outranks the home zone.
func (p *Placer) GetHomeZone(demand Demand) string {
	if p.GetAddressPools == nil || p.ListPreferredZones(demand) != nil {
		return ""
	}
	return p.GetAddressPools().GetHomeZone(demand.Address)
}

// ReserveInZone reserves memory on a host of zone that needs no concession. Unlike ReserveMemory, it may miss a slow host.
func (p *Placer) ReserveInZone(ctx context.Context, demand Demand, zone string, excluded ...ids.HostID) (owner vmrecord.Owner, isReserved bool) {
	search := memorySearch{placer: p, demand: demand, startTime: time.Now()}
	hosts := slices.DeleteFunc(p.listShuffledHosts(demand.VM, excluded), func(host membership.Member) bool { return host.Zone != zone || p.Waves.IsEndangered(host.ID) })
	fetchCtx, cancel := context.WithTimeout(ctx, homeZoneTimeout)
	defer cancel()
	for _, sample := range splitSamples(hosts) {
		candidates := p.FetchLoads(fetchCtx, sample, func(candidate Candidate) bool { return search.canHost(candidate, 0) })
		if owner, isReserved = search.reserveBest(ctx, candidates, 0); isReserved || fetchCtx.Err() != nil {
			break
		}
	}
	return owner, isReserved
}

// getRingPosition returns the start of the neighborhood of vm, from 0 to 1.
func getRingPosition(vm ids.VMID) float64 { return float64(hashPair(uint64(vm), 0)) / math.MaxUint64 }

// OrderPools returns the prefixes of pools, starting with the one at the ring position of vm. The VMs of adjacent pools
// then have the same neighborhoods, so a gateway with a contiguous range of pools exchanges packets with few hosts.
func OrderPools(pools addresspool.Set, vm ids.VMID) []netip.Prefix {
	prefixes, firstIndex := pools.ListPrefixes(), int(getRingPosition(vm)*float64(len(pools)))
	return slices.Concat(prefixes[firstIndex:], prefixes[:firstIndex])
}
