package blockstore

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

const witnessDirectory = "/groups"

// witnessFS passes the operations of the witness file to another file system.
type witnessFS struct {
	vfs.FS
	other vfs.FS
}

func (f witnessFS) selectFS(path string) vfs.FS {
	if strings.HasPrefix(path, witnessDirectory) {
		return f.other
	}
	return f.FS
}

func (f witnessFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.selectFS(path).OpenReadWrite(path, category, options...)
}

func (f witnessFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.selectFS(path).Open(path, options...)
}

func (f witnessFS) OpenDir(path string) (vfs.File, error) { return f.selectFS(path).OpenDir(path) }
func (f witnessFS) Rename(from, to string) error          { return f.selectFS(to).Rename(from, to) }

func newWitness(sequence uint64) replicastore.Witness {
	return replicastore.Witness{Progress: diskrecord.Stamp{Epoch: 1, Sequence: sequence}, Acknowledged: diskrecord.Stamp{Epoch: 1, Sequence: sequence - 1}}
}

func TestWitnessExposesReplicasThatAgreeOnOldData(t *testing.T) {
	type sequences struct{ stored, witnessed uint64 }
	for name, test := range map[string]struct {
		answers  []sequences
		expected []ids.HostID
	}{
		"intact":                            {[]sequences{{9, 9}, {9, 7}}, []ids.HostID{1, 2}},
		"all lack the last batch":           {[]sequences{{8, 9}, {8, 9}, {8, 9}}, nil},
		"two snapshots":                     {[]sequences{{5, 9}, {5, 9}}, nil},
		"two snapshots and one intact":      {[]sequences{{5, 9}, {5, 9}, {9, 9}}, []ids.HostID{3}},
		"one snapshot and one intact":       {[]sequences{{5, 9}, {9, 9}}, []ids.HostID{2}},
		"snapshot had unacknowledged batch": {[]sequences{{5, 10}, {9, 9}}, []ids.HostID{2}},
		"two witnesses are as old":          {[]sequences{{5, 9}, {5, 5}, {5, 5}}, nil},
	} {
		statuses := map[ids.HostID]replicastore.Status{}
		for index, answer := range test.answers {
			stored := newWitness(answer.stored)
			statuses[ids.HostID(index+1)] = replicastore.Status{
				State: replicastore.State{Progress: stored.Progress, Acknowledged: stored.Acknowledged}, Witness: newWitness(answer.witnessed),
			}
		}
		result := compareReplicas(diskrecord.NewRecord(testSizeBytes, []ids.HostID{1, 2, 3}), statuses, nil)
		if _, hasSource := result.findHeadSource(); !slices.Equal(result.trusted, test.expected) || hasSource != (test.expected != nil) || len(result.current) == 0 {
			t.Errorf("%s: hosts %v of %v are trusted, expected %v; a takeover has a source: %t", name, result.trusted, result.current, test.expected, hasSource)
		}
	}
}

func FuzzDamagedWitnessFileIsRejected(f *testing.F) {
	expected := witnessTable{testDisk: newWitness(9)}
	encoded := encodeWitnessTable(expected)
	f.Add(encoded)
	for index := range encoded {
		f.Add(encoded[:index])
		f.Add(slices.Concat(encoded[:index], []byte{^encoded[index]}, encoded[index+1:]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := decodeWitnessTable(data); (err == nil) != slices.Equal(data, encoded) || err == nil && !maps.Equal(table, expected) {
			t.Errorf("%x decodes to %v with error %v", data, table, err)
		}
	})
}

func TestSnapshotsOfCompleteAndRebuildingReplicaAreMergedOnlyByOperator(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4, pinsGroups: true, linkRate: slowLinkRate / 4, hasWitness: true}, func(t *testing.T, c *testCluster) {
		device, snapshots := prepareDegradedDisk(c), map[hostNumber]*vfs.MemFS{}
		for _, host := range []hostNumber{1, 4} {
			snapshots[host] = c.copyDiskFiles(host)
			for range 3 {
				c.writeBlock(device, 0, 10+uint64(host))
			}
		}
		time.Sleep(2 * witnessInterval)
		c.crashHosts(1, 4)
		for host, files := range snapshots {
			c.hosts[host].diskFS = files
			c.startHost(host)
		}
		c.requireUnavailableDisk(4)
		requireNoError(t, c.getObserver().ForceRecoverDisk(t.Context(), testDisk))
		c.waitUntil("the disk is not lost", func() bool { return !c.readRecord().Lost })
		c.requireBlock(c.attachDisk(4, 3), 0, 11)
	})
}

// Host 2 has restarted, and the only replica to compare it with is damaged.
func TestWitnessDoesNotConfirmReplicaBehindDamagedOne(t *testing.T) {
	for _, test := range []struct{ hasOldReplica, hasOldWitness bool }{{false, false}, {true, false}, {true, true}} {
		// The delay lets the controller compare the replicas before the takeover does.
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprintf("%+v,delay=%v", test, delay), func(t *testing.T) {
				runTableLossVariants(t, clusterOptions{hostCount: 2, pinsGroups: true, hasWitness: true}, func(t *testing.T, c *testCluster) {
					device := c.attachDisk(1, 1)
					c.writeBlock(device, 0, 1)
					time.Sleep(2 * witnessInterval)
					oldFiles, oldGroupFiles := c.copyDiskFiles(2), c.hosts[2].groupFS.CrashClone(vfs.CrashCloneCfg{})
					c.writeBlock(device, 0, 2)
					time.Sleep(witnessInterval)
					c.crashHost(2)
					if c.loseTable(1); test.hasOldReplica {
						c.hosts[2].diskFS = oldFiles
					}
					if test.hasOldWitness {
						c.hosts[2].groupFS = oldGroupFiles
					}
					c.startHost(2)
					time.Sleep(delay)
					if c.options.losesOnlyTable { // The undo log of host 1 restores the last acknowledged write.
						device = c.attachDisk(2, 2)
						c.requireBlock(device, 0, 2)
						for index := int64(1); index < testBlockCount; index++ {
							c.requireDataOrCorruption(device, index, make([]byte, blockSize))
						}
					} else if test.hasOldWitness {
						c.requireUnavailableDisk(2)
					} else if device = c.attachDisk(2, 2); test.hasOldReplica {
						requireError(t, device.ReadAt(c.newContext(time.Minute), makeBlock(0), 0), ErrCorrupt)
					} else {
						c.requireBlock(device, 0, 2)
					}
				})
			})
		}
	}
}
