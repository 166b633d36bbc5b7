package replicaserver

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

func (h *testHost) hasFiles(disk ids.VMID) bool {
	return slices.Contains(h.server.GetUsage().Replicas, disk)
}

// buildDeletion removes host from the record on the evidence of hosts[1] and hosts[2].
func (c *testCluster) buildDeletion(host *testHost) diskrecord.Command {
	copies := []diskrecord.CopyReport{{Host: c.hosts[1].id, CompleteThrough: c.committed}, {Host: c.hosts[2].id, CompleteThrough: c.committed}}
	return diskrecord.DeleteReplicas(c.record.GetVersion(), copies, host.id)
}

// deleteReplica leaves host no reason to expect that it is listed again, and no time to wait for a third copy.
func (c *testCluster) deleteReplica(host *testHost) {
	host.setNotice(time.Second)
	deletion := c.buildDeletion(host)
	deletion.Log.IsAtFullStrength = true
	c.propose(deletion)
}

func TestFormerHostKeepsItsCopyUnlessItLeavesForGood(t *testing.T) {
	for name, isReturning := range map[string]bool{"restart": true, "departure": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				former := c.hosts[0]
				c.writeBlocks(0, 10)
				if c.closeLog(); isReturning {
					former.server.ExpectReturn()
				}
				former.setNotice(30 * time.Second)
				c.propose(c.buildDeletion(former))
				time.Sleep(time.Minute)
				if usage := former.server.GetUsage(); former.hasFiles(testDisk) != isReturning || len(usage.Quarantined) > 0 {
					c.Fatalf("usage is %+v, expected the copy only before a restart, and no quarantine", usage)
				}
				report := diskrecord.ReportReplicas(c.record.GetVersion(), c.record.ListHosts(), nil)
				report.Log.IsAtFullStrength = true
				c.propose(report)
				c.waitUntil("the copy is deleted", func() bool { return !former.hasFiles(testDisk) })
			})
		})
	}
}

func TestUnlistedCopyStaysUntilFullStrengthOrItsDeadline(t *testing.T) {
	for name, hasSuccessor := range map[string]bool{"successor": true, "deadline": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				former := c.hosts[0]
				c.writeBlocks(0, 10)
				c.closeLog()
				notice := map[bool]time.Duration{true: time.Hour, false: time.Minute}[hasSuccessor]
				former.setNotice(notice)
				c.propose(c.buildDeletion(former))
				time.Sleep(50 * time.Second)
				if usage := former.server.GetUsage(); !former.hasFiles(testDisk) || len(usage.Quarantined) > 0 {
					c.Fatalf("usage is %+v, expected the copy without a quarantine", usage)
				}
				if hasSuccessor {
					c.addReplicas(c.hosts[3])
				}
				if waitTime := c.waitUntil("the copy is deleted", func() bool { return !former.hasFiles(testDisk) }); waitTime >= 10*time.Second {
					c.Errorf("the deletion took %v, expected less than 10 s", waitTime)
				}
			})
		})
	}
}

func TestUnlistedCopyIsDeletedOnlyBesideTwoCompleteReplicas(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		unlisted := c.hosts[0]
		c.writeBlocks(0, 10)
		c.closeLog()
		c.crashHost(c.hosts[1])
		c.deleteReplica(unlisted)
		time.Sleep(5 * time.Minute)
		if usage := unlisted.server.GetUsage(); !unlisted.hasFiles(testDisk) || !slices.Equal(usage.Quarantined, []ids.VMID{testDisk}) {
			c.Fatalf("usage is %+v, expected the quarantined copy", usage)
		}
		c.startHost(c.hosts[1])
		c.waitUntil("the copy is deleted", func() bool { return !unlisted.hasFiles(testDisk) })
		if usage := unlisted.server.GetUsage(); usage.UsedBytes+int64(len(usage.Quarantined)) > 0 {
			c.Errorf("usage is %+v after the deletion", usage)
		}
	})
}

