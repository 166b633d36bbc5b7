package blockstore

import (
	"testing"
	"time"
)

// Hosts without CPU time look the same: each is silent towards all others for most of the time.
func TestSilenceOfAllHostsIsNoEvidenceOfLoss(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(3, 1), 0, 1)
		// Holders normally vote, so their silence counts through a change of the leader.
		for _, voter := range controlHosts {
			for _, holder := range c.getIDs(1, 2, 3) {
				c.hosts[voter].monitor.Watch(holder)
			}
		}
		setLinksBlocked := func(hosts []hostNumber, isBlocked bool) {
			for index, first := range hosts {
				for _, second := range hosts[:index] {
					c.setBlocked(first, second, isBlocked)
					c.setBlocked(second, first, isBlocked)
				}
			}
		}
		setLinksBlocked(append([]hostNumber{1, 2, 3}, controlHosts...), true)
		time.Sleep(2 * lossTimeout)
		setLinksBlocked(controlHosts, false)
		if time.Sleep(lossTimeout / 2); c.readRecord().Lost {
			t.Fatalf("the disk is reported lost %v after its voters have regained contact, expected %v", lossTimeout/2, lossTimeout)
		}
		if time.Sleep(lossTimeout); !c.readRecord().Lost {
			t.Fatal("the disk is not reported lost, although only its holders are silent")
		}
	})
}
