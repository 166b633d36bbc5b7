package blockstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/disk/replicastore"
)

// startWriter writes the last block without a pause until stopWriter is called.
func (c *testCluster) startWriter(device *Device) (stopWriter func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for value := uint64(2); device.WriteAt(ctx, makeBlock(value), testSizeBytes-blockSize) == nil; {
			value++
		}
	})
	return func() { cancel(); writer.Wait() }
}

// readFile returns the path and the content of the only file of host whose name has prefix.
func (c *testCluster) readFile(host hostNumber, prefix string) (path string, content []byte) {
	c.t.Helper()
	names, err := c.hosts[host].diskFS.List("/disks")
	requireNoError(c.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			path = "/disks/" + name
		}
	}
	content, err = durable.ReadFile(c.hosts[host].diskFS, path)
	requireNoError(c.t, err)
	return path, content
}

// overwriteFile changes a file in place, so that a running host sees the change.
func (c *testCluster) overwriteFile(host hostNumber, path string, data []byte, offset int64) {
	c.t.Helper()
	file, err := c.hosts[host].diskFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(c.t, err)
	_, err = file.WriteAt(data, offset)
	requireNoError(c.t, errors.Join(err, file.Sync(), file.Close()))
}

func TestSilentDamageIsNeitherReadNorCopied(t *testing.T) {
	damages := map[string]func(current, older []byte) []byte{
		"zeroed start": func(current, _ []byte) []byte {
			return append(make([]byte, 3*blockSize), current[min(3*blockSize, len(current)):]...)
		},
		"zeroed":     func(current, _ []byte) []byte { return make([]byte, len(current)) },
		"older copy": func(_, older []byte) []byte { return older },
		"truncated":  func(current, _ []byte) []byte { return current[:blockSize] },
		"shifted":    func(current, _ []byte) []byte { return append(make([]byte, blockSize), current...) },
	}
	for name, damageFile := range damages {
		for _, prefix := range []string{"replica-", "index-"} {
			t.Run(prefix+name, func(t *testing.T) {
				t.Parallel()
				runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
					device := c.attachDisk(2, 1)
					c.writeBlock(device, 0, 1)
					restartHost := func() { c.crashHost(1); c.startHost(1); time.Sleep(5 * time.Second) } // The replay commits the table.
					restartHost()
					_, older := c.readFile(1, prefix)
					c.writeBlock(device, 0, 2)
					c.writeBlock(device, 300, 3)
					restartHost()
					c.crashHost(1)
					path, current := c.readFile(1, prefix)
					requireNoError(t, durable.ReplaceFile(c.hosts[1].diskFS, path, damageFile(current, older)))
					c.startHost(1)
					time.Sleep(5 * time.Second)

					device = c.attachDisk(1, 2)
					c.requireBlock(device, 0, 2)
					c.setLeaving(2, true)
					c.waitUntilReplicasAre(1, 3, 4)
					c.requireBlock(device, 300, 3)
					c.waitUntil("the damage is reported and repaired", func() bool {
						usage := c.hosts[1].store.GetUsage()
						return c.hosts[1].damageReportCount.Load() == 1 && usage.DamagedExtentsFound > 0 && usage.CorruptBlocksRepaired > 0 && usage.DamagedExtents == 0
					})
					c.requireIdenticalReplicas(device)
				})
			})
		}
	}
}

func TestRevocationKeepsIntactCopyOfCorruptBlocks(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, clusterOptions{hostCount: 5, seed: seed}, func(t *testing.T, c *testCluster) {
				device := c.attachDisk(controlHosts[0], 1)
				c.fillDisk(device, 1)
				c.network.SetLatency(500*time.Microsecond, 1500*time.Microsecond)
				path, content := c.readFile(3, "replica-")
				c.overwriteFile(3, path, make([]byte, len(content)), 0)
				stopWriter := c.startWriter(device)
				if c.setLeaving(1, true); seed%2 == 0 {
					c.waitUntilReplicasAre(2, 3, 4)
				}
				c.setLeaving(2, true)
				c.waitUntilReplicasAre(3, 4, 5)
				stopWriter()
				c.crashHost(1)
				c.crashHost(2)
				c.requireValueOnHosts(1, 4, 5)
			})
		})
	}
}

// requireValueOnHosts checks all blocks but the last.
func (c *testCluster) requireValueOnHosts(value uint64, hosts ...hostNumber) {
	c.t.Helper()
	for _, host := range hosts {
		for _, block := range c.readLocalBlocks(host)[:testBlockCount-1] {
			if string(block.Data) != string(makeBlock(value)) {
				c.t.Fatalf("block %d on host %s does not have value %d", block.Index, host, value)
			}
		}
	}
}

func TestTransientReadErrorsAreNotStoredAsCorruption(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[0], 1)
		c.fillDisk(device, 1)
		time.Sleep(time.Second)
		for host := range hostNumber(3) {
			c.hosts[host+1].isUnreadable.Store(true)
			c.setLeaving(host+1, true)
		}
		requireError(t, device.ReadAt(c.newContext(20*time.Second), makeBlock(0), 0), context.DeadlineExceeded)
		if hosts := c.readRecord().ListCompleteHosts(); len(subtractHosts(hosts, 1, 2, 3)) > 0 {
			t.Fatalf("hosts %v have complete replicas although no block could be read", hosts)
		}
		for host := range hostNumber(3) {
			c.hosts[host+1].isUnreadable.Store(false)
		}
		c.waitUntilReplicasAre(4, 5, 6)
		c.requireValueOnHosts(1, 4, 5, 6)
	})
}

