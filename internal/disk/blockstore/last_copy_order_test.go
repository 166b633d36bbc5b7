package blockstore

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
)

// giveNotice drains hosts if deadline is zero.
func (c *testCluster) giveNotice(deadline time.Time, hosts ...hostNumber) {
	for _, host := range hosts {
		c.setLeaving(host, true)
		c.hosts[host].monitor.SetLeaving(true, deadline)
	}
}

// countRunningCopies returns the number of rebuilds on host that have a slot and a size.
func (c *testCluster) countRunningCopies(host hostNumber) int {
	return len(slices.DeleteFunc(c.hosts[host].store.listPendingRebuilds(), func(rebuild pendingRebuild) bool { return rebuild.remainingBytes == 0 }))
}

// Host 7 alone stays. The copies from hosts 4 to 6 have both of its slots when hosts 1 to 3 get their notice.
func TestLastCopyWithEarlierDeadlineGoesFirst(t *testing.T) {
	for _, laterNotice := range []time.Duration{0, 3 * lastCopyLinkTime} {
		runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true, linkRate: lastCopyLinkRate, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
			c.fillDisk(c.attachDisk(1, 1), 1)
			for disk := range ids.VMID(2) {
				c.createFilledDisk(disk+1, 4, 5, 6)
			}
			for _, host := range []hostNumber{1, 2, 3} {
				usage := c.hosts[host].store.GetUsage()
				_, err := c.hosts[host].store.ReserveSpace(usage.CapacityBytes - usage.UsedBytes)
				requireNoError(t, err)
			}
			time.Sleep(30 * time.Second)
			c.giveNotice(time.Time{}, 4, 5, 6)
			if laterNotice > 0 {
				c.giveNotice(time.Now().Add(laterNotice), 4, 5, 6)
			}
			c.startHost(7)
			c.waitUntil("host 7 receives two copies", func() bool { return c.countRunningCopies(7) == 2 })
			time.Sleep(2 * time.Second)
			deadline := time.Now().Add(10 * time.Second)
			c.giveNotice(deadline, 1, 2, 3)
			c.requireLastingCopyAt(deadline, testDisk)
		})
	}
}

func TestRefusedLastCopyDemandsReservedSpace(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		store := c.hosts[4].store
		release, err := store.ReserveSpace(8*testSizeBytes - blockSize)
		requireNoError(t, err)
		deadline := c.revokeHolders(30 * time.Second)
		c.waitUntil("host 4 reports the demand", func() bool { return store.GetUsage().DemandedBytes == testSizeBytes })
		release()
		c.requireLastingCopyAt(deadline, testDisk)
		if demandedBytes := store.GetUsage().DemandedBytes; demandedBytes != 0 {
			t.Errorf("DemandedBytes is %d after the copy, expected 0", demandedBytes)
		}
	})
}

// checkCopyAtDeadline requires a complete replica of testDisk on one of hosts.
func (c *testCluster) checkCopyAtDeadline(t testing.TB, hosts ...hostNumber) {
	if complete := c.readRecord().ListCompleteHosts(); len(subtractHosts(complete, hosts...)) == len(complete) {
		t.Errorf("complete replicas are on %v, expected one on any of %v", complete, hosts)
	}
}

func TestDrainingHostTakesLastCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.giveNotice(time.Time{}, 4)
		time.Sleep(time.Until(c.revokeHolders(20 * time.Second)))
		c.checkCopyAtDeadline(t, 4)
	})
}

