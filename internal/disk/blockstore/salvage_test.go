package blockstore

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

func (c *testCluster) setManifestAside(host hostNumber) {
	requireNoError(c.t, durable.RenameFile(c.hosts[host].diskFS, "/disks/manifest", "/disks/manifest.damaged"))
}

func (c *testCluster) readLastJournalSegment(host hostNumber) (path string, content []byte) {
	path, content = c.readFile(host, "journal-0")
	if laterPath, later := c.readFile(host, "journal-1"); len(later) > 0 && binary.LittleEndian.Uint64(later) == binary.LittleEndian.Uint64(content)+1 {
		return laterPath, later
	}
	return path, content
}

// The last frame of the disk on host 1 loses its header, and a frame of another disk follows it.
func TestReplicaThatMayLackItsLastRecordNeedsConfirmation(t *testing.T) {
	for _, hostCount := range []int{1, 2} {
		runCluster(t, clusterOptions{hostCount: hostCount, pinsGroups: true}, func(t *testing.T, c *testCluster) {
			device := c.attachDisk(1, 1)
			c.writeBlock(device, 0, 1)
			c.writeBlock(device, 0, 2)
			path, content := c.readLastJournalSegment(1)
			_, err := c.hosts[1].store.engine.CreateReplica(t.Context(), testDisk+1, blockSize, replicastore.State{})
			requireNoError(t, err)
			c.crashHost(1)
			c.overwriteFile(1, path, make([]byte, 32), int64(bytes.LastIndex(content, content[:8])))
			c.startHost(1)
			c.crashHost(1) // The second start has an undamaged journal.
			c.startHost(1)
			if hostCount > 1 {
				c.requireBlock(c.attachDisk(1, 2), 0, 2)
				return
			}
			c.requireUnavailableDisk(1)
			requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
			c.writeBlock(c.attachDisk(1, 3), 0, 3)
			c.crashHost(1)
			c.startHost(1)
			c.requireBlock(c.attachDisk(1, 4), 0, 3)
		})
	}
}

func TestOperatorSalvagesQuarantinedLastCopy(t *testing.T) {
	for _, damage := range []string{"lost manifest", "older manifest", "new host ID", "journal record"} {
		t.Run(damage, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
				device, holder, expectedLastValue := c.attachDisk(2, 1), hostNumber(1), uint64(3)
				c.fillDisk(device, 1)
				c.hosts[1].store.engine.RequestTableCommit()
				time.Sleep(time.Second)
				c.writeBlock(device, 0, 2)
				c.writeBlock(device, 1, 3)
				c.writeBlock(device, 2, 3)
				c.crashHosts(1, 2, 3)
				switch damage {
				case "lost manifest":
					c.setManifestAside(1)
				case "older manifest":
					path, content := c.readFile(controlHosts[0], "manifest")
					requireNoError(t, durable.ReplaceFile(c.hosts[1].diskFS, path, content))
				case "new host ID":
					c.setManifestAside(1)
					holder = 4
				case "journal record":
					path, content := c.readLastJournalSegment(1)
					secondFrameOffset := 8 + bytes.Index(content[8:], content[:8])
					content[secondFrameOffset+blockSize] ^= 1
					requireNoError(t, durable.ReplaceFile(c.hosts[1].diskFS, path, content))
					expectedLastValue = 1
				}
				if holder == 1 {
					c.startHost(1)
				} else {
					c.startHostWithFiles(holder, c.hosts[1].diskFS)
				}
				time.Sleep(time.Minute)
				if usage := c.hosts[holder].store.GetUsage(); !slices.Equal(usage.Quarantined, []ids.VMID{testDisk}) || !c.readRecord().Lost {
					t.Fatalf("usage is %+v and record is %+v, expected a quarantined copy of a lost disk", usage, c.readRecord())
				}
				requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
				c.crashHost(holder)
				c.startHost(holder)
				device = c.attachDisk(holder, 2)
				c.requireBlock(device, 0, 2)
				c.requireBlock(device, testBlockCount-1, 1)
				// A lost record may have overwritten its block in place.
				if damage != "journal record" || !c.readLocalBlocks(holder)[2].Corrupt {
					c.requireBlock(device, 2, expectedLastValue)
				}
				if usage := c.hosts[holder].store.GetUsage(); len(usage.Quarantined) > 0 {
					t.Fatalf("usage is %+v after the recovery, expected no quarantined copy", usage)
				}
			})
		})
	}
}

func TestOrphanOfRemovedReplicaIsNotSalvaged(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		c.crashHost(3)
		c.waitUntilReplicasAre(1, 2, 4)
		c.writeBlock(device, 0, 2)
		c.crashHosts(1, 2, 4)
		c.waitUntil("the disk is lost", func() bool { return c.readRecord().Lost })
		c.setManifestAside(3)
		c.startHost(3)
		requireError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk), ErrDiskLost)
		if orphans := c.hosts[3].store.engine.ListOrphans(); len(orphans) != 1 {
			t.Fatalf("orphans are %v, expected the old copy", orphans)
		}
	})
}

// Host 2 has the disk up to its removal, and the rebuilding replica on host 4 has the later batches.
func TestReconstructedRecordKeepsBatchesOfRebuildingReplica(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate}, func(t *testing.T, c *testCluster) {
			oldFiles := loseLastCompleteReplica(c)
			if c.crashHosts(controlHosts...); hasGap {
				c.hosts[2].diskFS = oldFiles[0]
			}
			c.startHost(2)
			time.Sleep(10 * time.Second)
			store := c.hosts[2].store
			record, err := store.reconstructRecord(t.Context(), testDisk, diskcopy.Selection{SizeBytes: testSizeBytes, AttachedEpoch: 1})
			if hasGap {
				requireError(t, err, ErrDiskLost)
				return
			}
			requireNoError(t, err)
			requireNoError(t, diskrecord.Type.Recreate(c.newContext(time.Minute), store.config.Groups, testDisk, c.getIDs(2, 4), record.ListHosts(), record))
			requireNoError(t, store.ForceRecoverDisk(c.newContext(time.Minute), testDisk))
			time.Sleep(time.Minute)
			device := c.attachDisk(2, 2)
			c.requireBlock(device, 0, 2)
			c.requireBlock(device, testBlockCount-1, 3)
		})
	}
}
