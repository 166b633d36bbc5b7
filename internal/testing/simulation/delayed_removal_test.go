package simulation

import (
	"testing"
	"time"

	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
)

// The stalled log keeps the removal of the isolated voters from committing until they return.
func TestGroupsSurviveTwoLossesDuringUncommittedRemoval(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		leader, _ := c.takeSnapshot().getLeader(catalog.ListGroups()[0])
		others := listOtherHosts(c, leader.host)
		isolated, lost := others[:2], others[2:]
		for _, host := range isolated {
			host.Isolate()
		}
		time.Sleep(liveness.FailureTimeout - time.Second)
		lost[0].SetStorageFault(StorageFault{IsLogStalled: true})
		time.Sleep(3 * time.Second)
		for _, info := range leader.node.Groups.ListLocalGroups() {
			if len(info.Voters) != 5 {
				t.Fatalf("group %s has voters %v, expected all five", info.Group, info.Voters)
			}
		}
		for _, host := range lost {
			host.Terminate()
		}
		c.Heal()
		time.Sleep(time.Minute)
		for _, group := range catalog.ListGroups() {
			if current, _ := c.takeSnapshot().getLeader(group); current == nil {
				info, _ := leader.node.Groups.GetLocalInfo(group)
				t.Fatalf("a group has no leader, although three of its five voters run: %+v", info)
			}
		}
	})
}
