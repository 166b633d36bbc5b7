package blockstore

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// Host 3 is revoked, and host 4 replaces it. Host 1 then crashes for good, and host 2 restarts.
func TestNewRebuildingReplicaConfirmsRestartedOneUnlessItIsOld(t *testing.T) {
	// Host 4 can supply the last batch, as if it had been in flight.
	for lostWriteCount := range 3 {
		t.Run(fmt.Sprint("lost_writes=", lostWriteCount), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(_ *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				oldFiles := c.copyDiskFiles(2)
				c.setLeaving(3, true)
				c.waitUntil("host 3 is removed", func() bool { return !c.readRecord().HasReplica(3) })
				if c.writeBlock(device, 0, 2); lostWriteCount == 2 {
					c.writeBlock(device, 1, 2)
				}
				if c.crashHosts(1, 2, 3); lostWriteCount > 0 {
					c.hosts[2].diskFS = oldFiles
				}
				if c.startHost(2); lostWriteCount == 2 {
					c.requireUnavailableDisk(4)
				} else {
					c.requireBlock(c.attachDisk(4, 2), 0, 2)
				}
			})
		})
	}
}

// Host 3 is revoked, and host 4 replaces it. All hosts then lose power, and host 1 never returns.
func TestRestartedRebuildingReplicaConfirmsRestartedOneUnlessItIsOld(t *testing.T) {
	for _, test := range []struct {
		name string
		// unreachedHost misses a write of value 4 that is in flight.
		unreachedHost hostNumber
		isRolledBack  bool
		expected      uint64
	}{
		{name: "idle", expected: 3},
		{name: "complete replica is ahead", unreachedHost: 4, expected: 4},
		{name: "rebuilding replica is ahead", unreachedHost: 2, expected: 4},
		{name: "rollback", isRolledBack: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				oldFiles := c.copyDiskFiles(2)
				c.setLeaving(3, true)
				c.waitUntil("host 3 is removed", func() bool { return !c.readRecord().HasReplica(3) })
				c.writeBlock(device, 0, 2)
				c.writeBlock(device, 0, 3)
				if test.unreachedHost != 0 {
					c.setBlocked(1, test.unreachedHost, true)
					requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(4), 0), context.DeadlineExceeded)
				}
				c.crashHosts(1, 2, 3, 4)
				if replica, isRecorded := c.readRecord().GetReplica(4); !isRecorded || replica.Complete {
					t.Fatalf("the record is %+v, expected a rebuild on host 4", c.readRecord())
				}
				if c.startHost(4); test.isRolledBack {
					c.hosts[2].diskFS = oldFiles
				}
				if c.startHost(2); test.isRolledBack {
					c.requireUnavailableDisk(4)
					return
				}
				device = c.attachDisk(4, 2)
				c.requireBlock(device, 0, test.expected)
				c.waitUntilReplicasAre(2, 4)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

// Host 3 has not restarted since its removal, and has exactly the batches to which host 2 is rolled back.
func TestResyncThatHasReceivedNoBatchConfirmsNoReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		oldFiles := c.copyDiskFiles(2)
		c.network.Isolate(c.hosts[3].id)
		c.waitUntilReplicasAre(1, 2)
		c.writeBlock(device, 0, 2)
		c.hosts[3].store.incomingCopies.tryAcquire(t.Context(), 0) // A last copy delays the resync.
		c.network.Heal()
		c.waitUntil("host 3 is in the set again", func() bool { return c.readRecord().HasReplica(3) })
		c.crashHosts(1, 2)
		c.hosts[2].diskFS = oldFiles
		c.startHost(2)
		c.requireUnavailableDisk(3)
	})
}

func (c *testCluster) requireUnavailableDisk(host hostNumber) {
	c.t.Helper()
	if c.hosts[host].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(time.Minute)) == nil {
		c.t.Fatalf("the attachment succeeded under record %+v, expected no trusted replica", c.readRecord())
	}
}

// A move would remove the rebuilding replica that the takeover needs.
func TestNoRebuildMovesWhileNoReplicaIsTrusted(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.writeBlock(c.attachDisk(1, 1), 0, 1)
		c.crashHosts(1, 2, 3)
		diskController := newController(c.getObserver(), testDisk)
		monitor := c.getObserver().config.Liveness
		diskController.watches.setHosts(monitor, c.getIDs(1, 2, 3))
		defer diskController.watches.setHosts(monitor, nil)
		for _, host := range []hostNumber{1, 2} {
			c.startHost(host)
			time.Sleep(5 * time.Second)
			record, err := c.getObserver().readRecord(t.Context(), testDisk)
			requireNoError(t, err)
			diskController.removeReplicas(t.Context(), record)
			diskController.startRelocation(record, nil)
			if hasSearched := !diskController.relocationTime.IsZero(); hasSearched != (host == 2) {
				t.Fatalf("hasSearched is %v with %d restarted replicas", hasSearched, host)
			}
		}
	})
}