func TestRebuildAvoidsOneSourceWithReadErrors(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(_ *testing.T, c *testCluster) {
		c.fillDisk(c.attachDisk(controlHosts[0], 1), 1)
		c.hosts[1].isUnreadable.Store(true)
		for host := range hostNumber(3) {
			c.setLeaving(host+1, true)
		}
		c.waitUntilReplicasAre(4, 5, 6)
		c.requireValueOnHosts(1, 4, 5, 6)
	})
}

func TestBlockWithoutIntactCopyDoesNotKeepDiskFromMoving(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 6}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[0], 1)
		c.fillDisk(device, 1)
		for host := range hostNumber(3) {
			c.corruptBlock(host+1, 6)
			c.corruptBlock(host+1, 7+int64(host))
			c.setLeaving(host+1, true)
		}
		c.waitUntilReplicasAre(4, 5, 6)
		requireError(t, device.ReadAt(t.Context(), makeBlock(0), 6*blockSize), ErrCorrupt)
		for host := range hostNumber(3) {
			c.requireBlock(device, 7+int64(host), 1)
			c.waitUntil("the leaving host is empty", func() bool { return c.hosts[host+1].store.GetUsage().UsedBytes == 0 })
		}
	})
}

func TestDamageOfOnlyReplicaIsReportedUntilItIsOverwritten(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 1}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 6, 1)
		c.writeBlock(device, 7, 1) // The undo log may restore the last write.
		c.corruptBlock(1, 6)
		requireError(t, device.ReadAt(t.Context(), makeBlock(0), 6*blockSize), ErrCorrupt)
		time.Sleep(time.Minute)
		if usage := c.hosts[1].store.GetUsage(); usage.DamagedExtents != 1 {
			t.Fatalf("usage is %+v, expected one damaged extent", usage)
		}
		c.writeBlock(device, 6, 2)
		c.waitUntil("no damage is reported", func() bool { return c.hosts[1].store.GetUsage().DamagedExtents == 0 })
	})
}

func TestRemovedReplicaRepairsTheOthersBeforeItIsDeleted(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(controlHosts[0], 1)
		c.fillDisk(device, 1)
		c.hosts[1].isUnreadable.Store(true)
		for _, host := range []hostNumber{2, 3} {
			c.corruptBlock(host, 6)
			c.readLocalBlocks(host)
		}
		c.setLeaving(1, true)
		time.Sleep(30 * time.Second)
		if c.hosts[1].store.GetUsage().UsedBytes == 0 {
			t.Fatal("the only replica that may have block 6 was deleted")
		}
		c.hosts[1].isUnreadable.Store(false)
		c.waitUntil("the leaving host is empty", func() bool { return c.hosts[1].store.GetUsage().UsedBytes == 0 })
		c.requireValueOnHosts(1, 2, 3)
	})
}

func TestComparisonWithPeersRestoresMissingWrite(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(2, 1)
		c.writeBlock(device, 0, 1)
		device.Close()
		// Host 1 is consistent in itself, like an outdated file that was adopted from format version 1.
		record, previous := device.getState()
		for number := range hostNumber(3) {
			batch := replicastore.Batch{Stamp: replicastore.GetNextStamp(previous), Previous: previous}
			if number > 0 {
				batch.Blocks = []replicastore.Block{{Stamp: batch.Stamp, Data: makeBlock(2)}}
			}
			replica, err := c.hosts[number+1].store.engine.GetReplica(testDisk)
			requireNoError(t, err)
			requireNoError(t, replica.WriteBatch(t.Context(), record.GetVersion(), batch, true))
		}
		c.crashHost(1)
		c.startHost(1)
		c.waitUntil("the damage is reported", func() bool { return c.hosts[1].damageReportCount.Load() == 1 })
		device = c.attachDisk(1, 2)
		c.requireBlock(device, 0, 2)
		c.requireIdenticalReplicas(device)
	})
}

func TestScrubOfFullHostEndsWithinHours(t *testing.T) {
	for _, storedBytes := range []int64{1 << 20, 100e9, 4.5e12, 30e12} {
		if hours := float64(storedBytes) / computeScrubRate(storedBytes) / 3600; hours > 3.01 {
			t.Errorf("a pass over %d bytes takes %.1f hours, expected at most 3", storedBytes, hours)
		}
	}
}

// zeroSlots overwrites the blocks and entry pages of a running host, and keeps its journal key and table.
func (c *testCluster) zeroSlots(host hostNumber) {
	for prefix, offset := range map[string]int64{"replica-": 0, "index-": 4 * blockSize} {
		path, content := c.readFile(host, prefix)
		c.overwriteFile(host, path, make([]byte, len(content)), offset)
	}
}

func TestRemovedReplicaRepairsItsSourceBeforeItsResync(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.evictPages(device)
		c.crashHost(3)
		c.waitUntilReplicasAre(1, 2)
		c.writeBlock(device, testBlockCount-1, 2)
		c.crashHost(2)
		c.zeroSlots(1)
		requireError(t, device.WriteAt(c.newContext(time.Second), makeBlock(1), 0), context.DeadlineExceeded)
		c.startHost(3)
		c.waitUntilReplicasAre(1, 3)
		c.requireBlock(device, 1, 1)
	})
}

func TestRepairStartsScrubOfWholeReplica(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(_ *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.fillDisk(device, 1)
		c.zeroSlots(1)
		c.requireBlock(device, 0, 1)
		time.Sleep(10 * time.Second)
		c.requireValueOnHosts(1, 1)
	})
}