// Hosts 4 and 5 have room for one copy each, and disk 2 takes both before hosts 1 to 3 get their notice.
func TestLastCopyDisplacesSecondCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 8, pinsGroups: true, capacityBytes: testSizeBytes}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.createDisk(2, 6, 7, 8)
		requireNoError(t, c.hosts[6].store.Attach(2, testSizeBytes, 1).WriteAt(c.newContext(time.Minute), bytes.Repeat(makeBlock(2), testBlockCount), 0))
		c.giveNotice(time.Now().Add(time.Minute), 6, 7, 8)
		time.Sleep(2 * time.Second)
		c.giveNotice(time.Now().Add(30*time.Second), 1, 2, 3)
		time.Sleep(30 * time.Second)
		c.checkCopyAtDeadline(t, 4, 5)
		c.crashHosts(1, 2, 3, 6, 7, 8)
		c.startHost(9)
		c.startHost(10)
		c.requireBlock(c.attachDisk(4, 2), testBlockCount-1, 1)
		c.requireBlock(c.hosts[4].store.Attach(2, testSizeBytes, 2), testBlockCount-1, 2)
	})
}

// The copies from hosts 1 to 3 have the earlier deadline, and neither they nor that of disk 3 may lose a slot.
func TestLastCopyKeepsItsSlotBesideEarlierOnes(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, pinsGroups: true, linkRate: lastCopyLinkRate, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), testDisk))
		c.createFilledDisk(1, 1, 2, 3)
		c.createFilledDisk(2, 1, 2, 3)
		c.createFilledDisk(3, 4, 5, 6)
		time.Sleep(30 * time.Second)
		c.giveNotice(time.Now().Add(3*lastCopyLinkTime), 1, 2, 3)
		c.giveNotice(time.Now().Add(5*lastCopyLinkTime), 4, 5, 6)
		c.startHost(7)
		c.waitUntil("three last copies have a slot", func() bool { return c.countRunningCopies(7) == 3 })
	})
}

// The drain of hosts 1 to 3 can wait for other capacity.
func TestDrainDisplacesNoSecondCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 5, pinsGroups: true, capacityBytes: testSizeBytes}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(1, 1), 1)
		c.createDisk(2, 4, 5)
		c.writeBlock(c.hosts[4].store.Attach(2, testSizeBytes, 1), 0, 2)
		c.giveNotice(time.Time{}, 1, 2, 3)
		time.Sleep(time.Minute)
		if record, err := c.getObserver().readRecord(t.Context(), 2); err != nil || record.SetVersion != 1 {
			t.Errorf("disk 2 has record %+v with error %v, expected its first replicas", record, err)
		}
	})
}

// Both hosts that stay are asked at once, and each has a copy of disk 2 that relies on the other.
func TestConcurrentDisplacementsLeaveOneCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 8, pinsGroups: true, capacityBytes: testSizeBytes}, func(t *testing.T, c *testCluster) {
		c.createDisk(3, 6, 7, 8)
		c.createDisk(2, 4, 5)
		c.writeBlock(c.hosts[4].store.Attach(2, testSizeBytes, 1), 0, 2)
		var preparations sync.WaitGroup
		for host, disk := range map[hostNumber]ids.VMID{4: testDisk, 5: 3} {
			preparations.Go(func() {
				_, _ = c.hosts[host].store.handlePrepare(t.Context(), 0, prepareRequest{Disk: disk, SizeBytes: testSizeBytes}) // One is refused.
			})
		}
		preparations.Wait()
		if replicaHosts := filterHosts([]hostNumber{4, 5}, func(host hostNumber) bool { return slices.Contains(c.hosts[host].store.GetUsage().Replicas, 2) }); len(replicaHosts) != 1 {
			t.Errorf("hosts %v have files of disk 2, expected one", replicaHosts)
		}
	})
}

func TestBackedReplicaOnDrainingHostBecomesFull(t *testing.T) {
	runCheckpointCluster(t, func(_ *testing.T, c *testCluster, _ *Device) {
		c.giveNotice(time.Time{}, 4, 5, 6, 7)
		c.giveNotice(time.Now().Add(time.Minute), 1, 2, 3)
		c.waitUntil("two draining hosts have full replicas", func() bool { return len(subtractHosts(c.readRecord().ListFullHosts(), 1, 2, 3)) == 2 })
	})
}
