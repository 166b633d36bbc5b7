package blockstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/placement/copyrank"
)

// Host 4 is prepared again while it has a batch that host 2 never receives. No later batch arrives.
func TestTailHolderMergesWithCopyThatPrecedesItsPreparation(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		writer := controlHosts[1]
		device := c.attachDisk(writer, 1)
		c.fillDisk(device, 1)
		release := replaceHost3ByWaitingRebuild(c, device)
		c.setBlocked(writer, 2, true)
		requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), makeBlock(3), blockSize), context.DeadlineExceeded)
		c.prepareResync(4)
		c.waitUntil("host 2 is removed", func() bool { return len(c.readRecord().ListTailHolders()) > 0 })
		c.crashHosts(1, writer)
		release()
		c.waitUntilComplete(4)
		device = c.attachDisk(4, 2)
		c.requireBlock(device, 0, 2)
		c.requireBlock(device, 1, 3)
		c.requireBlock(device, testBlockCount-1, 1)
	})
}

// Only host 1 is lost. Hosts 2 and 3 and the first writer return with their files.
func TestAcknowledgedValueSurvivesDiscardedWriteOnMergeSource(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		writer := controlHosts[1]
		device := c.attachDisk(writer, 1)
		c.fillDisk(device, 1)
		c.crashHosts(3, 4)
		c.writeBlock(device, 0, 2)
		c.writeBlock(device, 1, 2) // A rebuild that waits for its turn still fetches the last batches.
		c.writeBlock(device, 1, 3)
		c.startHost(4)
		release := c.blockRebuilds(4)
		c.waitUntil("host 4 is in the set", func() bool { return c.readRecord().HasReplica(4) })
		c.writeBlock(device, 1, 4)
		c.setBlocked(2, 4, true)
		c.startUnacknowledgedWrite(device, writer, 0, 3, 1, 4)
		c.crashHost(2)
		c.requireBlock(c.attachDisk(1, 2), 0, 2)
		c.crashHost(1)
		release()
		c.network.Heal()
		for _, host := range []hostNumber{2, 3, writer} {
			c.startHost(host)
		}
		time.Sleep(time.Minute)
		c.requireBlock(c.attachDisk(4, 3), 0, 2)
	})
}

// Only host 4 has the writes that host 2 lacks, and it cannot finish its merge.
func TestLaterMemberCopiesTailUnlessItsHolderMayBeRolledBack(t *testing.T) {
	for _, fault := range []string{"notice", "notice after the loss", "full volume", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				c.blockRebuilds(4)
				c.crashHosts(2, 3)
				c.writeBlock(device, 0, 2)
				oldFiles := c.copyDiskFiles(4)
				requireNoError(t, device.DiscardRange(t.Context(), blockSize, blockSize))
				c.writeBlock(device, 200, 3)
				c.writeBlock(device, 2, 4)
				c.crashHost(1)
				switch fault {
				case "notice":
					c.setLeaving(4, true)
				case "notice after the loss":
					c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
					c.setLeaving(4, true)
				case "full volume":
					c.hosts[4].isFull.Store(true)
				case "rollback":
					c.crashHost(4)
					c.hosts[4].diskFS = oldFiles
					c.startHost(4)
				}
				c.startHost(2)
				c.startHost(5)
				c.startHost(6)
				time.Sleep(20 * time.Second)
				if fault == "rollback" {
					requireError(t, c.hosts[5].store.Attach(testDisk, testSizeBytes, 2).WaitUntilReady(c.newContext(time.Minute)), ErrDiskLost)
					if status := c.getStatus(5); !status.Progress.IsZero() {
						t.Fatalf("host 5 is at %s, expected no batch of the rolled-back replica", status.Progress)
					}
					return
				}
				c.crashHost(4)
				c.waitUntilComplete(5)
				device = c.attachDisk(5, 2)
				for index, expected := range map[int64]uint64{0: 2, 1: 0, 2: 4, 3: 1, 200: 3, 201: 1, testBlockCount - 1: 1} {
					c.requireBlock(device, index, expected)
				}
			})
		})
	}
}

