package replicastore

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// openFaultyCopy returns a copy whose file operations call injectFault once isFaulty is set.
func openFaultyCopy(t *testing.T, injectFault errorfs.InjectorFunc) (c *Copy, isFaulty *atomic.Bool) {
	isFaulty = new(atomic.Bool)
	return openCopy(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isFaulty.Load() {
			return nil
		}
		return injectFault(operation)
	})), copySizeBytes), isFaulty
}

func TestRepeatedAppendWaitsForTheSlowDeliveryInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		entry             LogEntry
		syncTime          time.Duration
		expectedSyncCount int64
		expectsFailure    bool
	}{
		"block":              {makeEntry(1, 0), stallTimeout + 200*time.Millisecond, 1, false},
		"extent":             {makeEntry(1, listIndexes(0, ExtentBlockCount)...), 3 * stallTimeout, 2, false},
		"after failure time": {makeEntry(1, 0), 2 * failureTimeout, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var syncCount atomic.Int64
				c, isSlow := openFaultyCopy(t, func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSyncData {
						syncCount.Add(1)
						time.Sleep(test.syncTime)
					}
					return nil
				})
				isSlow.Store(true)
				defer isSlow.Store(false)
				startTime, hasFailed := time.Now(), false
				for ; time.Since(startTime) < 5*test.syncTime; time.Sleep(100 * time.Millisecond) {
					err := c.Append(t.Context(), testWriter, diskrecord.Stamp{}, test.entry)
					if err == nil {
						break
					}
					hasFailed = hasFailed || !errors.Is(err, ErrStorageSlow)
				}
				if limit := time.Duration(test.expectedSyncCount)*test.syncTime + time.Second; time.Since(startTime) > limit {
					t.Errorf("the entry was not acknowledged within %v", limit)
				}
				if syncCount.Load() != test.expectedSyncCount || hasFailed != test.expectsFailure {
					t.Errorf("there were %d syncs and a failure: %t, expected %d and %t", syncCount.Load(), hasFailed, test.expectedSyncCount, test.expectsFailure)
				}
			})
		})
	}
}

func TestRepetitionOfAPendingEntryObeysTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, entry := createTestCopy(t), makeEntry(1, 0)
		appendEntries(t, c, entry)
		_, err := c.Seal(t.Context(), diskrecord.Writer{Epoch: 2})
		requireNoError(t, err)
		requireError(t, c.Append(t.Context(), testWriter, diskrecord.Stamp{}, entry), diskrecord.ErrStaleEpoch)
	})
}

func TestCopyIsDescribedWhileAWriteInPlaceHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thawed := make(chan struct{})
		c, isFrozen := openFaultyCopy(t, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, replicaNamePrefix) {
				<-thawed
			}
			return nil
		})
		defer close(thawed)
		commitEntries(t, c, makeEntry(1, 0))
		appendEntries(t, c, makeEntry(2, 0))
		isFrozen.Store(true)
		requireError(t, c.Commit(t.Context(), makeStamp(2)), ErrStorageSlow)
		if c.replica.mu.TryRLock() {
			t.Fatal("the hung write does not hold the replica's mutex")
		}
		if status := getCopyStatus(t, c); status.Coverage.Applied != makeStamp(1) || len(status.Pending) != 1 {
			t.Errorf("the status is %+v, expected that before the hung write", status)
		}
		if byteCount := c.EstimateBytesAfter(diskrecord.Stamp{}); byteCount != BlockSize {
			t.Errorf("the estimate is %d bytes, expected %d", byteCount, BlockSize)
		}
	})
}

func TestCopyThatCannotWriteOffersTheLastEntryOfAnEarlierWriter(t *testing.T) {
	for name, isFull := range map[string]bool{"full": true, "stalled": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, isFaulty := openFaultyCopy(t, func(operation errorfs.Op) error {
					if isFull && operation.Kind == errorfs.OpFileWriteAt {
						return syscall.ENOSPC
					} else if !isFull && operation.Kind == errorfs.OpFileSyncData {
						time.Sleep(time.Minute)
					}
					return nil
				})
				commitEntries(t, source, makeEntry(1, 0))
				appendEntries(t, source, makeEntry(2, 1), makeEntry(3, 2))
				isFaulty.Store(true)
				defer isFaulty.Store(false)

				// The takeover has discarded entry 3, and the next writer has committed an entry on other hosts.
				next := diskrecord.Writer{Epoch: 2}
				record := diskrecord.Record{SizeBytes: copySizeBytes, Ends: []diskrecord.Stamp{makeStamp(2)}, Log: diskrecord.Log{Writer: next, Start: next.GetStampAfter(makeStamp(2))}}
				for range 2 { // A failed write replaces the copy by a read-only one.
					source, _ = source.replica.engine.GetCopy(1)
					if source.ApplyRecord(context.Background(), record) == nil {
						t.Fatal("the copy has stored the record")
					}
					synctest.Wait()
				}
				target := createTestCopy(t)
				commitEntries(t, target, LogEntry{Stamp: record.Log.Start, Previous: makeStamp(2), Blocks: []Block{makeBlock(5, record.Log.Start)}})
				fillCopy(t, target, source)
				if holes := getCopyStatus(t, target).Coverage.Holes; len(holes) > 0 {
					t.Errorf("the holes after the fill are %v, expected %v", holes, coverage.Set(nil))
				}
				requireBlocksAt(t, target, 2, map[int64]string{0: "1", 1: "2", 2: "zero at 0"})
			})
		})
	}
}
