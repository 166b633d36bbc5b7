package simulation

import (
	"fmt"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
)

// Each of four hosts has room for one more small VM, and the large VM needs that of three.
func TestSmallVMsMoveToMakeRoomForALargeOne(t *testing.T) {
	for name, bootCount := range map[string]int{"notice": 1, "crash": 2} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5, HostCount: 5, MemoryBytes: 4 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
				source := c.ListHosts()[0]
				createVMsOn(c, source, &evacv1.VMSpec{Name: "large", MemoryBytes: 3 * DefaultMemoryBytes})
				setCordoned(c, false, c.ListHosts()...)
				createVMs(c, 12)
				if bootCount == 1 {
					c.RequireNoError(source.Revoke(testNotice))
					waitUntilEmpty(c, testNotice/2, source)
				}
				source.EraseData()
				waitUntilBootCount(c, "large", bootCount, 2*restartLimit)
				waitUntilOnlyGuestIsOn(c, "large", restartLimit, c.ListRunningHosts()...)
				restoreCluster(c)
				requireBootCount(c, "large", bootCount)
				for index := range 12 {
					requireBootCount(c, fmt.Sprint("vm-", index), 1)
				}
			})
		})
	}
}

// Only the host of the group member is large enough, and the other host of its zone has no room for the member.
func TestGroupMemberLeavesItsZoneToMakeRoom(t *testing.T) {
	sizes := []int64{8, 7, 4, 4, 1}
	options := Options{GroupSize: 3, HostCount: len(sizes), ConfigureNode: disableStandby, ConfigureMember: func(member *membership.Member) {
		member.MemoryBytes, sizes = sizes[0]*DefaultMemoryBytes, sizes[1:]
	}}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		createVMsOn(c, source, &evacv1.VMSpec{Name: "large", MemoryBytes: 6 * DefaultMemoryBytes})
		createVMsOn(c, c.ListHosts()[1], &evacv1.VMSpec{Name: "small", MemoryBytes: 2 * DefaultMemoryBytes, AntiAffinityGroup: "lobby"})
		setCordoned(c, false, c.ListHosts()...)
		c.RequireNoError(source.Revoke(testNotice))
		waitUntilEmpty(c, testNotice/2, source)
		requireBootCount(c, "large", 1)
		requireBootCount(c, "small", 1)
	})
}
