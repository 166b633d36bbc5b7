package diskservice

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

func TestSuspendedDeviceCommitsNothingUntilItIsResumed(t *testing.T) {
	for name, hasTargetAttached := range map[string]bool{"aborted": false, "committed": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 5}, func(c *testCluster) {
				source, ctx, result := c.attachDisk(c.hosts[3], 1), c.newContext(), make(chan error, 1)
				c.writeBlock(source, 0, 1)
				c.hosts[0].syncDelay.Store(int64(50 * time.Millisecond))
				go func() { result <- source.WriteAt(ctx, makeBlock(2), 0) }()
				time.Sleep(10 * time.Millisecond)
				handoff := source.Suspend()
				if time.Sleep(time.Second); len(result) > 0 {
					c.Fatalf("the write has returned %v during the suspension", <-result)
				}
				if hasTargetAttached {
					c.requireBlock(c.hosts[4].service.AttachAfterHandoff(testDisk, testSizeBytes, 2, handoff), 0, 1)
					source.Resume()
					c.requireErrorClass(<-result, diskrecord.ErrStaleEpoch)
					return
				}
				source.Resume()
				c.requireSuccess(<-result)
				c.requireBlock(c.hosts[4].service.AttachAfterHandoff(testDisk, testSizeBytes, 2, handoff), 0, 2)
			})
		})
	}
}
