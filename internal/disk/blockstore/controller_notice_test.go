package blockstore

import (
	"testing"
	"time"
)

func TestNoticeDelaysRepairOnlyOfSmallDiskWithTwoSafeReplicas(t *testing.T) {
	const notice, checkTime, maxDelay = 2 * time.Minute, 2500 * time.Millisecond, 19 * time.Second
	revokeHost := func(c *testCluster, number hostNumber) {
		c.hosts[number].monitor.SetLeaving(true, time.Now().Add(notice))
	}
	for name, scenario := range map[string]struct {
		applyFault func(*testCluster)
		linkRate   int64
		isDelayed  bool
	}{
		"one notice":        {func(*testCluster) {}, 2 * testSizeBytes, true},
		"long copy":         {func(*testCluster) {}, testSizeBytes / 2, false},
		"unknown link rate": {func(*testCluster) {}, 0, false},
		"two notices":       {func(c *testCluster) { revokeHost(c, 2) }, 2 * testSizeBytes, false},
		"notice and crash":  {func(c *testCluster) { c.crashHost(2) }, 2 * testSizeBytes, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5, linkRate: scenario.linkRate}, func(t *testing.T, c *testCluster) {
				c.fillDisk(c.attachDisk(controlHosts[0], 1), 1)
				time.Sleep(time.Second)
				version := c.readRecord().SetVersion
				revokeHost(c, 1)
				scenario.applyFault(c)
				time.Sleep(checkTime)
				if isDelayed := c.readRecord().SetVersion == version; isDelayed != scenario.isDelayed {
					t.Errorf("after %s the record is unchanged: %t, expected %t", checkTime, isDelayed, scenario.isDelayed)
				}
				time.Sleep(maxDelay - checkTime)
				if c.readRecord().SetVersion == version {
					t.Errorf("the record is unchanged %s after the notice", maxDelay)
				}
			})
		})
	}
}
