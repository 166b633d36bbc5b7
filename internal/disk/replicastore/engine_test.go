package replicastore

import (
	"bytes"
	"errors"
	"io/fs"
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

	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

func TestConcurrentCreationsNeverExceedCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := openEngine(t, vfs.NewMem())
		defer engine.Close()
		var successCount atomic.Int64
		var calls sync.WaitGroup
		for index := range 32 {
			calls.Go(func() {
				var err error
				if index%2 == 0 {
					_, err = engine.CreateCopy(t.Context(), ids.VMID(index+1), testSizeBytes)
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
		if successCount.Load() != 16 || engine.GetUsedBytes() != 16*testSizeBytes {
			t.Fatalf("%d requests succeeded and use %d bytes, expected 16", successCount.Load(), engine.GetUsedBytes())
		}
	})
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
			replica := createReplica(t, engine, 1)
			sequence, incarnation := uint64(0), replica.copy.Load().GetIncarnation()
			var err error
			for err == nil && sequence < 100 {
				sequence++
				isFull.Store(sequence > 3)
				err = writeBatch(t.Context(), replica, makeBatch(sequence, int64(sequence)))
			}
			requireError(t, err, ErrStorageFailed)
			time.Sleep(2 * recoveryInterval)
			isFull.Store(false)
			time.Sleep(2 * recoveryInterval)
			replica, err = engine.GetReplica(1)
			requireNoError(t, err)
			status := getCopyStatus(t, replica.copy.Load())
			if actual := readSequences(t, replica); uint64(len(actual)) < sequence-1 || status.Incarnation != incarnation {
				t.Fatalf("%s: blocks are %v with status %+v after %d acknowledged batches", prefix, actual, status, sequence-1)
			}
		})
	}
}

func TestReplayThatLosesAnEntryEndsTheIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t)
		older := readFiles(t, replica.engine.directory)[getJournalName(0)]
		writeBatches(t, replica, makeBatch(1, 3))
		requireNoError(t, replica.journal.files[0].writeRange(older, 0))
		replica.journal.stop(syscall.EIO)
		time.Sleep(2 * recoveryInterval)
		if status := getCopyStatus(t, replica.engine.ListCopies()[0]); status.Incarnation == replica.copy.Load().GetIncarnation() || !status.GetHead().IsZero() {
			t.Fatalf("status is %+v, expected a new incarnation without an entry", status)
		}
	})
}

// sumAllocatedBytes also requires that the files are private.
func sumAllocatedBytes(t *testing.T, path string) (byteCount int64) {
	entries, err := os.ReadDir(path)
	requireNoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		if byteCount += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes; info.Mode() != fs.FileMode(0o600) {
			t.Errorf("%s has mode %v", entry.Name(), info.Mode())
		}
	}
	return byteCount
}

// runOnRealFiles uses a bubble, in which no timeout expires during a slow sync.
func runOnRealFiles(t *testing.T, sizeBytes int64, test func(t *testing.T, replica *Replica, path string)) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "disks"), CapacityBytes: sizeBytes}
		engine, err := Open(config)
		requireNoError(t, err)
		defer engine.Close()
		c, err := engine.CreateCopy(t.Context(), 1, sizeBytes)
		requireNoError(t, err)
		test(t, c.replica, config.Directory)
	})
}

func TestLargeDiskIsSparseAndPrivate(t *testing.T) {
	const sizeBytes = 100 << 30
	runOnRealFiles(t, sizeBytes, func(t *testing.T, replica *Replica, path string) {
		writeBatches(t, replica, makeBatch(1, 0, sizeBytes/BlockSize-1))
		var extents []int64
		for extent := range reopenReplica(t, replica).table.iterateRows(0, replica.GetExtentCount()) {
			extents = append(extents, extent)
		}
		if !slices.Equal(extents, []int64{0, replica.GetExtentCount() - 1}) {
			t.Fatalf("extents are %v, expected the first and the last", extents)
		}
		if byteCount := sumAllocatedBytes(t, path); byteCount > 8<<20 {
			t.Errorf("two blocks take %d bytes", byteCount)
		}
	})
}

func TestWholeExtentsBypassJournalAndSpaceIsReturned(t *testing.T) {
	const extentCount, spareSlotCount = 16, 5 // A pending entry holds one slot.
	runOnRealFiles(t, extentCount*ExtentBytes, func(t *testing.T, replica *Replica, path string) {
		sequence := uint64(1)
		for ; sequence <= 3*extentCount; sequence++ {
			first := int64(sequence % extentCount * ExtentBlockCount)
			writeBatches(t, replica, makeBatch(sequence, listIndexes(first, first+ExtentBlockCount)...))
			synctest.Wait()
		}
		if byteCount, limit := sumAllocatedBytes(t, path), int64(extentCount+spareSlotCount)*slotBytes; byteCount > limit {
			t.Errorf("a disk that was written three times takes %d bytes, expected at most %d", byteCount, limit)
		}
		writeBatches(t, replica, makeDiscard(sequence, 0, extentCount*ExtentBlockCount))
		replica.engine.journal.requestCommit()
		synctest.Wait()
		if byteCount := sumAllocatedBytes(t, path); byteCount > spareSlotCount*slotBytes || len(readSequences(t, replica)) > 0 {
			t.Errorf("a discarded disk takes %d bytes, or has data", byteCount)
		}
	})
}

func TestDeletedReplicaLeavesNoReadableBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createTestReplica(t)
		writeBatches(t, replica, makeBatch(1, 200), makeBatch(2, listIndexes(0, ExtentBlockCount)...))
		d := replica.engine.directory
		key := readFiles(t, d)[getIndexName(replica.identity.FileID, 1)][:journalKeySize]
		requireError(t, replica.Delete(t.Context(), func(Status) (removal.Permit, error) { return removal.Permit{}, nil }), removal.ErrNoEvidence)
		requireNoError(t, deleteReplica(t, replica))
		for name, content := range readFiles(t, d) {
			if bytes.Contains(content, []byte("guest/io")) || bytes.Contains(content, key) {
				t.Errorf("%s contains data or the journal key of the deleted replica", name)
			}
		}
	})
}

// A failed writeback can leave blocks that read correctly until they leave the page cache.
func TestFailedSyncCausesReplayAndLaterLossIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mustFailSync atomic.Bool
		engine := openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, replicaNamePrefix) && mustFailSync.Swap(false) {
				return syscall.EIO
			}
			return nil
		})))
		replica := createReplica(t, engine, 1)
		loseWrites := func() { requireNoError(t, replica.files.data[0].writeRange(make([]byte, slotBytes), 0)) }
		writeBatches(t, replica, makeBatch(1, 3))
		loseWrites()
		mustFailSync.Store(true)
		requireError(t, writeBatch(t.Context(), replica, makeBatch(2, listIndexes(128, 256)...)), ErrStorageFailed)
		time.Sleep(2 * recoveryInterval)
		replica = engine.ListReplicas()[0]
		if sequences := readSequences(t, replica); sequences[3] != 1 {
			t.Fatalf("blocks are %v after the replay, expected block 3", sequences)
		}
		loseWrites()
		if block := readAllBlocks(t, replica)[3]; !block.Corrupt {
			t.Fatalf("a lost block reads as %d bytes without an error", len(block.Data))
		}
	})
}
