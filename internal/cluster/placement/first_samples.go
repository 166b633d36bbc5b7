package placement

import (
	"cmp"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
)

// A creation compares hosts in five successive rounds, and in a large fleet each would wait for new connections. The first
// samples of a new VM therefore follow from its random ID, so that all their connections can be opened at once.

// sortDiskHosts has the order in which selectVoters prefers hosts, so the disk's samples usually include the other voters.
func sortDiskHosts(hosts, members []membership.Member, vm ids.VMID) {
	sortByHash(hosts, uint64(vm))
	moveNeighborsFirst(hosts, members, vm)
}

// sortMemoryHosts is independent of sortDiskHosts.
func sortMemoryHosts(hosts, members []membership.Member, vm ids.VMID) {
	sortByHash(hosts, ^uint64(vm))
	moveNeighborsFirst(hosts, members, vm)
}

func sortByHash(hosts []membership.Member, key uint64) {
	type rankedHost struct {
		hash  uint64
		index int
	}
	ranks, unsorted := make([]rankedHost, len(hosts)), slices.Clone(hosts)
	for index := range hosts {
		ranks[index] = rankedHost{hashPair(key, hosts[index].ID), index}
	}
	slices.SortFunc(ranks, func(a, b rankedHost) int { return cmp.Compare(a.hash, b.hash) })
	for index, rank := range ranks {
		hosts[index] = unsorted[rank.index]
	}
}

// OpenConnections connects to the hosts that the creation of vm will probably ask first. It never blocks.
func (p *Placer) OpenConnections(vm ids.VMID) {
	for _, host := range listFirstSamples(p.Members.ListMembers(), vm) {
		p.Transport.OpenConnection(host, linksched.ClassControl)
	}
}

// listFirstSamples can list a host twice.
func listFirstSamples(members []membership.Member, vm ids.VMID) (sampled []ids.HostID) {
	neighbors := findNeighborhood(members, vm)
	var hosts []membership.Member
	for _, member := range members {
		if neighbors[member.ID] && hoststate.FromGossip(member).CanHostVM() {
			hosts = append(hosts, member)
		}
	}
	sortDiskHosts(hosts, members, vm)
	zoneCounts := map[string]int{}
	for _, host := range hosts {
		if zoneCounts[host.Zone]++; zoneCounts[host.Zone] <= diskSampleSize && len(sampled) < DiskReplicaCount*diskSampleSize {
			sampled = append(sampled, host.ID)
		}
	}
	sortMemoryHosts(hosts, members, vm)
	for _, host := range splitSamples(hosts)[0] {
		sampled = append(sampled, host.ID)
	}
	return sampled
}