func TestCopyIsNotDeletedOnARecordBeforeOneThatARequestHasNamed(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		unlisted := c.hosts[0]
		c.writeBlocks(0, 10)
		c.closeLog()
		// The request stands for one that follows an addition which the host's read has just missed.
		later := c.record.GetVersion()
		later.SetVersion += 2
		_, err := diskprotocol.StatusMethod.Call(c.Context(), c.control.node.Transport, unlisted.id, diskprotocol.StatusRequest{Disk: testDisk, Version: later})
		c.requireSuccess(err)
		c.deleteReplica(unlisted)
		if time.Sleep(time.Minute); !unlisted.hasFiles(testDisk) {
			c.Fatal("the copy was deleted on an outdated record")
		}
		c.propose(diskrecord.SetLost(c.record.GetVersion(), false))
		c.waitUntil("the copy is deleted", func() bool { return !unlisted.hasFiles(testDisk) })
	})
}

func TestCopyWhoseDeletionHasStalledConfirmsNoOtherDeletion(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const syncDelay = 30 * time.Second
		c.writeBlocks(0, 10)
		c.setMembers(c.hosts[:3]...)
		c.waitUntilComplete(c.hosts[:3]...)
		for _, host := range c.hosts {
			placement.RetentionMethod.Handle(host.node.Transport, func(context.Context, ids.HostID, placement.RetentionRequest) (time.Duration, error) {
				return hoststate.UnlimitedLifetime, nil
			})
		}
		displaceCopy := func(host *testHost) error {
			t := host.server.replicas.getTracker(testDisk)
			return localCopy{tracker: t, rank: copyrank.Third}.displaceCopy(c.Context(), testDisk+1)
		}
		c.propose(diskrecord.ReportReplicas(c.record.GetVersion(), listIDs(c.hosts[:3]), nil))
		stalled := c.hosts[0]
		stalled.syncDelay.Store(int64(syncDelay))
		c.requireErrorClass(displaceCopy(stalled), replicastore.ErrStorageFailed)
		stalled.syncDelay.Store(0)

		request := diskprotocol.StatusRequest{Disk: testDisk}
		if status, err := diskprotocol.StatusMethod.Call(c.Context(), c.control.node.Transport, stalled.id, request); err == nil {
			c.Errorf("the copy answers with %+v while its deletion waits for a sync", status)
		}
		// A leader would report it as complete again after such an answer.
		c.readCheckpoints()
		c.propose(diskrecord.ReportReplicas(c.record.GetVersion(), listIDs(c.hosts[:3]), nil))
		c.requireErrorClass(displaceCopy(c.hosts[1]), diskrecord.ErrTooFewCopies)

		c.waitUntil("the deletion has ended, and the host accepts a new copy", func() bool {
			return c.prepareReplica(stalled, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion()}) == nil
		})
		c.waitUntilComplete(stalled)
		c.requireCurrentDisk(stalled)
	})
}

func TestHostThatMissedADeletionDeletesItsCopy(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.crashHost(c.hosts[0])
		c.requireSuccess(c.control.node.Groups.DestroyGroup(c.Context(), testDisk.GetGroup(ids.KindDisk)))
		c.startHost(c.hosts[0])
		c.waitUntil("all copies are deleted", func() bool {
			return !slices.ContainsFunc(c.hosts, func(host *testHost) bool { return host.hasFiles(testDisk) })
		})
	})
}

func TestPreparedCopyThatNoRecordAddsIsDeleted(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const unknownDisk = testDisk + 1
		host := c.hosts[3]
		c.requireSuccess(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes, Version: c.record.GetVersion()}))
		c.requireSuccess(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: unknownDisk, SizeBytes: blockSize}))
		additionWait := c.waitUntil("the copy is deleted", func() bool { return !host.hasFiles(testDisk) })
		creationWait := additionWait + c.waitUntil("the copy without a group is deleted", func() bool { return !host.hasFiles(unknownDisk) })
		if additionWait < additionTimeout-time.Second || creationWait < creationTimeout-time.Second {
			c.Errorf("the copies were deleted after %v and %v, expected %v and %v", additionWait, creationWait, additionTimeout, creationTimeout)
		}
		c.waitUntil("the trackers have ended", func() bool { return len(host.server.replicas.listTrackers()) == 0 })
	})
}

