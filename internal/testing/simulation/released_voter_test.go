package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

// The drained host is released while three others stay, so it has never renounced its votes.
func TestNewVMGetsNoReleasedVoter(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 4}, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		drainHost(hosts[3])
		waitUntilReleased(c, time.Minute, hosts[3])
		hosts[2].Crash()
		time.Sleep(time.Minute)
		c.RequireNoError(hosts[0].CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		if groups := hosts[3].GetNode().Groups.ListLocalGroups(); len(groups) > 0 || !isReleased(hosts[3]) {
			t.Errorf("the released host is a member of %d groups, expected none", len(groups))
		}
		hosts[2].Start()
		restoreCluster(c)
	})
}
