package blockstore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

// prepareResync makes the copy on host rebuilding, whatever mayOverwriteCopy would decide.
func (c *testCluster) prepareResync(host hostNumber) diskrecord.Record {
	c.t.Helper()
	record, err := c.getObserver().readRecord(c.t.Context(), testDisk)
	requireNoError(c.t, err)
	_, err = c.hosts[host].store.handlePrepare(c.t.Context(), 0, prepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: record.GetVersion(), MayOverwrite: true})
	requireNoError(c.t, err)
	return record
}

func TestResyncingReplicaIsMergeSourceUnlessItIsOld(t *testing.T) {
	for _, test := range []struct{ hasGap, isRolledBack, restartsSource bool }{
		{false, false, false}, {true, false, false}, {true, false, true}, {false, true, false}, {true, true, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(controlHosts[1], 1)
				c.fillDisk(device, 1)
				oldFiles := c.copyDiskFiles(2)
				c.writeBlock(device, testBlockCount-1, 3)
				c.crashHosts(2, 3)
				c.writeBlock(device, 0, 2)
				if test.isRolledBack {
					c.hosts[2].diskFS = oldFiles
				}
				c.startHost(2)
				c.setBlocked(2, 1, true) // Host 2 copies nothing.
				if record := c.prepareResync(2); test.hasGap {
					_, err := c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.AddReplicas(record.GetVersion(), c.hosts[2].id))
					requireNoError(t, err)
					c.waitUntil("host 2 has a gap", func() bool {
						c.writeBlock(device, 1, 4)
						status, _ := c.getTestReplica(2).GetStatus()
						return !status.First.IsZero()
					})
				}
				if status, _ := c.getTestReplica(2).GetStatus(); !status.Rebuilding || status.First.IsZero() == test.hasGap {
					t.Fatalf("host 2 has status %+v, expected a resync with hasGap=%t", status, test.hasGap)
				}
				c.crashHosts(1, controlHosts[1])
				if test.restartsSource {
					c.crashHost(2)
					c.startHost(2)
				}
				if test.isRolledBack {
					time.Sleep(time.Minute)
					requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
					c.requireProvenLoss(2)
					return
				}
				c.waitUntilReplicasAre(2, 4)
				device = c.attachDisk(4, 2)
				c.requireBlock(device, 0, 2)
				if test.hasGap {
					c.requireBlock(device, 1, 4)
				}
				c.requireBlock(device, testBlockCount-2, 1)
				c.requireBlock(device, testBlockCount-1, 3)
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

func TestResyncWithoutGapCompletesWithoutSource(t *testing.T) {
	for _, hasBatch := range []bool{true, false} {
		t.Run(fmt.Sprint("has_batch=", hasBatch), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device, expected := c.attachDisk(controlHosts[1], 1), uint64(1)
				c.fillDisk(device, expected)
				c.setBlocked(2, 1, true)
				record, err := c.getObserver().readRecord(t.Context(), testDisk)
				requireNoError(t, err)
				_, err = c.getObserver().proposeCommand(t.Context(), testDisk, diskrecord.DiscardReplicas(record.GetVersion(), diskrecord.Stamp{}, c.hosts[2].id))
				requireNoError(t, err)
				c.waitUntil("host 2 is in the set again", func() bool { return c.readRecord().HasReplica(2) })
				if hasBatch {
					expected = 2
					c.writeBlock(device, 0, expected)
				}
				if c.crashHosts(1, controlHosts[1]); !hasBatch {
					c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
					requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost) // Writes may have bypassed host 2.
					c.recoverFromStaleReplica(2)
				}
				c.startHost(3)
				c.waitUntilReplicasAre(2, 3)
				c.requireBlock(c.attachDisk(2, epochAfterRecovery), 0, expected)
			})
		})
	}
}

// Host 2 is the only copy that remains, and no write was acknowledged after its removal.
func TestOperatorRestoresFormerCopy(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		t.Run(fmt.Sprint("is_prepared=", isPrepared), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				loseDiskAfterRemovalOfHost2(c)
				if c.startHost(2); isPrepared {
					c.prepareResync(2)
				}
				time.Sleep(time.Minute)
				requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
				c.recoverFromStaleReplica(2)
				c.startHost(4)
				c.waitUntilReplicasAre(2, 4)
				c.requireBlock(c.attachDisk(2, epochAfterRecovery), testBlockCount-1, 1)
			})
		})
	}
}

func TestLaggingReadOnlyReplicaStaysSecondCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 2, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.crashHost(2)
		requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(2), 0), context.DeadlineExceeded)
		c.hosts[2].isFull.Store(true)
		c.startHost(2)
		time.Sleep(time.Minute)
		if hosts := c.readRecord().ListCompleteHosts(); len(hosts) != 2 {
			t.Fatalf("complete replicas are on %v, expected both hosts", hosts)
		}
	})
}

// The later rebuilds precede the tail holder, which is leaving, but they lack its batches.
func TestLeavingTailHolderMergesBeforeLaterRebuilds(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(_ *testing.T, c *testCluster) {
		loseLastCompleteReplica(c)
		c.setLeaving(4, true)
		c.startHost(5)
		c.startHost(6)
		c.waitUntil("hosts 5 and 6 are in the set", func() bool { return c.readRecord().HasReplica(5) && c.readRecord().HasReplica(6) })
		time.Sleep(5 * time.Second)
		c.startHost(2)
		c.waitUntil("host 5 is complete", func() bool {
			replica, _ := c.readRecord().GetReplica(5)
			return replica.Complete
		})
		c.requireBlock(c.attachDisk(5, 2), 0, 2)
	})
}
