package replicastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

const (
	testBlockCount = ExtentBlockCount + 8
	testSizeBytes  = testBlockCount * BlockSize
)

var testVersion = diskrecord.Version{Epoch: 1, AttachCount: 1, SetVersion: 1}

// reporter is the common subset of testing.TB and rapid.T.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t reporter, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func openEngine(t reporter, fileSystem vfs.FS) *Engine {
	t.Helper()
	engine, err := Open(Config{FS: fileSystem, Directory: "/data/disks", CapacityBytes: 4 * testSizeBytes, SegmentBytes: 5 * BlockSize})
	requireNoError(t, err)
	return engine
}

func createTestReplica(t *testing.T, state State) *Replica {
	t.Helper()
	engine := openEngine(t, vfs.NewMem())
	t.Cleanup(engine.Close)
	replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, state)
	requireNoError(t, err)
	return replica
}

func makeStamp(sequence uint64) diskrecord.Stamp {
	if sequence == 0 {
		return diskrecord.Stamp{}
	}
	return diskrecord.Stamp{Epoch: 1, Sequence: sequence}
}

func makeData(sequence uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, sequence), BlockSize/8)
}

func makeBatch(sequence uint64, indexes ...int64) Batch {
	batch := Batch{Stamp: makeStamp(sequence), Previous: makeStamp(sequence - 1)}
	for _, index := range indexes {
		batch.Blocks = append(batch.Blocks, Block{Index: index, Stamp: batch.Stamp, Data: makeData(sequence)})
	}
	return batch
}

// readSequences returns the batch that wrote each block.
func readSequences(t reporter, replica *Replica) map[int64]uint64 {
	t.Helper()
	blocks, _, err := replica.ReadBlocks(0, testBlockCount)
	requireNoError(t, err)
	sequences := make(map[int64]uint64)
	for _, block := range blocks {
		if block.Corrupt || !block.Stamp.IsZero() && !bytes.Equal(block.Data, makeData(block.Stamp.Sequence)) {
			t.Fatalf("block %d with stamp %s is corrupt", block.Index, block.Stamp)
		}
		if !block.Stamp.IsZero() {
			sequences[block.Index] = block.Stamp.Sequence
		}
	}
	return sequences
}

func TestCrashAtAnyFileOperationKeepsAcknowledgedBatches(t *testing.T) {
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		memory := vfs.NewCrashableMem()
		var history []Batch
		for range 3 {
			crashCountdown := int64(rapid.IntRange(1, 150).Draw(t, "crash_operation"))
			cloneConfig := vfs.CrashCloneCfg{
				UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "unsynced_percent"),
				RNG:                 rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			}
			var operationCount, acknowledgedCount atomic.Int64
			var crashed *vfs.MemFS
			var durableCount int64
			crash := sync.OnceFunc(func() { durableCount, crashed = acknowledgedCount.Load(), memory.CrashClone(cloneConfig) })
			acknowledgedCount.Store(int64(len(history)))
			engine := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount.Add(1) == crashCountdown {
					crash()
				}
				return nil
			})))
			replica, err := engine.CreateReplica(ctx, 1, testSizeBytes, State{})
			requireNoError(t, err)
			for operationCount.Load() < crashCountdown {
				indexes := rapid.SliceOfNDistinct(rapid.SampledFrom([]int64{0, 1, 2, 5, 127, 128, 135}), 1, 4, rapid.ID).Draw(t, "indexes")
				history = append(history, makeBatch(uint64(len(history)+1), slices.Sorted(slices.Values(indexes))...))
				requireNoError(t, replica.WriteBatch(ctx, testVersion, history[len(history)-1], true))
				acknowledgedCount.Add(1)
				if len(history)%4 == 0 {
					other, err := engine.CreateReplica(ctx, 2, testSizeBytes, State{})
					requireNoError(t, err)
					requireNoError(t, other.Delete(ctx, func(Status) error { return nil }))
				}
			}
			engine.Close()
			crash()

			memory = crashed
			engine = openEngine(t, memory.CrashClone(vfs.CrashCloneCfg{}))
			replica, err = engine.CreateReplica(ctx, 1, testSizeBytes, State{})
			requireNoError(t, err)
			status, _ := replica.GetStatus()
			if int64(status.Progress.Sequence) < durableCount {
				t.Fatalf("progress is %s after %d acknowledged batches", status.Progress, durableCount)
			}
			history = history[:status.Progress.Sequence]
			expected := make(map[int64]uint64)
			for _, batch := range history {
				for _, block := range batch.Blocks {
					expected[block.Index] = batch.Stamp.Sequence
				}
			}
			if actual := readSequences(t, replica); !maps.Equal(actual, expected) {
				t.Fatalf("blocks are %v, expected %v", actual, expected)
			}
			engine.Close()
		}
	})
}

