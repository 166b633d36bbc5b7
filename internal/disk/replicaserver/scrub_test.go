package replicaserver

import (
	"testing"
	"time"

	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

func TestScrubRepairsAWriteThatACopyClaimsAndLacks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		outdated := c.hosts[0]
		c.writeBlocks(0, 10)
		entry := diskprotocol.Entry{Stamp: c.record.Log.Writer.GetStampAfter(c.committed), Previous: c.committed}
		for _, host := range c.hosts[:3] {
			entry.Blocks = []replicastore.Block{{Index: 3, Stamp: entry.Stamp, Data: makeBlockData(3, entry.Stamp)}}
			if host != outdated {
				entry.Blocks = append(entry.Blocks, replicastore.Block{Index: 7, Stamp: entry.Stamp, Data: makeBlockData(7, entry.Stamp)})
			}
			c.requireSuccess(c.sendAppend(host.id, diskprotocol.Append{Disk: testDisk, Version: c.record.GetVersion(), Committed: c.committed, Entry: entry}).Error.ToError())
		}
		c.committed, c.values[3], c.values[7] = entry.Stamp, entry.Stamp, entry.Stamp
		c.closeLog()
		time.Sleep(firstScrubDelay + time.Minute)
		for _, host := range c.hosts[:3] {
			c.requireCurrentDisk(host)
			if foundCount := host.server.GetUsage().DamagedExtentsFound; foundCount > 0 != (host == outdated) {
				c.Errorf("host %s has found %d damaged extents, expected one only on host %s", host.id, foundCount, outdated.id)
			}
		}
	})
}
