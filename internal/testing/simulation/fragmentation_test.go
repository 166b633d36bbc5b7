package simulation

import (
	"fmt"
	"testing"

	evacv1 "evac/api/evac/v1"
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
