package diskservice

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

// The only host of a zone accepts each replica, but the writer cannot reach it. Each such replica must be deleted again.
func TestFailedMoveToABetterZoneBacksOff(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		writer, target := c.hosts[0], c.hosts[2]
		device := c.attachDisk(writer, 1)
		c.network.SetBlocked(writer.id, target.id, true)
		waitUntilListed := func(isListed bool) time.Duration {
			startTime := time.Now()
			for ; c.readRecord().HasReplica(target.id) != isListed; time.Sleep(time.Second) {
				if c.writeBlock(device, 0, 1); time.Since(startTime) > 5*time.Minute {
					c.Fatalf("timeout while waiting until isListed is %t; the record is %+v", isListed, c.readRecord())
				}
			}
			return time.Since(startTime)
		}
		var delay time.Duration
		for range 4 { // The first removal is that of the original replica.
			waitUntilListed(false)
			delay = waitUntilListed(true)
		}
		if c.Log("the last delay is", delay); delay < 45*time.Second {
			c.Error("expected a delay of about a minute after the third failed move")
		}
		c.network.Heal()
		c.waitUntilRecord("the disk is in three zones", func(record diskrecord.Record) bool {
			return len(record.Replicas) == diskrecord.TargetReplicaCount && record.HasReplica(target.id)
		})
	})
}
