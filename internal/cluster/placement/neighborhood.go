package placement

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// neighborhoodSize is the number of hosts that are asked first for the owner, the disk replicas and
// the standby copy of one VM. A host then shares VMs with at most twice as many others, whatever the
// size of the fleet, which bounds its heartbeats and its connections.
const neighborhoodSize = 48

// ShuffleHosts puts hosts in random order, those in the neighborhood of vm first. members is the
// result of membership.Directory.ListMembers.
func ShuffleHosts(hosts, members []membership.Member, vm ids.VMID) {
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	moveNeighborsFirst(hosts, members, vm)
}

// moveNeighborsFirst keeps the order of the hosts in the neighborhood of vm.
func moveNeighborsFirst(hosts, members []membership.Member, vm ids.VMID) {
	neighbors, neighborCount := findNeighborhood(members, vm), 0
	for index, host := range hosts {
		if neighbors[host.ID] {
			hosts[index], hosts[neighborCount] = hosts[neighborCount], host
			neighborCount++
		}
	}
}

// ListNeighbors returns, in random order, a bounded set of agents other than host that changes little with the fleet.
func ListNeighbors(directory membership.Directory, host ids.HostID) []ids.HostID {
	neighbors := findNeighborhood(directory.ListMembers(), ids.VMID(host))
	delete(neighbors, host)
	hosts := slices.Collect(maps.Keys(neighbors))
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// findNeighborhood spaces the agents of each zone evenly on a ring, in order of ID, and returns those
// on an arc that vm selects. Every agent is thus equally likely, every zone has its share, and a
// change of the fleet moves the arc by few hosts.
func findNeighborhood(members []membership.Member, vm ids.VMID) map[ids.HostID]bool {
	type zoneRing struct{ size, rank int }
	zones, memberZones, agentCount := map[string]*zoneRing{}, make([]*zoneRing, len(members)), 0
	for index := range members {
		if member := &members[index]; member.Role == membership.RoleAgent {
			if memberZones[index] = zones[member.Zone]; memberZones[index] == nil {
				memberZones[index] = &zoneRing{}
				zones[member.Zone] = memberZones[index]
			}
			memberZones[index].size++
			agentCount++
		}
	}
	arcStart, arcLength := getRingPosition(vm), neighborhoodSize/float64(agentCount)
	neighbors := make(map[ids.HostID]bool, neighborhoodSize)
	for index, zone := range memberZones {
		if zone == nil {
			continue
		}
		position := float64(zone.rank) / float64(zone.size)
		zone.rank++
		if _, offset := math.Modf(1 + position - arcStart); offset < arcLength {
			neighbors[members[index].ID] = true
		}
	}
	return neighbors
}
