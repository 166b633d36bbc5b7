package placement

import (
	"fmt"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

func newVoterPlacer(hostCount int, configure func(*membership.Member)) *Placer {
	fleet, placer := membership.NewStatic(), &Placer{}
	for index := range hostCount {
		member := membership.Member{ID: ids.HostID(index + 1), Zone: fmt.Sprint("zone-", index%3)}
		configure(&member)
		placer.Members = fleet.Join(member)
	}
	return placer
}

func TestCordonedHostsBecomeVotersOnlyUpToMinimum(t *testing.T) {
	for openCount, expectedCount := range map[ids.HostID]int{0: 3, 2: 3, 4: 4, 6: 5} {
		placer := newVoterPlacer(7, func(member *membership.Member) { member.Cordoned = member.ID > openCount })
		voters := placer.selectVoters(VoterRequest{Count: DefaultGroupSize})
		cordoned := slices.DeleteFunc(slices.Clone(voters), func(host ids.HostID) bool { return host <= openCount })
		if len(voters) != expectedCount || len(cordoned) != max(0, MinVoterCount-int(openCount)) {
			t.Errorf("voters are %v with %d open hosts, expected %d", voters, openCount, expectedCount)
		}
	}
}

func TestVotersOfVMAreInItsNeighborhood(t *testing.T) {
	placer := newVoterPlacer(400, func(member *membership.Member) { member.OnDemand = member.ID <= 3 })
	for vm := range ids.VMID(50) {
		neighbors := findNeighborhood(placer.Members.ListMembers(), vm)
		voters := placer.selectVoters(VoterRequest{Key: uint64(vm), Count: DefaultGroupSize})
		if len(voters) != DefaultGroupSize || slices.ContainsFunc(voters, func(host ids.HostID) bool { return !neighbors[host] }) {
			t.Errorf("voters %v of VM %s are not %d of its neighbors", voters, vm, DefaultGroupSize)
		}
	}
}

func TestUnfitHostsAreVotersOnlyUpToMinimum(t *testing.T) {
	for fitCount, expected := range map[ids.HostID][]ids.HostID{2: {1, 2, 7}, 3: {1, 2, 3}, 5: {1, 2, 3, 4, 5}} {
		placer := newVoterPlacer(7, func(member *membership.Member) { member.IsUnfitVoter = member.ID > fitCount })
		voters := placer.selectVoters(VoterRequest{Count: DefaultGroupSize, Required: []ids.HostID{7}, Current: []ids.HostID{1, 7}, Sticky: true})
		if slices.Sort(voters); !slices.Equal(voters, expected) {
			t.Errorf("voters are %v with %d fit hosts, expected %v", voters, fitCount, expected)
		}
	}
}