// During the notice of host 4, either only the former holder 2 runs, or only the empty host 5.
func TestTailLeavesItsHolderForAnyOneHost(t *testing.T) {
	for _, hosts := range [][2]hostNumber{{2, 5}, {5, 2}} {
		t.Run(fmt.Sprint("first=", uint64(hosts[0])), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(_ *testing.T, c *testCluster) {
				device := c.attachDisk(1, 1)
				c.fillDisk(device, 1)
				c.blockRebuilds(4)
				c.crashHosts(2, 3)
				for index := range int64(3) {
					c.writeBlock(device, 100*index, 2)
				}
				c.crashHost(1)
				c.setLeaving(4, true)
				c.startHost(hosts[0])
				time.Sleep(15 * time.Second)
				c.crashHost(4)
				c.startHost(hosts[1])
				c.waitUntilReplicasAre(2, 5)
				device = c.attachDisk(5, 2)
				for index, expected := range map[int64]uint64{0: 2, 1: 1, 100: 2, 200: 2, testBlockCount - 1: 1} {
					c.requireBlock(device, index, expected)
				}
				c.requireIdenticalReplicas(device)
			})
		})
	}
}

// moveTailToHost2 starts host 2 under the notice of host 4, and returns when host 5 has a second complete copy.
func moveTailToHost2(c *testCluster, notice time.Duration) {
	c.setLeaving(4, true)
	c.startHost(2)
	time.Sleep(notice)
	c.crashHost(4)
	c.startHost(5)
	c.waitUntilReplicasAre(2, 5)
}

// Only host 2 stores a write to blocks 1 and 2, which a takeover discards. The tail of host 4 has block 1 but not block 2.
func TestFormerHolderWithDiscardedWriteCopiesTail(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(2, 1)
		c.fillDisk(device, 1)
		c.writeBlock(device, 0, 2)
		replaceHost3ByWaitingRebuild(c, device)
		c.writeBlock(device, 1, 3)
		c.isolateHosts(2)
		requireError(t, device.WriteAt(c.newContext(100*time.Millisecond), slices.Repeat(makeBlock(4), 2), blockSize), context.DeadlineExceeded)
		c.crashHost(2)
		c.network.Heal()
		device = c.attachDisk(1, 2)
		for range 3 {
			c.writeBlock(device, 200, 5)
		}
		c.crashHost(1)
		moveTailToHost2(c, 15*time.Second)
		device = c.attachDisk(5, 3)
		for index, expected := range map[int64]uint64{0: 2, 1: 3, 2: 1, 3: 1, 200: 5, testBlockCount - 1: 1} {
			c.requireBlock(device, index, expected)
		}
		c.requireIdenticalReplicas(device)
	})
}

// loseSourceOfTailHolder leaves only host 4 running, whose tail has value 2 in the first blockCount blocks. Host 2 has the older blocks.
func loseSourceOfTailHolder(c *testCluster, blockCount int64) {
	device := c.attachDisk(1, 1)
	c.fillDisk(device, 1)
	c.blockRebuilds(4)
	c.crashHosts(2, 3)
	for index := range blockCount {
		c.writeBlock(device, index, 2)
	}
	c.crashHost(1)
}

// Host 5 has copied the tail of host 4, and the record does not name it as a tail holder.
func TestCopiedTailLeavesItsHostAfterDiskIsReportedLost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(_ *testing.T, c *testCluster) {
		loseSourceOfTailHolder(c, 3)
		c.setLeaving(4, true)
		c.startHost(5)
		time.Sleep(15 * time.Second)
		c.crashHost(4)
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		c.setLeaving(5, true)
		c.startHost(2)
		time.Sleep(15 * time.Second)
		c.crashHost(5)
		c.startHost(6)
		c.waitUntilReplicasAre(2, 6)
		device := c.attachDisk(6, 2)
		for index, expected := range []uint64{2, 2, 2, 1} {
			c.requireBlock(device, int64(index), expected)
		}
		c.requireIdenticalReplicas(device)
	})
}

