package blockstore

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"evac/internal/base/ids"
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
