package conversion_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
)

func TestUndecidedDiskIsLostAndUnchangedUntilASecondReplicaAnswers(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r := c.loadState("filled")
		c.startHosts(append(slices.Clone(c.controlHosts), c.hosts[0])...)
		if err := c.attachDisk(c.hosts[0]).WaitUntilReady(c.newContext()); !errors.Is(err, diskprotocol.ErrDiskLost) {
			c.Fatalf("the attachment returns %v, expected ErrDiskLost", err)
		}
		if _, replica := c.openStoredReplica(c.hosts[0].hostFiles); !replica.NeedsConversion() || c.readRecord().Log.IsEnabled {
			c.Fatal("the replica or the record has been converted")
		}
		c.startHosts(c.hosts[1])
		c.waitUntilRecord("the record is converted", func(record diskrecord.Record) bool { return record.Log.IsEnabled })
		values, err := r.attachLoggedDevice(c.hosts[0]).readBlocks(c.newContext(), 0, testBlockCount)
		if c.requireSuccess(err); slices.Min(values) != 1 || slices.Max(values) != 1 {
			c.Errorf("the values are %v, expected 1", values)
		}
	})
}

func TestIntactDiskConvertsWithoutACopy(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		r := c.loadState("filled")
		device, values, err := r.readWholeDisk()
		c.requireSuccess(err)
		r.requireFullStrength(device, values)
		for _, host := range c.hosts {
			if usage := host.service.GetUsage(); usage.CopiedBytes != 0 || (len(usage.Replicas) > 0) != slices.Contains(c.hosts[:3], host) {
				c.Errorf("%s has the usage %+v", host.name, usage)
			}
		}
	})
}

func TestUnfinishedImportStaysUnusable(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.loadState("partial-import")
		c.startHosts(c.listAllHosts()...)
		if err := c.attachDisk(c.hosts[0]).WaitUntilReady(c.newContext()); !errors.Is(err, diskprotocol.ErrPartialImport) {
			c.Errorf("the attachment returns %v, expected ErrPartialImport", err)
		}
	})
}

func TestUnconvertedReplicaOfDeletedDiskIsDeleted(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.loadState("filled")
		c.startHosts(c.controlHosts...)
		c.requireSuccess(c.controlHosts[0].service.DeleteDisk(c.newContext(), testDisk))
		c.startHosts(c.hosts[0])
		for ctx := c.newContext(); c.hosts[0].service.GetUsage().UsedBytes > 0; time.Sleep(100 * time.Millisecond) {
			c.requireSuccess(ctx.Err())
		}
	})
}
