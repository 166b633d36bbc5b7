package blockstore

import (
	"testing"
	"time"
)

func TestRepairYieldsToMigrationsOnlyForSmallDiskWithTwoSafeReplicas(t *testing.T) {
	const notice, checkTime = 2 * time.Minute, 2500 * time.Millisecond
	revokeHost := func(c *testCluster, number hostNumber) {
		c.hosts[number].monitor.SetLeaving(true, time.Now().Add(notice))
	}
	for name, scenario := range map[string]struct {
		applyFault         func(*testCluster)
		linkRate           int64
		migrationTime      time.Duration
		minDelay, maxDelay time.Duration
	}{
		"short migrations":  {func(*testCluster) {}, 2 * testSizeBytes, 3 * time.Second, 3 * time.Second, 3 * time.Second},
		"long migrations":   {func(*testCluster) {}, 2 * testSizeBytes, notice, notice / 4, notice * 2 / 5},
		"no migration":      {func(*testCluster) {}, 2 * testSizeBytes, 0, 0, 0},
		"long copy":         {func(*testCluster) {}, testSizeBytes / 2, notice, 0, 0},
		"unknown link rate": {func(*testCluster) {}, 0, notice, 0, 0},
		"two notices":       {func(c *testCluster) { revokeHost(c, 2) }, 2 * testSizeBytes, notice, 0, 0},
		"notice and crash":  {func(c *testCluster) { c.crashHost(2) }, 2 * testSizeBytes, notice, 0, 0},
	} {
		for leader, pinsGroups := range map[string]bool{"leader with a replica": false, "leader without a replica": true} {
			t.Run(name+"/"+leader, func(t *testing.T) {
				runCluster(t, clusterOptions{hostCount: 5, linkRate: scenario.linkRate, pinsGroups: pinsGroups}, func(t *testing.T, c *testCluster) {
					c.fillDisk(c.attachDisk(controlHosts[0], 1), 1)
					time.Sleep(time.Second)
					version, monitor := c.readRecord().SetVersion, c.hosts[1].monitor
					monitor.SetMigrating(scenario.migrationTime > 0)
					defer time.AfterFunc(scenario.migrationTime, func() { monitor.SetMigrating(false) }).Stop()
					revokeHost(c, 1)
					scenario.applyFault(c)
					if time.Sleep(scenario.minDelay); scenario.minDelay > 0 && c.readRecord().SetVersion != version {
						t.Errorf("the record has changed within %s", scenario.minDelay)
					}
					if time.Sleep(scenario.maxDelay - scenario.minDelay + checkTime); c.readRecord().SetVersion == version {
						t.Errorf("the record is unchanged %s after the notice", scenario.maxDelay+checkTime)
					}
				})
			})
		}
	}
}

func TestLastCopyTimeCoversOnlyDisksWithoutAStableReplica(t *testing.T) {
	for leavingCount, expected := range map[hostNumber]time.Duration{2: 0, 3: time.Second / 3} {
		runCluster(t, clusterOptions{hostCount: 3, linkRate: testSizeBytes}, func(t *testing.T, c *testCluster) {
			c.fillDisk(c.attachDisk(controlHosts[0], 1), 1)
			time.Sleep(10 * time.Second)
			for index := range leavingCount {
				c.hosts[index+1].monitor.SetLeaving(true, time.Now().Add(time.Hour))
			}
			time.Sleep(time.Second)
			if actual, _ := c.hosts[1].store.EstimateLastCopyTime(c.hosts[1].store.ListLastCopies(nil)); actual < expected || actual > expected*5/4 {
				t.Errorf("%d holders are leaving: the time is %v, expected about %v", leavingCount, actual, expected)
			}
		})
	}
}
