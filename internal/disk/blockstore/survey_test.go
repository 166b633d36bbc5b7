package blockstore

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement/copyrank"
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

// Host 3 has not restarted since its removal, and has exactly the batches to which host 2 is rolled back. Its resync
// fetches the later batch while it waits for a slot.
func TestWaitingResyncExposesARolledBackReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		oldFiles := c.copyDiskFiles(2)
		c.network.Isolate(c.hosts[3].id)
		c.waitUntilReplicasAre(1, 2)
		time.Sleep(time.Second) // The writer learns of the removal, so no delayed request has the next batch.
		c.writeBlock(device, 0, 2)
		c.hosts[3].store.incomingCopies.TryAcquire(t.Context(), copyrank.First, 0) // A last copy delays the resync.
		c.network.Heal()
		c.waitUntil("host 3 is in the set again", func() bool { return c.readRecord().HasReplica(3) })
		c.crashHosts(1, 2)
		c.hosts[2].diskFS = oldFiles
		c.startHost(2)
		c.requireBlock(c.attachDisk(3, 2), 0, 2)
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

// Host 4 replaces host 3 on an idle disk, and waits for its turn. All hosts then lose power, and host 1 never returns.
func TestWaitingRebuildConfirmsRestartedReplicaUnlessItIsOld(t *testing.T) {
	for _, test := range []struct{ isResync, isRolledBack bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device, rebuilding := c.attachDisk(1, 1), hostNumber(4)
				c.fillDisk(device, 1)
				oldFiles := c.copyDiskFiles(2)
				if test.isResync {
					rebuilding = 3
					c.crashHosts(3, 4)
				} else {
					c.hosts[4].store.incomingCopies.TryAcquire(t.Context(), copyrank.First, 0) // A last copy delays the rebuild.
					c.setLeaving(3, true)
				}
				c.waitUntil("host 3 is removed", func() bool { return !c.readRecord().HasReplica(3) })
				if test.isResync || test.isRolledBack {
					c.writeBlock(device, 0, 2)
					c.writeBlock(device, 1, 2)
				}
				if test.isResync {
					c.startHost(3)
					c.hosts[3].store.incomingCopies.TryAcquire(t.Context(), copyrank.First, 0)
				}
				c.waitUntil("a rebuild is recorded", func() bool { return c.readRecord().HasReplica(rebuilding) })
				time.Sleep(time.Second)
				if c.crashHosts(1, 2, 3, 4); len(c.readRecord().ListCompleteHosts()) != 2 {
					t.Fatalf("the record is %+v, expected two complete replicas", c.readRecord())
				}
				if c.startHost(rebuilding); test.isRolledBack {
					c.hosts[2].diskFS = oldFiles
				}
				if c.startHost(2); test.isRolledBack {
					c.requireUnavailableDisk(rebuilding)
					return
				}
				device = c.attachDisk(rebuilding, 2)
				c.requireBlock(device, 0, map[bool]uint64{false: 1, true: 2}[test.isResync])
				c.waitUntilReplicasAre(2, rebuilding)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

// Host 1 confirms a write and restarts without it, before the write reaches hosts 2 and 3.
func TestReplicaThatIsRolledBackDuringWriteServesNoOldValue(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.startHost(4)
		c.hosts[4].directory.UpdateLocal(func(member *membership.Member) { member.Cordoned = true })
		device := c.attachDisk(4, 1)
		c.writeBlock(device, 0, 1)
		oldFiles := c.copyDiskFiles(1)
		c.setBlocked(4, 2, true)
		c.setBlocked(4, 3, true)
		written := make(chan error, 1)
		go func() { written <- device.WriteAt(c.newContext(time.Minute), makeBlock(2), 0) }()
		time.Sleep(20 * time.Millisecond)
		c.crashHost(1)
		c.hosts[1].diskFS = oldFiles
		c.startHost(1)
		c.waitUntil("host 1 is verified", func() bool { return c.getStatus(1).Verified })
		c.setBlocked(4, 2, false)
		c.setBlocked(4, 3, false)
		requireNoError(t, <-written)
		replica, _ := c.readRecord().GetReplica(1)
		if block := c.readLocalBlocks(1)[0]; replica.Complete && !bytes.Equal(block.Data, makeBlock(2)) {
			t.Fatalf("the verified replica has block 0 with stamp %s, which is not the acknowledged one", block.Stamp)
		}
	})
}
