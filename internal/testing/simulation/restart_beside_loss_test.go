package simulation

import (
	"testing"
	"time"
)

func TestAgentRestartBesideLossOfZoneStopsNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 5), c.ListHosts()
		hosts[0].Crash()
		hosts[3].Crash()
		time.Sleep(time.Second)
		hosts[1].KillAgent()
		time.Sleep(500 * time.Millisecond)
		hosts[1].Start()
		c.AddHostInZone(hosts[0].Zone)
		c.AddHostInZone(hosts[0].Zone)
		waitUntilServed(c, names, time.Now().Add(30*time.Second), c.ListRunningHosts()...)
		restoreCluster(c)
	})
}
