package blockstore

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/network/linksched"
)

// runWithHeldOwner calls supersedeOwner with a device on host 4, which has the stale-instance
// failpoint armed. supersedeOwner returns the result of a write that a replica must have rejected.
func runWithHeldOwner(t *testing.T, supersedeOwner func(c *testCluster, stale *Device) error) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		stale := c.attachDisk(4, 1)
		c.writeBlock(stale, 0, 1)
		requireNoError(t, c.hosts[4].failpoints.Configure(failpoint.StaleInstance, &failpoint.Rule{}))
		requireError(t, supersedeOwner(c, stale), ErrStaleEpoch)
		<-stale.Failed()
		if !slices.ContainsFunc([]hostNumber{1, 2, 3}, func(host hostNumber) bool { return c.hosts[host].store.GetUsage().StaleWritesRejected > 0 }) {
			t.Error("no replica has rejected the write")
		}
		c.requireBlock(c.attachDisk(5, 8), 0, 1)
	})
}

func TestHeldOwnerSendsWriteAfterRejectedRead(t *testing.T) {
	runWithHeldOwner(t, func(c *testCluster, stale *Device) error {
		c.attachDisk(5, 7)
		requireError(c.t, stale.ReadAt(c.newContext(time.Second), makeBlock(0), 0), ErrStaleEpoch)
		return stale.WriteAt(c.newContext(time.Minute), makeBlock(2), 0)
	})
}

func TestHeldOwnerSendsWriteAfterReadingRecord(t *testing.T) {
	runWithHeldOwner(t, func(c *testCluster, stale *Device) error {
		c.attachDisk(5, 7)
		for _, host := range []hostNumber{1, 2, 3} {
			c.setBlocked(4, host, true)
			time.AfterFunc(8*time.Second, func() { c.setBlocked(4, host, false) })
		}
		return stale.WriteAt(c.newContext(time.Minute), makeBlock(2), 0)
	})
}

func TestHeldOwnerResendsPartlyAcknowledgedWrite(t *testing.T) {
	runWithHeldOwner(t, func(c *testCluster, stale *Device) error {
		for _, host := range append([]hostNumber{3}, controlHosts...) {
			c.setBlocked(4, host, true)
		}
		ctx, result := c.newContext(time.Minute), make(chan error, 1)
		go func() { result <- stale.WriteAt(ctx, makeBlock(2), blockSize) }()
		time.Sleep(100 * time.Millisecond)
		c.attachDisk(5, 7)
		for _, host := range controlHosts {
			c.setBlocked(4, host, false)
		}
		return <-result
	})
}

// The later owner is in the record, but has not fenced the replicas yet.
func TestHeldOwnerRepeatsAcceptedWriteOncePerTick(t *testing.T) {
	runWithHeldOwner(t, func(c *testCluster, stale *Device) error {
		ctx, result := c.newContext(time.Minute), make(chan error, 1)
		_, err := c.getObserver().proposeCommand(ctx, stale.disk, diskrecord.Attach(c.hosts[5].id, 6, 1, 0))
		requireNoError(t, err)
		c.setBlocked(4, 3, true)
		go func() { result <- stale.WriteAt(ctx, makeBlock(2), blockSize) }()
		time.Sleep(3 * time.Second)
		link := stale.store.config.Transport.GetScheduler()
		previousBytes := link.GetSentBytes(linksched.ClassGuestIO)
		const tickCount = 20
		time.Sleep(tickCount * roundTickInterval)
		if blockCount := (link.GetSentBytes(linksched.ClassGuestIO) - previousBytes) / blockSize; blockCount == 0 || blockCount > 3*tickCount {
			t.Errorf("the owner sent %d blocks in %d ticks, expected 1 to %d", blockCount, tickCount, 3*tickCount)
		}
		c.attachDisk(5, 7)
		return <-result
	})
}
