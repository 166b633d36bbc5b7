package simulation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/control/hostcontrol"
)

// addReleasedHosts adds count hosts to a cluster of three, and drains them.
func addReleasedHosts(c *Cluster, count int) (hosts []*Host) {
	for range count {
		hosts = append(hosts, c.AddHost())
	}
	c.WaitUntilConverged()
	for _, host := range hosts {
		drainHost(host)
	}
	waitUntilReleased(c, time.Minute, hosts...)
	return hosts
}

func TestDrainedHostsKeepDisksAndGroupsOfRevokedFleet(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		names := createVMs(c, 2)
		revoked := c.ListHosts()
		drained := addReleasedHosts(c, 3)
		for _, name := range names {
			c.AllowRestart(name)
		}
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(30 * time.Second))
		}
		time.Sleep(30 * time.Second)
		if slices.ContainsFunc(drained, isReleased) {
			t.Error("a drained host is released at the deadline, expected each to hold votes")
		}
		for _, host := range revoked {
			host.Terminate()
		}
		time.Sleep(time.Minute)
		for _, host := range drained {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Uncordon: true})
		}
		c.WaitUntilConverged()
	})
}

// The released host is terminated during the notice, so it must have no vote yet.
func TestRevokedFleetWaitsForSuccessorsBesideReleasedHost(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 2)
		revoked := c.ListHosts()
		drained := addReleasedHosts(c, 1)[0]
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		time.Sleep(15 * time.Second)
		drained.Terminate()
		for range revoked {
			c.AddHost()
		}
		waitUntilReleased(c, 44*time.Second, revoked...)
		for _, host := range revoked {
			host.Terminate()
		}
		c.WaitUntilConverged()
	})
}
