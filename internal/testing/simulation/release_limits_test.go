package simulation

import (
	"testing"
	"time"
)

func TestReleasedHostGetsNoDownEvent(t *testing.T) {
	for name, expected := range map[string][]string{
		"crash":    {"host_revoked", "host_released"},
		"shutdown": {"host_revoked", "host_released", "host_draining"},
	} {
		t.Run(name, func(t *testing.T) {
			// Four hosts stay, so the release comes only just before the deadline.
			runParallelCluster(t, Options{HostCount: 6, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				createVMs(c, 2)
				revoked := c.ListHosts()[:2]
				for _, host := range revoked {
					c.RequireNoError(host.Revoke(30 * time.Second))
				}
				waitUntilReleased(c, 29*time.Second, revoked...)
				for _, host := range revoked {
					if name == "shutdown" {
						c.RequireNoError(host.GetNode().Controller.DrainForShutdown(t.Context(), time.Minute))
					}
					host.Crash()
				}
				time.Sleep(time.Minute)
				for _, host := range revoked {
					waitUntilHostEvents(c, host, expected...)
				}
			})
		})
	}
}

func TestShutdownDoesNotWaitForStalledRaftVolume(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 3)
		host := getVMHosts(c, subjectVM).owner
		host.SetStorageFault(StorageFault{IsLogStalled: true, IsHostStateStalled: true})
		start := time.Now()
		if err := host.GetNode().Controller.DrainForShutdown(t.Context(), 10*time.Minute); err != nil || time.Since(start) > time.Minute {
			t.Errorf("the drain returned %v after %v, expected success within a minute", err, time.Since(start))
		}
		host.Crash()
		restoreCluster(c)
	})
}

// The other host would have the only vote and the only copy of each disk.
func TestOneOfTwoHostsIsReleasedOnceSuccessorJoins(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 2}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		drained := c.ListHosts()[0]
		drainHost(drained)
		if time.Sleep(time.Minute); isReleased(drained) {
			t.Errorf("%s is released beside one other host", drained.Name)
		}
		c.AddHost()
		waitUntilReleased(c, time.Minute, drained)
		drained.Terminate()
		c.WaitUntilConverged()
	})
}
