package membership

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/version"
)

func TestGossipBetweenReleasesChangesNoClusterVersion(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var nodes []*Gossip
	for index := range 3 {
		nodes = append(nodes, c.startNode(ids.HostID(index+1), index, "", 0))
	}
	waitUntilConverged(t, nodes...)
	converted, earlier := nodes[:2], nodes[2]
	earlier.UpdateLocal(func(local *Member) {
		local.Versions, local.ClusterVersion = version.Range{Min: version.V2, Max: version.V3}, version.V3
	})
	for index, node := range converted {
		waitUntil(t, "a converted node refuses only the earlier one", func() bool {
			return len(node.ListRefusedMembers()) == 1 && len(node.ListMembers()) == 2
		})
		if local, _ := node.GetMember(ids.HostID(index + 1)); local.ClusterVersion != 0 {
			t.Errorf("node %d gossips version %d, expected none", index, local.ClusterVersion)
		}
	}
}