// Host 4 merges more disks than a host has slots, and its notice suffices only for one copy of each tail.
func TestTailsLeaveBeforeMergesOntoTheirLeavingHolder(t *testing.T) {
	for _, receivers := range [][]hostNumber{{2}, {2, 5, 6}} {
		t.Run(fmt.Sprint("receivers=", len(receivers)), func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
				const diskCount, tailBlockCount = 4, 32
				tail := slices.Repeat(makeBlock(2), tailBlockCount)
				var devices []*Device
				for disk := testDisk; disk < testDisk+diskCount; disk++ {
					if disk != testDisk {
						c.createDisk(disk, 1, 2, 3)
					}
					devices = append(devices, c.hosts[1].store.Attach(disk, testSizeBytes, 1))
					c.fillDisk(devices[len(devices)-1], 1)
				}
				release := c.blockRebuilds(4)
				c.crashHosts(2, 3)
				for _, device := range devices {
					for offset := int64(0); offset < testSizeBytes; offset += extentBytes {
						requireNoError(t, device.WriteAt(c.newContext(time.Minute), tail, offset))
					}
					c.writeBlock(device, 0, 2)
					c.writeBlock(device, 0, 2)
				}
				c.crashHost(1)
				release()
				c.setLeaving(4, true)
				for _, host := range receivers {
					c.startHost(host)
				}
				time.Sleep(copyrank.DeadlineMargin + 2*c.getObserver().estimateLinkTime(diskCount*testSizeBytes/extentBytes*int64(len(tail))))
				c.crashHost(4)
				c.startHost(7)
				for disk := testDisk; disk < testDisk+diskCount; disk++ {
					c.waitUntil("a merge has ended", func() bool {
						record, err := c.getObserver().readRecord(t.Context(), disk)
						return err == nil && !record.Lost && len(subtractHosts(record.ListCompleteHosts(), c.getIDs(1, 4)...)) > 0
					})
					device := c.hosts[2].store.Attach(disk, testSizeBytes, 2)
					for first := int64(0); first < testBlockCount; first += extentBytes / blockSize {
						c.requireBlock(device, first+tailBlockCount-1, 2)
						c.requireBlock(device, first+tailBlockCount, 1)
					}
				}
			})
		})
	}
}

// openGapOnHost2 writes value 4 to block 2 until host 2 has rejoined. Its resync waits until its next start.
func openGapOnHost2(c *testCluster, device *Device) {
	c.startHost(2)
	c.blockRebuilds(2)
	c.prepareResync(2)
	c.waitUntil("host 2 has a gap", func() bool {
		c.writeBlock(device, 2, 4)
		return c.getStatus(2).HasUnfilledGap()
	})
}

// Host 2 is removed a second time, while it has a gap.
func TestFormerHolderCopiesTailAfterInterruptedResync(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 8}, func(_ *testing.T, c *testCluster) {
		device := attachBesideTailHolder(c)
		openGapOnHost2(c, device)
		c.crashHost(2)
		for range 3 {
			c.writeBlock(device, 3, 5)
		}
		c.crashHosts(1, controlHosts[1])
		moveTailToHost2(c, 20*time.Second)
		device = c.attachDisk(5, 2)
		for index, expected := range []uint64{2, 3, 4, 5, 1} {
			c.requireBlock(device, int64(index), expected)
		}
		c.requireIdenticalReplicas(device)
	})
}

// Host 4 has copied nothing yet, and needs one extent. Host 2 ends before any other member has the tail.
func TestMergeOntoLeavingHolderPrecedesOthersIfItsSourceEndsFirst(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4}, func(_ *testing.T, c *testCluster) {
		const tailBlockCount = 2 * extentBytes / blockSize
		loseSourceOfTailHolder(c, tailBlockCount)
		c.setLeaving(4, true)
		c.hosts[4].monitor.SetLeaving(true, time.Now().Add(5*time.Minute))
		for _, host := range []hostNumber{2, 5, 6} {
			c.startHost(host)
		}
		notice := c.getObserver().estimateLinkTime(tailBlockCount * blockSize)
		c.setLeaving(2, true)
		c.hosts[2].monitor.SetLeaving(true, time.Now().Add(notice))
		time.Sleep(notice)
		c.crashHost(2)
		c.waitUntilComplete(5)
		device := c.attachDisk(5, 2)
		c.requireBlock(device, tailBlockCount-1, 2)
		c.requireBlock(device, tailBlockCount, 1)
	})
}
