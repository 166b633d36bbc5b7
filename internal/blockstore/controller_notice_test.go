package blockstore

import (
	"testing"
	"time"
)

// Link time that a rebuild does not use is missing if a second wave follows.
func TestRepairStartsAtTheNotice(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		version := c.readRecord().SetVersion
		c.hosts[1].monitor.SetLeaving(true, time.Now().Add(2*time.Minute))
		time.Sleep(time.Second)
		if c.readRecord().SetVersion == version {
			t.Error("the record is unchanged 1 s after the notice")
		}
	})
}
