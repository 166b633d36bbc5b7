package replicastore

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

// The file may be the last copy of its disk.
func TestOpenKeepsReplicaFileThatFailsValidation(t *testing.T) {
	for name, test := range map[string]struct {
		isReplayed, isOrphanExpected bool
		damageFiles                  func(files map[string][]byte, dataName string, olderManifest []byte)
	}{
		"empty journal":    {false, true, func(files map[string][]byte, _ string, _ []byte) { files[getJournalName(0)] = nil }},
		"journal bit flip": {false, true, func(files map[string][]byte, _ string, _ []byte) { files[getJournalName(0)][frameHeaderSize] ^= 1 }},
		"older manifest":   {true, true, func(files map[string][]byte, _ string, older []byte) { files[manifestName] = older }},
		"truncation":       {true, false, func(files map[string][]byte, name string, _ []byte) { files[name] = files[name][:len(files[name])-1] }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := Config{FS: vfs.NewMem(), Directory: testDirectory, CapacityBytes: testSizeBytes}
				engine, err := Open(config)
				requireNoError(t, err)
				d := engine.directory
				olderManifest, replica := readFiles(t, d)[manifestName], createReplica(t, engine, 1)
				writeBatches(t, replica, makeBatch(1, listIndexes(0, testBlockCount)...))
				if test.isReplayed {
					replica = reopenReplica(t, replica)
					writeBatches(t, replica, makeBatch(2))
				}
				replica.engine.Close()
				files, dataName := readFiles(t, d), getReplicaName(replica.identity.FileID)
				test.damageFiles(files, dataName, olderManifest)
				for name, content := range files {
					requireNoError(t, d.replaceFile(name, content))
				}

				engine, err = Open(config)
				requireNoError(t, err)
				defer engine.Close()
				if !bytes.Equal(readFiles(t, d)[dataName], files[dataName]) {
					t.Fatalf("Open has changed or removed %s", dataName)
				}
				orphans := engine.ListOrphans()
				if !test.isOrphanExpected {
					if len(orphans) > 0 || engine.GetDetectedDamageCount() != 1 {
						t.Fatalf("orphans are %v and %d extents are reported, expected only one extent", orphans, engine.GetDetectedDamageCount())
					}
					return
				}
				if len(orphans) != 1 || orphans[0].Disk != 1 || engine.GetUsedBytes() < testSizeBytes {
					t.Fatalf("orphans are %v and %d bytes are used, expected the files of disk 1", orphans, engine.GetUsedBytes())
				}
				engine.config.CapacityBytes = testSizeBytes
				_, err = engine.ReserveSpace(1)
				if requireError(t, err, ErrNoCapacity); engine.GetUsedBytes() != testSizeBytes {
					t.Fatalf("%d bytes are used on a host that had room for the disk, expected %d", engine.GetUsedBytes(), testSizeBytes)
				}
				engine.config.CapacityBytes = 4 * testSizeBytes
				chargedBytes := engine.GetUsedBytes()
				if engine.SetOrphanDiskSize(1, testSizeBytes); engine.GetUsedBytes() != testSizeBytes || chargedBytes <= testSizeBytes {
					t.Fatalf("the orphan used %d bytes and now uses %d, expected a fall to %d", chargedBytes, engine.GetUsedBytes(), testSizeBytes)
				}
				requireError(t, engine.RemoveOrphan(orphans[0], removal.Permit{}), removal.ErrNoEvidence)
				permit, err := removal.Gate{}.Authorize(removal.NewQuarantinedSubject(1, 1), removal.Deletion{Group: ids.VMID(1).GetGroup(ids.KindDisk)})
				requireNoError(t, err)
				requireNoError(t, engine.RemoveOrphan(orphans[0], permit))
				if readFiles(t, d)[dataName] != nil || engine.GetUsedBytes() != 0 {
					t.Fatal("the orphan remains after its removal")
				}
			})
		})
	}
}

func TestOpenFailsWithoutValidManifestAndChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, vfs.NewMem())
		writeBatches(t, createReplica(t, engine, 1), makeBatch(1, 5))
		engine.Close()
		d := engine.directory
		requireNoError(t, d.replaceFile(manifestName, append(encodeManifest(manifest{}), 0)))
		if _, err := Open(engine.config); err == nil || !strings.Contains(err.Error(), "checksum") || strings.Contains(err.Error(), "remove") {
			t.Fatalf("error is %v, expected a checksum mismatch and no advice to remove files", err)
		}
		requireNoError(t, d.fs.Remove(d.getPath(manifestName)))
		expected := readFiles(t, d)
		_, err := Open(engine.config)
		requireError(t, err, fs.ErrNotExist)
		if !maps.EqualFunc(readFiles(t, d), expected, bytes.Equal) {
			t.Fatal("Open has changed the files")
		}
	})
}

func TestDamagedFrameAffectsOnlyItsReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, released := vfs.NewCrashableMem(), make(chan struct{})
		var isCommitBlocked atomic.Bool
		// The table commit syncs no data file, so the blocks exist only in the two segments.
		engine := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isCommitBlocked.Load() && operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, replicaNamePrefix) {
				<-released
			}
			return nil
		})))
		defer close(released)
		isCommitBlocked.Store(true)
		replica := createReplica(t, engine, 1)
		other := createReplica(t, engine, 2)
		for sequence := range uint64(engine.config.SegmentBytes/BlockSize + 1) {
			writeBatches(t, replica, makeBatch(sequence+1, int64(sequence+1)))
		}
		writeBatches(t, other, makeBatch(1, 9))
		crashed := directory{memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory}
		content := readFiles(t, crashed)[getJournalName(0)]
		content[engine.config.SegmentBytes/2] ^= 1
		requireNoError(t, crashed.replaceFile(getJournalName(0), content))

		recovered := openEngine(t, crashed.fs).ListReplicas()
		status := getStatus(t, recovered[0])
		if sequences := readSequences(t, recovered[0]); uint64(len(sequences)) != status.Progress.Sequence || len(sequences) == 0 || !getCopyStatus(t, recovered[0].copy.Load()).MayLackEntries {
			t.Fatalf("replica has status %+v and the blocks %v, expected a copy that may lack the entries after its last valid record", status, sequences)
		}
		if sequences := readSequences(t, recovered[1]); sequences[9] != 1 || getCopyStatus(t, recovered[1].copy.Load()).MayLackEntries {
			t.Fatalf("the other replica has status %+v and the blocks %v", getStatus(t, recovered[1]), sequences)
		}
		files := readFiles(t, crashed)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return strings.Contains(name, "damaged") && bytes.Equal(files[name], content) }) {
			t.Fatal("no copy of the damaged journal was kept")
		}
	})
}