func TestCopyThatIsCreatedAfterTheDeletionOfItsPredecessorIsTracked(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[3]
		tracked, err := host.server.replicas.prepareTracker(testDisk, c.record.GetVersion())
		c.requireSuccess(err)
		tracked.endDeletion(true)
		time.Sleep(time.Second)
		_, err = host.server.engine.CreateCopy(c.Context(), testDisk, testSizeBytes)
		c.requireSuccess(err)
		tracked.endPreparation()
		c.waitUntil("the copy is deleted", func() bool { return !host.hasFiles(testDisk) })
	})
}

func TestUsedCopyOutlastsAFailedCreationOfItsDisk(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		host := c.hosts[0]
		c.writeBlocks(0, 1)
		for range 2 { // The second time, only the pending entry shows the use.
			c.getStatus(host)
			c.requireErrorClass(c.prepareReplica(host, diskprotocol.PrepareRequest{Disk: testDisk, SizeBytes: testSizeBytes}), diskprotocol.ErrDiskExists)
			_, err := diskprotocol.DeleteMethod.Call(c.Context(), c.control.node.Transport, host.id, diskprotocol.DeleteRequest{Disk: testDisk, OnlyIfUnused: true})
			c.requireErrorClass(err, diskprotocol.ErrDiskExists)
			c.crashHost(host)
			c.startHost(host)
		}
		c.requireCurrentDisk(host)
	})
}

// unlistCopyBesideDamage leaves host 0 with an unlisted copy, and block 5 corrupt on the others and on corruptHosts.
func (c *testCluster) unlistCopyBesideDamage(corruptHosts ...*testHost) {
	unlisted := c.hosts[0]
	c.writeBlocks(0, 4*extentBlockCount)
	c.closeLog()
	c.waitUntilComplete(c.hosts[:3]...)
	for _, host := range append(corruptHosts, c.hosts[1:3]...) {
		c.corruptBlock(host, 5)
	}
	c.crashHost(unlisted)
	c.deleteReplica(unlisted)
	c.listUnservedBlocks(c.hosts[1]) // The reads find the damage.
	c.listUnservedBlocks(c.hosts[2])
	c.startHost(unlisted)
}

func TestUnlistedCopyRepairsABlockThatTheReplicasHaveLost(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.unlistCopyBesideDamage()
		time.Sleep(time.Minute)
		c.requireCurrentDisk(c.hosts[1])
	})
}

func TestCopyIsDeletedBesideTwoThatHaveLostOnlyWhatItHasLost(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		unlisted := c.hosts[0]
		c.unlistCopyBesideDamage(unlisted)
		c.listUnservedBlocks(unlisted)
		unlisted.setNotice(time.Second)
		c.waitUntil("the copy is deleted", func() bool { return !unlisted.hasFiles(testDisk) })
	})
}

func TestUnlistedCopyWithWritesOfTheOpenLogOutlastsEmptyReplicas(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 10)
		c.addReplicas(c.hosts[3:5]...)
		moved := c.hosts[5]
		for _, host := range append(slices.Clip(c.hosts[:3]), moved) {
			c.crashHost(host)
		}
		moved.diskFS = c.hosts[0].diskFS.CrashClone(vfs.CrashCloneCfg{})
		c.startHost(moved)
		time.Sleep(2 * time.Minute)
		if usage := moved.server.GetUsage(); !slices.Equal(usage.Quarantined, []ids.VMID{testDisk}) {
			c.Fatalf("usage is %+v, expected the quarantined copy", usage)
		}
		c.requireCurrentDisk(moved)
		c.startHost(c.hosts[1])
		c.closeLog()
		c.waitUntil("the copy is deleted", func() bool { return !moved.hasFiles(testDisk) })
	})
}
