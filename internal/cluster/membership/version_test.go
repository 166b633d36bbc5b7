package membership

import (
	"fmt"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/format/version"
	"evac/internal/format/wire"
)

func TestMemberWithoutTheClusterVersionIsRefusedAndLearnsWhy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var nodes []*Gossip
	for index := range 3 {
		nodes = append(nodes, c.startNode(ids.HostID(index+1), index, "", 0))
	}
	upgraded, old := nodes[:2], nodes[2]
	next := version.Supported.Max + 1
	for _, node := range upgraded {
		node.UpdateLocal(func(local *Member) { local.Versions.Max = next })
	}
	waitUntilConverged(t, nodes...)
	upgraded[0].UpdateLocal(func(local *Member) { local.ClusterVersion = next })
	for index, node := range upgraded {
		waitUntil(t, fmt.Sprintf("node %d refuses the old node", index), func() bool {
			refused := node.ListRefusedMembers()
			return len(refused) == 1 && refused[0].ID == 3 && len(node.ListMembers()) == 2
		})
	}
	waitUntil(t, "the old node knows the cluster version", func() bool {
		local, _ := old.GetMember(3)
		return local.ClusterVersion == next
	})
}

func TestMetadataOfOtherVersionsIsReadable(t *testing.T) {
	address := newTestCluster(t).getAddress(0)
	for expected, member := range map[version.Range]map[int]any{
		version1Range:    {1: 7, 6: address},
		{Min: 8, Max: 9}: {1: 7, 6: address, 31: []int{8, 9}, 999: "unknown field"},
	} {
		decoded, err := decodeMetadata(append([]byte{formatVersion}, wire.Encode(map[int]any{1: member})...))
		if err != nil || decoded.Member.Versions != expected || isCompatible(Member{Versions: version.Supported}, decoded.Member) {
			t.Errorf("decoded versions %s with error %v, expected the incompatible range %s", decoded.Member.Versions, err, expected)
		}
	}
}
