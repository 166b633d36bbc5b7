package replicaserver

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

// slowLinkRate carries testSizeBytes in 8 s.
const slowLinkRate = testSizeBytes / 8

// splitHistory leaves the earlier writes only on hosts[0], and the later ones only on hosts[3], which has not learned the commit of the last.
func (c *testCluster) splitHistory(earlierBlockCount, laterBlockCount int64) {
	c.writeBlocks(0, earlierBlockCount)
	c.addReplicas(c.hosts[3], c.hosts[4])
	members := c.listMembers(c.hosts[3:5])
	for _, host := range c.hosts[:3] {
		c.sendAppend(host.id, diskprotocol.Append{Disk: testDisk, Version: c.record.GetVersion(), Committed: c.committed})
		c.waitUntilComplete(host)
		c.crashHost(host)
	}
	c.propose(diskrecord.SetLog(c.record.GetVersion(), c.committed, members))
	c.writeBlocks(earlierBlockCount-laterBlockCount/2, earlierBlockCount+laterBlockCount/2)
	c.crashHost(c.hosts[4])
}

func TestCopiesWithPartsOfTheHistoryMergeInBothDirections(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.splitHistory(1000, 600)
		c.waitUntil("the fill is blocked", func() bool { return c.getStatus(c.hosts[3]).IsFillBlocked })
		c.closeLog()
		c.startHost(c.hosts[0])
		c.waitUntilComplete(c.hosts[0], c.hosts[3])
		for _, host := range []*testHost{c.hosts[0], c.hosts[3]} {
			c.requireCurrentDisk(host)
		}
		if copiedBytes := c.hosts[0].server.GetUsage().CopiedBytes; copiedBytes != 600*blockSize {
			c.Errorf("the returning replica has received %d bytes, expected only the 600 missed blocks", copiedBytes)
		}
	})
}

func TestWritesThatOnlyALeavingHostHasAreCopiedFirst(t *testing.T) {
	runCluster(t, slowLinkRate, func(c *testCluster) {
		c.splitHistory(testBlockCount-extentBlockCount, 2*extentBlockCount)
		c.hosts[3].setNotice(time.Minute)
		// Only the new replica can save the later writes.
		c.network.SetBlocked(c.hosts[0].id, c.hosts[3].id, true)
		c.network.SetBlocked(c.hosts[3].id, c.hosts[0].id, true)
		c.startHost(c.hosts[0])
		c.closeLog()
		c.addReplicas(c.hosts[5])
		time.Sleep(2 * time.Second) // The whole disk needs 8 s.
		c.crashHost(c.hosts[3])
		c.waitUntilComplete(c.hosts[5])
		c.requireCurrentDisk(c.hosts[5])
	})
}

func TestFillUsesTheLinkAndSurvivesASilentSourceAndAPowerLoss(t *testing.T) {
	runCluster(t, slowLinkRate, func(c *testCluster) {
		c.writeBlocks(0, testBlockCount)
		c.closeLog()
		c.addReplicas(c.hosts[3])
		if duration := c.waitUntilComplete(c.hosts[3]); duration > 10*time.Second {
			c.Errorf("the fill has taken %v, expected little over the link's 8 s", duration)
		}
		target := c.hosts[4]
		c.addReplicas(target)
		c.waitUntil("a quarter has arrived", func() bool { return target.server.GetUsage().CopiedBytes > testSizeBytes/4 })
		c.network.Isolate(c.hosts[0].id)
		c.waitUntil("three quarters have arrived", func() bool { return target.server.GetUsage().CopiedBytes > 3*testSizeBytes/4 })
		c.crashHost(target)
		c.startHost(target)
		c.waitUntilComplete(target)
		c.requireCurrentDisk(target)
		if copiedBytes := target.server.GetUsage().CopiedBytes; copiedBytes > testSizeBytes/3 {
			c.Errorf("%d bytes were copied after the power loss, expected about the last quarter of %d", copiedBytes, testSizeBytes)
		}
	})
}

func TestEachSourceSuppliesWhatTheOthersHaveLost(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 4*extentBlockCount)
		c.closeLog()
		c.waitUntilComplete(c.hosts[:3]...)
		c.crashHost(c.hosts[2])
		c.corruptBlock(c.hosts[0], 5)
		c.corruptBlock(c.hosts[1], 6)
		c.network.SetBlocked(c.hosts[0].id, c.hosts[1].id, true)
		c.addReplicas(c.hosts[3])
		c.waitUntilComplete(c.hosts[3])
		c.requireCurrentDisk(c.hosts[3])
	})
}

