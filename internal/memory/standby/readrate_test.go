package standby

import (
	"fmt"
	"os"
	"testing"
	"time"

	"evac/internal/memory"
)

func TestReadRateIsMeasuredUnderContinuousRefresh(t *testing.T) {
	shape := clusterShape{hostCount: 2, linkRate: testLinkRate / 64, heapWriteInterval: heapWriteInterval / 10}
	runShapedCluster(t, shape, Options{FilesOnly: true, SameZone: true, RefreshBudget: 0.5, CrossZoneBytesPerDay: DefaultCrossZoneBytesPerDay}, func(t *testing.T, c *testCluster) {
		const blockReadTime = 10 * time.Millisecond
		c.hosts[2].blockReadTime.Store(int64(blockReadTime))
		c.bootGuest(1)
		time.Sleep(maxProbeDeferral + 3*time.Minute)
		if rate, maxRate := c.hosts[2].probe.bytesPerSecond.Load(), blockBytes*int64(time.Second/blockReadTime); rate < maxRate/4 || rate > maxRate {
			t.Errorf("the holder reports a read rate of %d bytes per second, expected %d to %d", rate, maxRate/4, maxRate)
		}
	})
}

// TestCompareHolderDisks logs the table of journal/backups/lazy-loading.md. A target that ran before its load has ended would
// still need the stale pages whole, because it has not read their bases.
func TestCompareHolderDisks(t *testing.T) {
	if os.Getenv("EVAC_COMPARE_DISKS") == "" {
		t.Skip("EVAC_COMPARE_DISKS is not set")
	}
	for workload, writeInterval := range map[string]time.Duration{"whole pages": 0, "heap": heapWriteInterval} {
		for _, diskRatio := range []float64{0.25, 0.5, 1, 2, 4, 16} {
			t.Run(fmt.Sprintf("%s/%g of the link", workload, diskRatio), func(t *testing.T) {
				shape := clusterShape{hostCount: 2, linkRate: testLinkRate / 2, heapWriteInterval: writeInterval}
				runShapedCluster(t, shape, Options{FilesOnly: true}, func(t *testing.T, c *testCluster) {
					guest := c.bootGuest(1)
					time.Sleep(10 * time.Minute)
					profile, status := guest.region.GetProfile(), guest.copy.GetStatus()
					c.hosts[2].blockReadTime.Store(int64(c.computeLinkTime(blockBytes / diskRatio)))
					// Virtual time would stop while the file's removal waits for the lock of a slow read.
					defer c.hosts[2].yieldToMigration()()
					start := time.Now()
					guest.startAttempt(c.hosts[2]).finishAttempt()
					fullTime := c.computeLinkTime(float64(profile.NonZeroBytes))
					t.Logf("%s: ratio %.2f, and at least %.2f with lazy loading", t.Name(), time.Since(start).Seconds()/fullTime.Seconds(),
						float64(profile.NonZeroBytes-status.CurrentBytes)/float64(profile.NonZeroBytes)*profile.CompressionRatio+float64(hashBytes)/memory.PageSize)
					time.Sleep(maxRemovalDelay / 2)
				})
			})
		}
	}
}
