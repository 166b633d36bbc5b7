package blockstore

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/testing/knownbug"
)

// giveNotice drains hosts if deadline is zero.
func (c *testCluster) giveNotice(deadline time.Time, hosts ...hostNumber) {
	for _, host := range hosts {
		c.setLeaving(host, true)
		c.hosts[host].monitor.SetLeaving(true, deadline)
	}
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
			c.waitUntil("host 7 receives two copies", func() bool { return len(c.hosts[7].store.listLastCopies()) == 2 })
			time.Sleep(2 * time.Second)
			deadline := time.Now().Add(10 * time.Second)
			c.giveNotice(deadline, 1, 2, 3)
			c.requireLastingCopyAt(deadline, testDisk)
		})
	}
}

func TestLastCopyYieldsOnlyIfBothCanEndInTime(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		later, earlier lastCopy
		expectedCount  int
	}{
		"both fit":            {lastCopy{nil, 120 * second, 30 * second, 0}, lastCopy{nil, 20 * second, 4 * second, 0}, 1},
		"similar deadlines":   {lastCopy{nil, 120 * second, 30 * second, 0}, lastCopy{nil, 117 * second, 4 * second, 0}, 0},
		"earlier cannot end":  {lastCopy{nil, 120 * second, 30 * second, 0}, lastCopy{nil, 20 * second, 25 * second, 0}, 0},
		"later would be late": {lastCopy{nil, 60 * second, 45 * second, 0}, lastCopy{nil, 30 * second, 20 * second, 0}, 0},
	} {
		test.later.worker, test.earlier.worker = &replicaWorker{}, &replicaWorker{}
		copies := lastCopyList{test.later, test.earlier}
		if count := len(copies.listEarlier(test.later.worker)); count != test.expectedCount || len(copies.listEarlier(test.earlier.worker)) > 0 {
			t.Errorf("%s: the later copy yields to %d, expected %d and no reverse order", name, count, test.expectedCount)
		}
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
		knownbug.ExpectFailure(t, "last-copy-beside-draining-hosts", func(t testing.TB) { c.checkCopyAtDeadline(t, 4) })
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
		knownbug.ExpectFailure(t, "last-copy-behind-second-copies", func(t testing.TB) { c.checkCopyAtDeadline(t, 4, 5) })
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
		c.waitUntil("three last copies have a slot", func() bool {
			copies := c.hosts[7].store.listLastCopies()
			return len(copies) == 3 && !slices.ContainsFunc(copies, func(listed lastCopy) bool { return !listed.worker.hasSlot.Load() })
		})
	})
}

func TestQueueOfLastCopiesYieldsOnlyIfAllCanEndInTime(t *testing.T) {
	copies := lastCopyList{{&replicaWorker{}, 28 * time.Second, 23 * time.Second, 23 * time.Second}}
	for range 8 {
		copies = append(copies, lastCopy{&replicaWorker{}, 44 * time.Second, 0, 4 * time.Second})
	}
	if worker := copies[1].worker; len(copies.listEarlier(worker)) != 0 || len(copies[:2].listEarlier(worker)) != 1 {
		t.Error("expected a copy to yield alone, but not beside seven others with its deadline")
	}
}
