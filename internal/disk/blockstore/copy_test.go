package blockstore

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

// In turn or with one source each, three copies need two turns on two uplinks, instead of one and a half.
func TestSecondCopiesUseEveryUplinkUntilTheLastEnds(t *testing.T) {
	const (
		linkRate, sizeBytes = 1 << 20, 48 * extentBytes
		// Headers and pacing take over 7% of a link.
		turnTime = sizeBytes * time.Second / linkRate * 107 / 100
	)
	disks, content := []ids.VMID{1, 2, 3}, make([]byte, sizeBytes)
	for offset := 0; offset < sizeBytes; offset += blockSize {
		binary.LittleEndian.PutUint64(content[offset:], uint64(offset)+1)
	}
	runCluster(t, clusterOptions{hostCount: 12, linkRate: linkRate, pinsGroups: true, directory: t.TempDir()}, func(t *testing.T, c *testCluster) {
		ctx := c.newContext(time.Hour)
		for _, disk := range disks {
			requireNoError(t, c.getObserver().CreateDisk(ctx, disk, sizeBytes, c.getIDs(1, 2, 3)))
			requireNoError(t, c.hosts[2].store.Attach(disk, sizeBytes, 1).WriteAt(ctx, content, 0))
		}
		start := time.Now()
		c.setLeaving(3, true)
		time.Sleep(time.Second / 2) // Its replicas are removed, which leaves two sources.
		c.setLeaving(2, true)
		c.hosts[2].monitor.SetLeaving(true, start.Add(2*time.Minute))
		targets := map[ids.VMID]ids.HostID{}
		c.waitUntil("every disk has a new complete replica", func() bool {
			for _, disk := range disks {
				record, _ := c.getObserver().readRecord(ctx, disk)
				for _, host := range subtractHosts(record.ListCompleteHosts(), c.getIDs(1, 2, 3)...) {
					targets[disk] = host
				}
			}
			return len(targets) == len(disks)
		})
		if elapsed := time.Since(start); elapsed > 2*turnTime {
			t.Errorf("the copies took %v of simulated time, expected less than two turns of %v", elapsed, turnTime)
		}
		for disk, target := range targets {
			for _, host := range c.hosts {
				if host.id == target {
					requireReplicaContent(t, host.store, disk, content)
				}
			}
		}
	})
}

func requireReplicaContent(t *testing.T, store *Store, disk ids.VMID, expected []byte) {
	t.Helper()
	replica, err := store.engine.GetReplica(disk)
	requireNoError(t, err)
	for extent := range replica.GetExtentCount() {
		blocks, _, err := replica.ReadBlocks(extent*extentBytes/blockSize, extentBytes/blockSize)
		requireNoError(t, err)
		for _, block := range blocks {
			if !bytes.Equal(block.Data, expected[block.Index*blockSize:][:blockSize]) {
				t.Fatalf("block %d of disk %s differs from the written value", block.Index, disk)
			}
		}
	}
}

func TestStreamsAndWindowFollowLinkRateAndRoundTrip(t *testing.T) {
	const slowRate, fastRate, diskBytes = 3e6 / 8, 25e9 / 8, 100 << 30
	if count, window := computeStreamCount(slowRate, diskBytes, 3), computeRequestWindow(slowRate, 2*time.Millisecond, 3); count != 1 || window > extentBytes {
		t.Errorf("a slow link has %d streams per source with %d bytes each, expected one with one extent", count, window)
	}
	if count := computeStreamCount(fastRate, 1<<20, 1); count != 1 {
		t.Errorf("a small copy has %d streams, expected 1", count)
	}
	for _, roundTrip := range []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, 30 * time.Millisecond} {
		count := 2 * computeStreamCount(fastRate, diskBytes, 2)
		window := min(computeRequestWindow(fastRate, roundTrip, count), maxRequestCount*extentBytes)
		if minBytes := int64(fastRate*roundTrip.Seconds()) + int64(count)*extentBytes; fastRate*8/count > 5e9 || int64(count)*window < minBytes {
			t.Errorf("%d streams request %d bytes each at a round trip of %v, expected %d in all and under 5 Gbit/s each", count, window, roundTrip, minBytes)
		}
	}
}

func TestRebuildDoesNotWaitForStalledSource(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, linkRate: 1 << 20, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(3, 1), 1)
		// A flow of a higher class takes the uplink of host 2.
		ctx, flow := c.newContext(time.Minute), c.hosts[2].store.config.Transport.GetScheduler().NewFlow(linksched.Egress, 0, linksched.ClassMigration)
		go func() {
			for {
				select {
				case <-flow.RequestBytes(flow.GetLimits().QuantumBytes):
				case <-ctx.Done():
					return
				}
			}
		}()
		c.crashHost(1)
		c.waitUntil("the rebuild has begun", func() bool { return c.readRecord().HasReplica(4) })
		start := time.Now()
		c.waitUntilReplicasAre(2, 3, 4)
		if elapsed := time.Since(start); elapsed > relocationDelay {
			t.Errorf("1.5 MiB took %v of simulated time at 1 MiB/s", elapsed)
		}
	})
}
