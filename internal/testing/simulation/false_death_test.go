package simulation

import (
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// Gossip uses no relays, so it can give up on a host that calls still reach.
func TestAPIFindsRunningHostThatGossipReportsDead(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		observer, host := c.ListHosts()[0], c.ListHosts()[1]
		getHost := func() error {
			_, err := CallAPI(observer, (*apiserver.Server).GetHost, &evacv1.GetHostRequest{Name: host.Name})
			return err
		}
		c.BlockLink(observer, host)
		time.Sleep(5 * time.Second)
		c.members.SetAlive(host.GetID(), false)
		c.RequireNoError(getHost())
		listed, err := CallAPI(observer, (*apiserver.Server).ListHosts, &evacv1.ListHostsRequest{})
		c.RequireNoError(err)
		for _, reported := range listed.Hosts {
			if reported.State != evacv1.HostState_HOST_STATE_READY {
				t.Errorf("host %s is listed as %v, expected ready", reported.Name, reported.State)
			}
		}
		_, err = CallAPI(observer, (*apiserver.Server).DrainHost, &evacv1.DrainHostRequest{Name: host.Name})
		c.RequireNoError(err)
		c.Heal()
		waitUntilReleased(c, time.Minute, host)
		c.RequireNoError(getHost())
		host.Terminate()
		if err := getHost(); err == nil || !strings.Contains(err.Error(), "no such host") {
			t.Errorf("the request for a terminated host returned %v, expected no such host", err)
		}
	})
}
