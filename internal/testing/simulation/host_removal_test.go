package simulation

import (
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/operator/apiserver"
)

func TestHostIsRemovedOnlyIfTheCatalogHasItDown(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 6}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		isolated, other := c.ListHosts()[5], c.ListHosts()[0]
		removeHost := func(server *Host, host string) error {
			_, err := CallAPI(server, (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: host})
			return err
		}
		c.Partition(isolated)
		// All hosts share this directory. It now has the view of the isolated one.
		c.members.SetAlive(other.GetID(), false)
		time.Sleep(5 * time.Second)
		if err := removeHost(isolated, other.GetID().String()); err == nil || !strings.Contains(err.Error(), "is not removed") {
			t.Errorf("the isolated agent's removal returned %v, expected a refusal", err)
		}
		c.members.SetAlive(other.GetID(), true)
		isolated.Crash()
		c.Heal()
		c.WaitUntil(time.Minute, func() error { return removeHost(other, isolated.GetID().String()) })
	})
}

func TestRemovalOfGatewayCoversItsLaterIDs(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		const gatewayID ids.HostID = 7 << 32
		server := c.ListHosts()[0]
		c.WaitUntil(time.Minute, func() error {
			return server.GetNode().API.Catalog.AddHost(t.Context(), membership.Member{ID: gatewayID + 1, Name: "retired", Role: membership.RoleGateway})
		})
		c.WaitUntil(time.Minute, func() error {
			_, err := CallAPI(server, (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: "retired"})
			return err
		})
		if !c.network.GetAuthority().IsHostRemoved(gatewayID + 2) {
			t.Error("the next ID of the removed gateway is accepted")
		}
	})
}

func TestReleasedHostIsRemovedByNameWithoutTheCatalog(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 6}, func(_ *testing.T, c *Cluster) {
		server, released := c.ListHosts()[0], c.ListHosts()[5]
		c.RequireNoError(getError(CallAPI(server, (*apiserver.Server).DrainHost, &evacv1.DrainHostRequest{Name: released.Name})))
		waitUntilReleased(c, time.Minute, released)
		for _, host := range c.ListHosts()[2:5] {
			host.Crash()
		}
		time.Sleep(gossipTimeout + time.Second)
		c.RequireNoError(getError(CallAPI(server, (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: released.Name})))
	})
}