func TestWriteRejectsStaleVersionsAndGaps(t *testing.T) {
	ctx, replica := t.Context(), createTestReplica(t, State{})
	sealed := diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 5}
	_, err := replica.Seal(ctx, sealed)
	requireNoError(t, err)
	requireError(t, replica.WriteBatch(ctx, diskrecord.Version{Epoch: 1, AttachCount: 1, SetVersion: 9}, makeBatch(1, 0), true), diskrecord.ErrStaleEpoch)
	requireError(t, replica.WriteBatch(ctx, diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 4}, makeBatch(1, 0), true), ErrStaleSetVersion)
	requireError(t, replica.BeginRebuild(ctx, diskrecord.Version{Epoch: 2, AttachCount: 1, SetVersion: 4}), ErrStaleSetVersion)
	requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(2, 0), true), ErrDiverged)
	requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(1, testBlockCount), true), ErrInvalidArgument)
	requireError(t, replica.WriteBatch(ctx, sealed, makeBatch(1, 3, 3), true), ErrInvalidArgument)
	if actual := readSequences(t, replica); len(actual) != 0 {
		t.Fatalf("rejected writes left blocks %v", actual)
	}
}

func TestCopiedBlocksNeverOverwriteLiveWrites(t *testing.T) {
	ctx, replica := t.Context(), createTestReplica(t, State{Rebuilding: true})
	requireNoError(t, replica.WriteBatch(ctx, testVersion, makeBatch(10, 1), false))
	status, _ := replica.GetStatus()
	// Block 2 belongs to a batch that this replica has not received, and that may be discarded.
	copied := append(makeBatch(4, 0, 1).Blocks, makeBatch(11, 2).Blocks...)
	requireNoError(t, replica.InstallBlocks(ctx, status.Generation, copied))
	if actual, expected := readSequences(t, replica), map[int64]uint64{0: 4, 1: 10}; !maps.Equal(actual, expected) {
		t.Fatalf("blocks are %v, expected %v", actual, expected)
	}
	requireError(t, replica.FinishRebuild(ctx, status.Generation, makeStamp(11)), ErrDiverged)
	requireNoError(t, replica.WriteBatch(ctx, testVersion, makeBatch(12, 1), false))
	requireError(t, replica.FinishRebuild(ctx, status.Generation, makeStamp(12)), ErrChanged)
}

func TestReadDetectsCorruptionAndRepairRestoresBlock(t *testing.T) {
	for _, offset := range []int64{getDataOffset(3) + 100, getEntryOffset(3), getEntryOffset(3) + 16} {
		ctx, replica := t.Context(), createTestReplica(t, State{})
		batch := makeBatch(1, 3)
		requireNoError(t, replica.WriteBatch(ctx, testVersion, batch, true))
		_, err := replica.blocks.file.WriteAt([]byte{0xa5, 0x5a}, offset)
		requireNoError(t, err)
		if blocks, _, err := replica.ReadBlocks(3, 1); err != nil || !blocks[0].Corrupt || blocks[0].Data != nil {
			t.Fatalf("corruption at offset %d is not reported: %v", offset, err)
		}
		requireError(t, replica.RepairBlock(ctx, makeBatch(2, 3).Blocks[0], makeStamp(2)), ErrDiverged)
		requireNoError(t, replica.RepairBlock(ctx, batch.Blocks[0], makeStamp(2)))
		if actual := readSequences(t, replica); actual[3] != 1 {
			t.Fatalf("blocks are %v after the repair", actual)
		}
	}
}

func TestConcurrentCreationsNeverExceedCapacity(t *testing.T) {
	engine := openEngine(t, vfs.NewMem())
	defer engine.Close()
	var successCount atomic.Int64
	var calls sync.WaitGroup
	for index := range 32 {
		calls.Go(func() {
			var err error
			if index%2 == 0 {
				_, err = engine.CreateReplica(t.Context(), ids.VMID(index+1), testSizeBytes, State{})
			} else {
				_, err = engine.ReserveSpace(testSizeBytes)
			}
			if err == nil {
				successCount.Add(1)
			} else if !errors.Is(err, ErrNoCapacity) {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if successCount.Load() != 4 || engine.GetUsedBytes() != 4*testSizeBytes {
		t.Fatalf("%d requests succeeded and use %d bytes, expected 4", successCount.Load(), engine.GetUsedBytes())
	}
}

func TestEngineRecoversAfterFullDisk(t *testing.T) {
	for _, prefix := range []string{"journal", replicaNamePrefix, manifestName} {
		synctest.Test(t, func(t *testing.T) {
			var isFull atomic.Bool
			engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, prefix) {
					return syscall.ENOSPC
				}
				return nil
			})))
			defer engine.Close()
			replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, State{})
			requireNoError(t, err)
			sequence := uint64(0)
			for err == nil && sequence < 100 {
				sequence++
				isFull.Store(sequence > 3)
				err = replica.WriteBatch(t.Context(), testVersion, makeBatch(sequence, int64(sequence)), true)
			}
			requireError(t, err, ErrStorageFailed)
			time.Sleep(2 * recoveryInterval)
			isFull.Store(false)
			time.Sleep(2 * recoveryInterval)
			replica, err = engine.GetReplica(1)
			requireNoError(t, err)
			status, _ := replica.GetStatus()
			if actual := readSequences(t, replica); uint64(len(actual)) < sequence-1 || status.Verified {
				t.Fatalf("%s: blocks are %v with status %+v after %d acknowledged batches", prefix, actual, status, sequence-1)
			}
		})
	}
}

