package routelease

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
)

func TestChangesOfAnEstablishedRouteNudgeOnlyTheGatewayOfItsPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const servingGateway, otherGateway, changeCount = 100, 101, 10
		c := startCluster(t, 1)
		serving, other := c.startClient(servingGateway), c.startGateway(otherGateway)
		serving.SetPools(addresspool.Ranges{{First: testAddress, Last: testAddress}})
		time.Sleep(time.Second + 50*time.Millisecond)
		c.createGroup()
		time.Sleep(50 * time.Millisecond) // The next periodic heartbeat is later.
		expectVerdict(t, other, 1, VerdictAccepted)

		c.takeHeartbeatCounts()
		startTime := time.Now()
		for epoch := ids.Epoch(2); epoch < 2+changeCount; epoch++ {
			voters := []ids.HostID{c.hosts[0], c.hosts[1], c.hosts[2+(epoch+1)%4]}
			c.requireSuccess(c.nodes[0].SetMembers(c.newContext(), testVM.GetGroup(ids.KindAddress), voters))
			c.setOwner(0, epoch)
			time.Sleep(50 * time.Millisecond)
			if route, _ := serving.GetTable().GetRoute(testAddress); route.Epoch != epoch {
				t.Errorf("the serving gateway has the route %+v, expected epoch %d", route, epoch)
			}
			time.Sleep(2 * HeartbeatInterval)
			if route, _ := other.GetRoute(testAddress); route.Epoch != epoch {
				t.Errorf("the other gateway has the route %+v, expected epoch %d", route, epoch)
			}
		}
		periodicCount := len(c.hosts) * int(1+time.Since(startTime)/HeartbeatInterval)
		if counts := c.takeHeartbeatCounts(); counts[otherGateway] > periodicCount || counts[servingGateway] <= periodicCount {
			t.Errorf("the gateways sent %v heartbeats, expected only gateway %d to exceed %d", counts, servingGateway, periodicCount)
		}
	})
}
