package blockstore

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

const (
	lastCopyLinkRate  = 512 << 10
	lastCopySizeBytes = 16 << 20
	// lastCopyLinkTime is the time of one copy on one link. Headers and pacing take over 7% of it.
	lastCopyLinkTime = lastCopySizeBytes * time.Second / lastCopyLinkRate * 107 / 100
)

func (c *testCluster) createFilledDisk(disk ids.VMID, hosts ...hostNumber) {
	ctx := c.newContext(time.Hour)
	requireNoError(c.t, c.getObserver().CreateDisk(ctx, disk, lastCopySizeBytes, c.getIDs(hosts...)))
	content := bytes.Repeat(makeBlock(uint64(disk)), lastCopySizeBytes/blockSize)
	requireNoError(c.t, c.getObserver().Attach(disk, lastCopySizeBytes, 1).WriteAt(ctx, content, 0))
}

// revokeHolders gives hosts 1 to 3 a notice, once the writes have left the links' rate meters.
func (c *testCluster) revokeHolders(notice time.Duration) (deadline time.Time) {
	time.Sleep(30 * time.Second)
	deadline = time.Now().Add(notice)
	for number := range hostNumber(3) {
		c.setLeaving(number+1, true)
		c.hosts[number+1].monitor.SetLeaving(true, deadline)
	}
	return deadline
}

func (c *testCluster) requireLastingCopyAt(deadline time.Time, disks ...ids.VMID) {
	c.t.Helper()
	time.Sleep(time.Until(deadline))
	for _, disk := range disks {
		if record, err := c.getObserver().readRecord(c.t.Context(), disk); err != nil || len(subtractHosts(record.ListCompleteHosts(), c.getIDs(1, 2, 3)...)) == 0 {
			c.t.Errorf("at the deadline, disk %s has record %+v with error %v, expected a copy on a host without a notice", disk, record, err)
		}
	}
}

func TestLastCopiesRunAtLinkRateBesideOtherRepair(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, linkRate: lastCopyLinkRate, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
		requireNoError(t, c.getObserver().DeleteDisk(t.Context(), testDisk))
		c.createFilledDisk(1, 1, 2, 3)
		c.createFilledDisk(2, 1, 2, 3)
		c.createFilledDisk(3, 1, 2, 6)
		c.createFilledDisk(4, 1, 5, 6)
		c.requireLastingCopyAt(c.revokeHolders(lastCopyLinkTime*120/100), 1, 2)
	})
}

func TestLateLastCopyMovesToFasterHost(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6, linkRate: lastCopyLinkRate, directory: t.TempDir()}, func(_ *testing.T, c *testCluster) {
		c.createFilledDisk(1, 1, 2, 3)
		// Only all three uplinks together can carry the disk in the time that is left.
		deadline := c.revokeHolders(lastCopyLinkTime * 70 / 100)
		time.Sleep(lastCopyLinkTime * 20 / 100)
		c.options.linkRate *= 3
		c.startHost(7)
		c.requireLastingCopyAt(deadline, 1)
	})
}

func TestCopyThatWaitsForUplinkKeepsItsExtentsInFlight(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: lastCopyLinkRate}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(2, 1), 1)
		// Migrations leave the copy only the floor of its class, at which one extent takes 90 s.
		ctx, cancel := context.WithCancel(t.Context())
		var migrations sync.WaitGroup
		defer migrations.Wait()
		defer cancel()
		for _, number := range []hostNumber{2, 3} {
			flow := c.hosts[number].store.config.Transport.GetScheduler().NewFlow(linksched.Egress, 0, linksched.ClassMigration)
			migrations.Go(func() {
				for ctx.Err() == nil {
					<-flow.RequestBytes(flow.GetLimits().QuantumBytes)
				}
			})
		}
		c.crashHost(1)
		c.waitUntilReplicasAre(2, 3, 4)
	})
}

// Host 4 gets a long notice when it has most of the last copy. No other host can copy the disk before the holders' deadline.
func TestNoticeToReceiverKeepsNearlyCompleteLastCopy(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4}, func(_ *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(controlHosts[1], 1), 1)
		deadline := time.Now().Add(c.getObserver().estimateLinkTime(testSizeBytes) * 7 / 4)
		for _, host := range []hostNumber{1, 2, 3} {
			c.setLeaving(host, true)
			c.hosts[host].monitor.SetLeaving(true, deadline)
		}
		c.crashHosts(2, 3)
		c.waitUntil("host 4 has two extents", func() bool { return c.hosts[4].store.copiedBytes.Load() >= 2*extentBytes })
		c.setLeaving(4, true)
		c.hosts[4].monitor.SetLeaving(true, deadline.Add(2*time.Minute))
		c.startHost(5)
		c.startHost(6)
		time.Sleep(time.Until(deadline))
		c.crashHost(1)
		c.waitUntilComplete(5)
		c.requireBlock(c.attachDisk(5, 2), testBlockCount-1, 1)
	})
}