func TestLargeDiskIsSparseAndPrivate(t *testing.T) {
	const sizeBytes = 100 << 30
	config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "disks"), CapacityBytes: sizeBytes}
	engine, err := Open(config)
	requireNoError(t, err)
	// A loaded machine may exceed stallTimeout. The changes are idempotent.
	for err = errStalled; errors.Is(err, errStalled); {
		var replica *Replica
		if replica, err = engine.CreateReplica(t.Context(), 1, sizeBytes, State{}); err == nil {
			err = replica.WriteBatch(t.Context(), testVersion, makeBatch(1, 0, sizeBytes/BlockSize-1), true)
		}
	}
	requireNoError(t, err)
	engine.Close()

	engine, err = Open(config)
	requireNoError(t, err)
	defer engine.Close()
	replica := engine.ListReplicas()[0]
	if digests, err := replica.ListDigests(0, 10); err != nil || len(digests) != 2 || digests[1].Extent != replica.GetExtentCount()-1 {
		t.Fatalf("digests are %v, expected the first and last extent: %v", digests, err)
	}
	entries, err := os.ReadDir(config.Directory)
	requireNoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		if allocated := info.Sys().(*syscall.Stat_t).Blocks * 512; allocated > 8<<20 || info.Mode() != fs.FileMode(0o600) {
			t.Errorf("%s has %d allocated bytes and mode %v", entry.Name(), allocated, info.Mode())
		}
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add(encodeManifest(manifest{Salt: 1, Replicas: []manifestReplica{{FileID: 2, Tail: []int64{3}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := decodeManifest(data); err == nil {
			_, err = decodeManifest(encodeManifest(content))
			requireNoError(t, err)
		}
	})
}

func FuzzSplitFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("current"), 7), []byte("earlier segment"), 5))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		for _, payload := range splitFrames(data, 7) {
			encoded = appendFrame(encoded, payload, 7)
		}
		if !bytes.HasPrefix(data, encoded) {
			t.Fatalf("frames %x are not a prefix of %x", encoded, data)
		}
	})
}

func TestOpenDiscardsTruncatedReplicaAndRejectsCorruptManifest(t *testing.T) {
	memory := vfs.NewMem()
	engine := openEngine(t, memory)
	replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, State{})
	requireNoError(t, err)
	requireNoError(t, replica.WriteBatch(t.Context(), testVersion, makeBatch(1, 5), true))
	engine.Close()
	openEngine(t, memory).Close()

	requireNoError(t, engine.directory.replaceFile(getReplicaName(replica.fileID), nil))
	engine = openEngine(t, memory)
	_, err = engine.GetReplica(1)
	requireError(t, err, ErrNotFound)
	engine.Close()

	requireNoError(t, engine.directory.replaceFile(manifestName, append(encodeManifest(manifest{}), 0)))
	if _, err := Open(engine.config); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Fatalf("error is %v, expected a checksum mismatch", err)
	}
}

func TestMissingManifestKeepsReplicaFiles(t *testing.T) {
	engine := openEngine(t, vfs.NewMem())
	replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, State{})
	requireNoError(t, err)
	engine.Close()
	requireNoError(t, engine.directory.removeFile(manifestName))
	_, err = Open(engine.config)
	requireError(t, err, fs.ErrNotExist)
	_, err = engine.directory.readFile(getReplicaName(replica.fileID))
	requireNoError(t, err)
}

func TestReplayStopsAtDamagedFrameOfEarlierSegment(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var isCheckpointBlocked atomic.Bool
	// The checkpoint syncs no replica file, so the blocks exist only in the two segments.
	released := make(chan struct{})
	engine := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCheckpointBlocked.Load() && operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, replicaNamePrefix) {
			<-released
		}
		return nil
	})))
	defer engine.Close()
	defer close(released)
	isCheckpointBlocked.Store(true)
	replica, err := engine.CreateReplica(t.Context(), 1, testSizeBytes, State{})
	requireNoError(t, err)
	for sequence := range uint64(engine.config.SegmentBytes/BlockSize + 1) {
		requireNoError(t, replica.WriteBatch(t.Context(), testVersion, makeBatch(sequence+1, int64(sequence+1)), true))
	}
	crashed := directory{memory.CrashClone(vfs.CrashCloneCfg{}), engine.directory.path}
	content, err := crashed.readFile(getJournalName(0))
	requireNoError(t, err)
	content[engine.config.SegmentBytes/2] ^= 1
	requireNoError(t, crashed.replaceFile(getJournalName(0), content))

	recovered := openEngine(t, crashed.fs)
	defer recovered.Close()
	replica, err = recovered.GetReplica(1)
	requireNoError(t, err)
	status, _ := replica.GetStatus()
	if sequences := readSequences(t, replica); uint64(len(sequences)) != status.Progress.Sequence || len(sequences) == 0 {
		t.Fatalf("replica claims progress %s, but has the blocks %v", status.Progress, sequences)
	}
}
