package replicastore

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/snappy"
	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

type fields = map[string]any

func encodeVersion1Manifest(content fields) []byte {
	body := snappy.Encode(nil, wire.Encode(content))
	return append(binary.LittleEndian.AppendUint64([]byte{1, 0, 0, 0}, xxh3.Hash(body)), body...)
}

func storeVersion1Block(content []byte, block Block) {
	slot := content[block.Index/ExtentBlockCount*slotBytes:]
	(*page)(slot).setEntry(block.Index, newEntry(block))
	copy(slot[getOffsetInSlot(block.Index):], block.Data)
}

// createVersion1Directory returns a killed directory in which disk 1 has batch 1 in its file and batch 2
// in the journal, and in which the deletion of disk 2 has not removed its file yet. test/upgrade opens
// directories that version 1 itself wrote.
func createVersion1Directory(t *testing.T) directory {
	const salt = 77
	d := directory{vfs.NewCrashableMem(), testDirectory}
	requireNoError(t, durable.CreateDirectory(d.fs, d.path))
	content := make([]byte, slotBytes+2*BlockSize)
	for _, block := range makeBatch(1, 0, 1, 128).Blocks {
		storeVersion1Block(content, block)
	}
	encodedManifest := encodeVersion1Manifest(fields{"Salt": salt, "SegmentBytes": 1 << 20, "Replicas": []fields{
		{"FileID": 1, "Disk": 1, "SizeBytes": testSizeBytes, "State": fields{"Fence": testVersion, "Progress": makeStamp(1)}, "Allocated": []uint64{0b11}},
		{"FileID": 2, "Disk": 2, "SizeBytes": testSizeBytes},
	}})
	var journaled []any
	for _, block := range makeBatch(2, 1, 129).Blocks {
		journaled = append(journaled, []any{block.Index, block.Stamp, block.Data, false})
	}
	var frames []byte
	for _, mutation := range []fields{
		{"Kind": 3, "FileID": 1, "State": fields{"Fence": testVersion, "Progress": makeStamp(2), "Previous": makeStamp(1)}, "Blocks": journaled},
		{"Kind": version1Delete, "FileID": 2},
	} {
		payload := wire.Encode(mutation)
		frames = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(frames, uint32(len(payload))), xxh3.Hash(payload)^salt), payload...)
	}
	for name, data := range map[string][]byte{
		manifestName:      encodedManifest,
		getJournalName(0): frames, getReplicaName(1): content, getReplicaName(2): []byte("deleted"),
	} {
		requireNoError(t, d.replaceFile(name, data))
	}
	return d
}

func TestMigrationSurvivesPowerLossAtEveryOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, random := createVersion1Directory(t).fs.(*vfs.MemFS), rand.New(rand.NewPCG(1, 0))
		var (
			mu      sync.Mutex
			crashes []*vfs.MemFS
		)
		openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, losePower(t, memory, random))
			}
			return nil
		}))).Close()
		for _, crashed := range append(crashes, memory) {
			engine := openEngine(t, crashed)
			replicas := engine.ListReplicas()
			expectedState := State{Fence: testVersion, Progress: makeStamp(2), Acknowledged: makeStamp(1)}
			if len(replicas) != 1 || len(engine.ListOrphans()) > 0 || getStatus(t, replicas[0]).State != expectedState {
				t.Fatalf("%d replicas and the orphans %v, expected disk 1 with state %+v", len(replicas), engine.ListOrphans(), expectedState)
			}
			for name, content := range readFiles(t, engine.directory) {
				if name != getReplicaName(1) && bytes.Contains(content, []byte("guest/io")) {
					t.Fatalf("%s contains a copy of a block", name)
				}
			}
			convertReplica(t, replicas[0], planPrefix(2))
			writeBatches(t, replicas[0], makeBatch(3, 0, 256))
			if actual, expected := readSequences(t, replicas[0]), map[int64]uint64{0: 3, 1: 2, 128: 1, 129: 2, 256: 3}; !maps.Equal(actual, expected) {
				t.Fatalf("blocks are %v, expected %v", actual, expected)
			}
			engine.Close()
		}
	})
}

// Version 1 read a zeroed entry as a block that was never written. The scrub of package replicaserver repairs such a block.
func TestDamageFromBeforeMigrationShowsInTheDigests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := createVersion1Directory(t)
		content := readFiles(t, d)[getReplicaName(1)]
		clear(content[:2*BlockSize])
		requireNoError(t, d.replaceFile(getReplicaName(1), content))
		replica, peer := openEngine(t, d.fs).ListReplicas()[0], createTestReplica(t)
		writeBatches(t, peer, makeBatch(1, 0, 1, 128), makeBatch(2, 1, 129))
		actual, err := convertReplica(t, replica, planPrefix(2)).ListDigests(0, 2)
		requireNoError(t, err)
		expected, err := peer.copy.Load().ListDigests(0, 2)
		if requireNoError(t, err); actual.Extents[0].Digest == expected.Extents[0].Digest || actual.Extents[1] != expected.Extents[1] {
			t.Fatalf("the digests are %v, expected to differ from %v only in extent 0", actual, expected)
		}
		if zeroed := new(page); !markInvalidEntries(zeroed, diskrecord.Stamp{}) || !zeroed.getEntry(0).describeBlock(0).Corrupt {
			t.Fatal("a zeroed entry page of a written extent is not damaged")
		}
	})
}

func TestOverwrittenMigratedReplicaStaysWithinItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, extentCount, spareSlotCount = maxDataFileCount * dataFileShareBytes, 16, 4
		d, content := directory{vfs.Default, t.TempDir()}, make([]byte, extentCount*slotBytes)
		for _, block := range makeBatch(1, listIndexes(0, extentCount*ExtentBlockCount)...).Blocks {
			storeVersion1Block(content, block)
		}
		requireNoError(t, d.replaceFile(getReplicaName(1), content))
		requireNoError(t, d.replaceFile(manifestName, encodeVersion1Manifest(fields{"SegmentBytes": 1 << 20, "Replicas": []fields{
			{"FileID": 1, "Disk": 1, "SizeBytes": sizeBytes, "State": fields{"Progress": makeStamp(1)}, "Allocated": []uint64{1<<extentCount - 1}},
		}})))
		engine, err := Open(Config{FS: d.fs, Directory: d.path, CapacityBytes: sizeBytes})
		requireNoError(t, err)
		defer engine.Close()
		convertReplica(t, engine.ListReplicas()[0], planPrefix(1))
		writeBatches(t, engine.ListReplicas()[0], makeBatch(2, listIndexes(0, extentCount*ExtentBlockCount)...))
		engine.journal.requestCommit()
		synctest.Wait()
		if byteCount, limit := sumAllocatedBytes(t, d.path), int64(extentCount+spareSlotCount)*slotBytes; byteCount > limit {
			t.Errorf("%d extents take %d bytes, expected at most %d", extentCount, byteCount, limit)
		}
	})
}
