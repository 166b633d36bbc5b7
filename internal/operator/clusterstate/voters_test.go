package clusterstate

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
)

func TestSilentVoterThatRaisesQuorumDegradesGroup(t *testing.T) {
	for hostCount, expected := range map[ids.HostID]bool{2: true, 3: true, 4: false} {
		const formerHost = 9
		voters, hosts := []ids.HostID{formerHost}, []Host{}
		for index := range hostCount {
			voters = append(voters, index+1)
			hosts = append(hosts, Host{Member: membership.Member{ID: index + 1, Role: membership.RoleAgent, Alive: true}, IsReachable: true})
		}
		snapshot := &Snapshot{GroupSize: 5}
		snapshot.SetHosts(hosts)
		if snapshot.AreGroupsDegraded(&catalog.Summary{Voters: voters, GroupsConverged: true}) != expected || snapshot.IsShardDegraded(Shard{Voters: voters}) != expected {
			t.Errorf("%d hosts and a silent voter: expected degradation to be %t", hostCount, expected)
		}
	}
}
