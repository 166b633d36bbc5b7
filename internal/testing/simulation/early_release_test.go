package simulation

import (
	"fmt"
	"testing"
	"time"

	"evac/internal/cluster/catalog"
)

// The shard of both names is still confirming the end of the first host when the second joins and is released.
func TestHostThatIsReleasedRightAfterItsJoinIsNotReportedDown(t *testing.T) {
	t.Parallel()
	const firstIndex = 5
	shard, secondIndex := catalog.GetShard(fmt.Sprint("host-", firstIndex)), firstIndex+1
	for catalog.GetShard(fmt.Sprint("host-", secondIndex)) != shard {
		secondIndex++
	}
	RunCluster(t, Options{Seed: getFirstSeed(t), HostCount: firstIndex + 1}, func(t *testing.T, c *Cluster) {
		c.WaitUntilConverged()
		first := c.ListHosts()[firstIndex]
		first.Terminate()
		time.Sleep(gossipTimeout + time.Second)
		c.addedHostCount = secondIndex
		second := c.AddHost()
		c.RequireNoError(second.Revoke(5 * time.Minute))
		waitUntilHostEvents(c, second, "host_revoked", "host_released")
		waitUntilHostEvents(c, first, "host_down")
		time.Sleep(10 * time.Second)
		second.Terminate()
		time.Sleep(gossipTimeout + time.Minute)
		waitUntilHostEvents(c, second, "host_revoked", "host_released")
	})
}