func TestBlockThatEveryReplicaHasLostIsTheOnlyLoss(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 4*extentBlockCount)
		c.setMembers(c.hosts[:3]...)
		c.waitUntilComplete(c.hosts[:3]...)
		for _, host := range c.hosts[:3] {
			c.corruptBlock(host, 5)
		}
		target := c.hosts[3]
		c.addReplicas(target)
		c.setMembers(c.hosts[0], target)
		c.waitUntil("the fill is blocked", func() bool { return c.getStatus(target).IsFillBlocked })
		if indexes := c.listUnservedBlocks(target); !slices.Equal(indexes, []int64{5}) {
			c.Fatalf("the blocks %v are not served, expected only block 5", indexes)
		}
		c.writeBlocks(5, 6)
		c.closeLog()
		c.waitUntilComplete(c.hosts[:4]...)
	})
}

func TestScrubFindsDamageThatNoGuestReads(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.writeBlocks(0, 4*extentBlockCount)
		c.closeLog()
		c.waitUntilComplete(c.hosts[:3]...)
		c.corruptBlock(c.hosts[0], 300)
		time.Sleep(firstScrubDelay)
		c.waitUntil("the block is repaired", func() bool { return c.hosts[0].server.GetUsage().CorruptBlocksRepaired == 1 })
		if usage := c.hosts[0].server.GetUsage(); usage.DamagedExtents != 0 || usage.DamagedExtentsFound != 1 || usage.CopiedBytes != blockSize {
			c.Errorf("usage is %+v, expected one found extent and one copied block", usage)
		}
		c.requireCurrentDisk(c.hosts[0])
	})
}

func TestReturningReplicaVerifiesItsBlocksBeforeItCounts(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		returning := c.hosts[0]
		c.writeBlocks(0, 4*extentBlockCount)
		c.setMembers(c.hosts[1:3]...)
		c.waitUntilComplete(returning)
		c.corruptBlock(returning, 300)
		c.writeBlocks(0, 1)
		c.closeLog()
		c.waitUntilComplete(returning)
		c.requireCurrentDisk(returning)
	})
}

func TestReadFillsItsExtentAheadOfTheBackgroundFill(t *testing.T) {
	runCluster(t, slowLinkRate, func(c *testCluster) {
		c.writeBlocks(0, testBlockCount)
		c.closeLog()
		target := c.hosts[3]
		c.addReplicas(target)
		for _, mustFill := range []bool{false, true} {
			request := diskprotocol.ReadRequest{Disk: testDisk, Committed: c.committed, First: testBlockCount - 1, Count: 1, MustFill: mustFill}
			response, err := diskprotocol.ReadMethod.Call(c.Context(), c.control.node.Transport, target.id, replicastore.EncodeMessage(request, nil))
			c.requireSuccess(err)
			_, blocks, err := replicastore.DecodeMessage[diskprotocol.ReadResponse](response)
			if c.requireSuccess(err); blocks[0].IsIntact() != mustFill {
				c.Errorf("the block is intact: %t, with MustFill: %t", blocks[0].IsIntact(), mustFill)
			}
		}
		if count := len(c.listUnservedBlocks(target)); count < testBlockCount/2 {
			c.Errorf("only %d blocks are missing, so the read has waited for the background fill", count)
		}
	})
}

func TestEndOfAFillIsAnnouncedToTheHostsOfTheReplicas(t *testing.T) {
	runCluster(t, slowLinkRate, func(c *testCluster) {
		var announcementCount atomic.Int64
		c.hosts[0].server.replicas.config.Node.Transport.HandleMessage(diskprotocol.FillEndMessageName, func(from ids.HostID, payload []byte) {
			if disk, err := wire.Decode[ids.VMID](payload); err == nil && disk == testDisk && from == c.hosts[3].id {
				announcementCount.Add(1)
			}
		})
		c.writeBlocks(0, testBlockCount)
		c.closeLog()
		c.addReplicas(c.hosts[3])
		if time.Sleep(time.Second); announcementCount.Load() != 0 {
			c.Errorf("%d announcements have arrived during the fill", announcementCount.Load())
		}
		c.waitUntilComplete(c.hosts[3])
		if time.Sleep(100 * time.Millisecond); announcementCount.Load() != 1 {
			c.Errorf("%d announcements have arrived 100 ms after the fill, expected 1", announcementCount.Load())
		}
	})
}
