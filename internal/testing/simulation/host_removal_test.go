package simulation

import (
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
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
