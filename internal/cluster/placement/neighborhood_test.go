package placement

import (
	"fmt"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func buildFleet(hostCount int) []membership.Member {
	members := make([]membership.Member, hostCount)
	for index := range members {
		members[index] = membership.Member{ID: ids.HostID(index + 1), Role: membership.RoleAgent, Zone: fmt.Sprint(hashPair(1, ids.HostID(index)) % 3)}
	}
	return members
}

func TestNeighborhoodsBoundPeersAndUseHostsEvenly(t *testing.T) {
	const hostCount, vmCount = 400, 6000
	members := buildFleet(hostCount)
	useCounts, peers := map[ids.HostID]int{}, map[ids.HostID]bool{}
	for vm := range ids.VMID(vmCount) {
		neighbors := findNeighborhood(members, vm)
		for host := range neighbors {
			useCounts[host]++
			if neighbors[1] {
				peers[host] = true
			}
		}
	}
	if limit := 2*neighborhoodSize + 3; len(peers) > limit {
		t.Errorf("host 1 shares a neighborhood with %d hosts, expected at most %d", len(peers), limit)
	}
	const expectedCount = vmCount * neighborhoodSize / hostCount
	for _, member := range members {
		if count := useCounts[member.ID]; count < expectedCount*85/100 || count > expectedCount*115/100 {
			t.Errorf("host %s is in %d neighborhoods, expected %d within 15%%", member.ID, count, expectedCount)
		}
	}
}

func TestShuffleKeepsEveryHostAndPutsNeighborsFirst(t *testing.T) {
	for _, hostCount := range []int{0, 1, neighborhoodSize, 400} {
		members := buildFleet(hostCount)
		hosts, neighbors := slices.Clone(members), findNeighborhood(members, 7)
		ShuffleHosts(hosts, members, 7)
		if hostCount <= neighborhoodSize && len(neighbors) != hostCount {
			t.Errorf("the neighborhood has %d of %d hosts, expected all", len(neighbors), hostCount)
		}
		seen := map[ids.HostID]bool{}
		for index, host := range hosts {
			if seen[host.ID] || neighbors[host.ID] != (index < len(neighbors)) {
				t.Errorf("%d hosts: host %s at index %d is repeated or misordered", hostCount, host.ID, index)
			}
			seen[host.ID] = true
		}
	}
}
