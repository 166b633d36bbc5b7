package replicastore

import (
	"bytes"
	"slices"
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

// makeClosedRecord returns the record after a takeover that has ended the log of testWriter at the given sequence.
func makeClosedRecord(end uint64) diskrecord.Record {
	return diskrecord.Record{
		SizeBytes: copySizeBytes, Ends: []diskrecord.Stamp{makeStamp(end)},
		Log: diskrecord.Log{Writer: diskrecord.Writer{Epoch: 2}, Start: makeStamp(end), Members: []diskrecord.Member{{Host: 1}}},
	}
}

func TestDroppedEntriesChangeNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		commitEntries(t, c, makeEntry(1, listIndexes(0, 2*ExtentBlockCount)...))
		appendEntries(t, c, makeEntry(2, 3), makeEntry(3, listIndexes(0, ExtentBlockCount)...), makeDiscardEntry(4, 0, copyBlockCount))
		requireBlocksAt(t, c, 1, map[int64]string{3: "1", 200: "1"})
		requireBlocksAt(t, c, 2, map[int64]string{3: "2", 4: "1"})
		requireBlocksAt(t, c, 3, map[int64]string{3: "3", 200: "1"})
		requireBlocksAt(t, c, 4, map[int64]string{3: "zero at 4", copyBlockCount - 1: "zero at 4"})
		requireBlocksAt(t, c, 5, map[int64]string{3: "unavailable"})

		requireNoError(t, c.ApplyRecord(t.Context(), makeClosedRecord(2)))
		c = reopenCopy(t, c)
		requireBlocksAt(t, c, 2, map[int64]string{3: "2", 4: "1", 200: "1", copyBlockCount - 1: "zero at 0"})
		if status := getCopyStatus(t, c); len(status.Pending) > 0 || status.Coverage.Applied != makeStamp(2) || len(status.Coverage.Holes) > 0 {
			t.Errorf("status is %+v, expected entry 2 applied and nothing pending", status)
		}
	})
}

func TestUndecidedEntriesOutlastALaterWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, later := createTestCopy(t), diskrecord.Writer{Epoch: 2}
		appendEntries(t, c, makeEntry(1, 1), makeEntry(2, 2))
		open := diskrecord.Record{Log: diskrecord.Log{Writer: testWriter, Members: []diskrecord.Member{{Host: 1}}}}
		requireNoError(t, c.ApplyRecord(t.Context(), open))
		requireNoError(t, c.Commit(t.Context(), diskrecord.Stamp{Epoch: 2, Sequence: 5}))
		if status := getCopyStatus(t, c); len(status.Pending) != 2 || status.StoredBytes != 0 {
			t.Fatalf("status is %+v, expected that a commit point of another writer applies and drops nothing", status)
		}
		// The first entry of the later writer names the end of the earlier log.
		requireNoError(t, c.Append(t.Context(), later, diskrecord.Stamp{}, LogEntry{Stamp: later.GetStampAfter(makeStamp(1)), Previous: makeStamp(1)}))
		if status := getCopyStatus(t, c); !status.Coverage.HasAllThrough(makeStamp(1)) || status.StoredBytes != BlockSize {
			t.Errorf("status is %+v, expected only entry 1 of the earlier writer applied", status)
		}
	})
}

func TestSealRejectsEarlierWritersUntilTheIncarnationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		appendEntries(t, c, makeEntry(1, 1))
		sealed, err := c.Seal(t.Context(), diskrecord.Writer{Epoch: 2})
		requireNoError(t, err)
		if !slices.Equal(sealed.Pending, []coverage.Interval{{Through: makeStamp(1)}}) {
			t.Errorf("pending entries are %v, expected entry 1", sealed.Pending)
		}
		requireError(t, c.Append(t.Context(), testWriter, makeStamp(1), makeEntry(2, 1)), diskrecord.ErrStaleEpoch)
		requireError(t, c.Probe(testWriter, makeStamp(1)), diskrecord.ErrStaleEpoch)
		if reopened := reopenCopy(t, c); reopened.GetIncarnation() == sealed.Incarnation {
			t.Error("the incarnation has outlasted the fence")
		}
	})
}

// The entry passes the first check of the fence, and is then delayed by the sync of its slot.
func TestSealRejectsAnEntryThatIsBeingStaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHeld atomic.Bool
		released := make(chan struct{})
		c := openCopy(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isHeld.CompareAndSwap(true, false) {
				<-released
			}
			return nil
		})), copySizeBytes)
		isHeld.Store(true)
		result := make(chan error)
		go func() {
			result <- c.Append(t.Context(), testWriter, diskrecord.Stamp{}, makeEntry(1, listIndexes(0, ExtentBlockCount)...))
		}()
		synctest.Wait()
		_, err := c.Seal(t.Context(), diskrecord.Writer{Epoch: 2})
		requireNoError(t, err)
		close(released)
		requireError(t, <-result, diskrecord.ErrStaleEpoch)
		requireNoLeakedSlot(t, c)
	})
}

func TestPendingEntriesOutlastTheJournalWithoutPlaintext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		pending := makeEntry(1, append([]int64{5}, listIndexes(ExtentBlockCount, 2*ExtentBlockCount)...)...)
		pending.Discards = []BlockRange{{First: 0, Count: 1000, Stamp: pending.Stamp}}
		appendEntries(t, c, pending)
		other, err := c.replica.engine.CreateCopy(t.Context(), 2, copySizeBytes)
		requireNoError(t, err)
		for sequence := range uint64(8) { // Each entry fills a segment.
			commitEntries(t, other, makeEntry(sequence+1, listIndexes(200, 300)...))
		}
		synctest.Wait()
		for name, content := range readFiles(t, c.replica.engine.directory) {
			if bytes.Contains(content, pending.Blocks[0].Data[:64]) {
				t.Errorf("file %s has the plaintext of a pending block", name)
			}
		}
		c = reopenCopy(t, c)
		// The entry's slot must not be free.
		appendEntries(t, c, makeEntry(2, listIndexes(3*ExtentBlockCount, 4*ExtentBlockCount)...))
		stored, err := c.ReadEntry(pending.Stamp)
		requireNoError(t, err)
		if !slices.EqualFunc(stored.Blocks, pending.Blocks, isSameBlock) || !slices.Equal(stored.Discards, pending.Discards) {
			t.Errorf("entry has %d blocks and the discards %v, expected those that were appended", len(stored.Blocks), stored.Discards)
		}
	})
}

func TestDamagedPendingEntryIsNotServedAndCanBeStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, entry := createTestCopy(t), makeEntry(1, listIndexes(0, ExtentBlockCount)...)
		appendEntries(t, c, entry)
		file, offset := c.replica.files.locateSlot(c.pending[0].Rows[0].Row.Slot)
		requireNoError(t, file.writeRange([]byte("corrupt"), offset+getOffsetInSlot(7)))
		_, err := c.ReadEntry(entry.Stamp)
		requireError(t, err, ErrIncomplete)
		requireBlocksAt(t, c, 1, map[int64]string{6: "1", 7: "corrupt"})
		commitEntries(t, c, entry)
		requireBlocksAt(t, c, 1, map[int64]string{7: "1"})
	})
}

func TestFullVolumeIsSealedReadAndCopiedWithItsPendingEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		c := openCopy(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpFileWrite) {
				return syscall.ENOSPC
			}
			return nil
		})), copySizeBytes)
		commitEntries(t, c, makeEntry(1, 1, 300))
		appendEntries(t, c, makeEntry(2, 2), makeDiscardEntry(3, 256, 512))
		isFull.Store(true)
		requireError(t, c.Append(t.Context(), testWriter, makeStamp(1), makeEntry(4, 4)), ErrStorageFailed)
		synctest.Wait()
		c, err := c.replica.engine.GetCopy(1)
		requireNoError(t, err)
		if status, err := c.Seal(t.Context(), diskrecord.Writer{Epoch: 2}); err != nil || !status.IsReadOnly || len(status.Pending) != 2 {
			t.Fatalf("Seal returned %+v, %v; expected a read-only copy with two pending entries", status, err)
		}
		target := createTestCopy(t)
		requireNoError(t, target.Commit(t.Context(), makeStamp(3)))
		fillCopy(t, target, c)
		for _, reader := range []*Copy{c, target} {
			requireBlocksAt(t, reader, 3, map[int64]string{1: "1", 2: "2", 300: "zero at 3", 4: "zero at 0"})
		}
	})
}

func TestLostJournalRecordLeavesAnOlderCopyThatCannotDenyEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		for sequence := range uint64(4) {
			commitEntries(t, c, makeEntry(sequence+1, int64(sequence)))
		}
		engine := c.replica.engine
		engine.Close()
		content, err := engine.directory.readFile(getJournalName(0))
		requireNoError(t, err)
		content[3*BlockSize]++ // It is in the data of entry 3.
		requireNoError(t, engine.directory.replaceFile(getJournalName(0), content))
		c = reopenCopy(t, reopenCopy(t, c))
		c.ExposeRollback()
		if status := getCopyStatus(t, c); !status.MayLackEntries || status.IsRolledBack || status.Coverage.Applied != makeStamp(2) {
			t.Fatalf("status is %+v, expected MayLackEntries without a rollback at entry 2", status)
		}
		requireBlocksAt(t, c, 4, map[int64]string{0: "unavailable", 3: "unavailable"})
		joined := diskrecord.Record{Log: diskrecord.Log{Writer: testWriter, Members: []diskrecord.Member{{Host: 1, Incarnation: c.GetIncarnation()}}}}
		requireNoError(t, c.ApplyRecord(t.Context(), joined))
		if getCopyStatus(t, c).MayLackEntries {
			t.Error("MayLackEntries is still set after the copy has joined the log")
		}
	})
}

func TestRollbackIsReportedUntilTheCopyJoinsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joinLog := func(c *Copy, setVersion uint64) {
			members := []diskrecord.Member{{Host: 1, Incarnation: c.GetIncarnation()}}
			requireNoError(t, c.ApplyRecord(t.Context(), diskrecord.Record{SetVersion: setVersion, Log: diskrecord.Log{Writer: testWriter, Members: members}}))
		}
		for _, wasMember := range []bool{false, true} {
			c := createTestCopy(t)
			if wasMember {
				joinLog(c, 1)
			}
			c.ExposeRollback()
			commitEntries(t, c, makeEntry(1, 1))
			c = reopenCopy(t, reopenCopy(t, c)) // The second start reads the manifest.
			if status := getCopyStatus(t, c); !status.MayLackEntries || !status.IsRolledBack || (status.LastMember != 0) != wasMember {
				t.Errorf("status is %+v, expected a rollback with a last membership: %t", status, wasMember)
			}
			if joinLog(c, 2); getCopyStatus(t, c).IsRolledBack {
				t.Error("IsRolledBack is still set after the copy has joined the log")
			}
		}
	})
}

func TestSalvageKeepsEntryWhoseRecordIsOverwritten(t *testing.T) {
	for name, overwriteRecord := range map[string]func(*testing.T, *Copy) *Copy{
		"restart": func(t *testing.T, c *Copy) *Copy { return reopenCopy(t, c) },
		"two table commits": func(_ *testing.T, c *Copy) *Copy {
			for range 2 {
				c.replica.engine.RequestTableCommit()
				synctest.Wait()
			}
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := createTestCopy(t)
				appendEntries(t, c, makeEntry(1, 1))
				c = overwriteRecord(t, c)
				appendEntries(t, c, makeEntry(2, 2))
				previous := c.replica.engine
				previous.Close()
				d := previous.directory
				requireNoError(t, d.fs.Rename(d.getPath(manifestName), d.getPath(lostManifestName)))
				engine, err := Open(previous.config)
				requireNoError(t, err)
				defer engine.Close()
				_, err = engine.SalvageReplica(t.Context(), 1, copySizeBytes, false)
				requireNoError(t, err)
				c, err = engine.GetCopy(1)
				requireNoError(t, err)
				requireBlocksAt(t, c, 2, map[int64]string{1: "1", 2: "2"})
			})
		})
	}
}

func TestInvalidEntriesAreRejected(t *testing.T) {
	for name, modify := range map[string]func(*LogEntry){
		"stamp before its predecessor": func(e *LogEntry) { e.Previous = makeStamp(9) },
		"stamp of a later writer":      func(e *LogEntry) { e.Stamp.Epoch, e.Blocks = 2, nil },
		"block beyond the disk":        func(e *LogEntry) { e.Blocks[1].Index = copyBlockCount },
		"unordered blocks":             func(e *LogEntry) { e.Blocks[1].Index = 0 },
		"block of another stamp":       func(e *LogEntry) { e.Blocks[0].Stamp = makeStamp(1) },
		"block without data":           func(e *LogEntry) { e.Blocks[0].Data = nil },
		"discard beyond the disk":      func(e *LogEntry) { e.Discards = []BlockRange{{First: 1, Count: copyBlockCount, Stamp: e.Stamp}} },
		"discard of another stamp":     func(e *LogEntry) { e.Discards = []BlockRange{{Count: 1}} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				entry := makeEntry(2, 1, 2)
				modify(&entry)
				requireError(t, createTestCopy(t).Append(t.Context(), testWriter, diskrecord.Stamp{}, entry), ErrInvalidArgument)
			})
		})
	}
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		for sequence := range uint64(maxPendingEntryCount) {
			appendEntries(t, c, makeEntry(sequence+1))
		}
		requireError(t, c.Append(t.Context(), testWriter, diskrecord.Stamp{}, makeEntry(maxPendingEntryCount+1)), ErrNoCapacity)
	})
}

func TestAllocatedExtentsIncludePendingEntriesAndHoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		commitEntries(t, c, makeEntry(1, 0, 3*ExtentBlockCount, 130*ExtentBlockCount), makeDiscardEntry(2, 3*ExtentBlockCount, 1))
		appendEntries(t, c, makeEntry(3, 7*ExtentBlockCount))
		for _, test := range []struct {
			commitPoint             uint64
			first, end, expectedEnd int64
			maxCount                int
			expected                []int64
		}{
			{2, 0, 138, 138, 9, []int64{0, 130}},
			{3, 0, 138, 138, 9, []int64{0, 7, 130}},
			{3, 0, 138, 130, 2, []int64{0, 7}},
			{4, 4, 7, 7, 9, []int64{4, 5, 6}},
		} {
			extents, end, err := c.ListAllocatedExtents(makeStamp(test.commitPoint), test.first, test.end, test.maxCount)
			if err != nil || end != test.expectedEnd || !slices.Equal(extents, test.expected) {
				t.Errorf("%+v: extents are %v up to %d (%v)", test, extents, end, err)
			}
		}
	})
}

// Until the next manifest, a replay stores the entry again and drops it again.
func TestSlotOfADroppedEntryIsReusedOnlyAfterATableCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, later := createTestCopy(t), diskrecord.Writer{Epoch: 2}
		commitEntries(t, c, makeEntry(1))
		appendEntries(t, c, makeEntry(2, listIndexes(0, ExtentBlockCount)...))
		requireNoError(t, c.ApplyRecord(t.Context(), makeClosedRecord(1)))
		stamps := []diskrecord.Stamp{makeStamp(1)}
		writeExtent := func(extent int64) {
			entry := LogEntry{Stamp: later.GetStampAfter(stamps[len(stamps)-1]), Previous: stamps[len(stamps)-1]}
			for _, index := range listIndexes(extent*ExtentBlockCount, (extent+1)*ExtentBlockCount) {
				entry.Blocks = append(entry.Blocks, makeBlock(index, entry.Stamp))
			}
			commitEntries(t, c, entry)
			stamps = append(stamps, entry.Stamp)
		}
		writeExtent(1)
		c = reopenCopy(t, c)
		writeExtent(2)
		if lost, err := c.VerifyExtent(1); err != nil || len(lost) > 0 {
			t.Errorf("the blocks %v of the first extent are lost (%v)", lost, err)
		}
	})
}

func TestCommitPointOfAProbeSharesALaterSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		c := openCopy(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		})), copySizeBytes)
		for index, endDeferral := range []func(){
			func() { appendEntries(t, c, makeEntry(2, 2)) },
			func() { time.Sleep(maxDeferral) },
			func() {
				_, err := c.Seal(t.Context(), testWriter)
				requireNoError(t, err)
			},
		} {
			sequence := uint64(index + 1)
			appendEntries(t, c, makeEntry(sequence, int64(sequence)))
			countBefore, startTime := syncCount.Load(), time.Now()
			requireNoError(t, c.Probe(testWriter, makeStamp(sequence)))
			if synctest.Wait(); syncCount.Load() != countBefore {
				t.Errorf("probe %d has started a sync", sequence)
			}
			endDeferral()
			synctest.Wait()
			if applied := getCopyStatus(t, c).Coverage.Applied; applied != makeStamp(sequence) || syncCount.Load() != countBefore+1 || index != 1 && time.Since(startTime) > 0 {
				t.Errorf("stamp %s is applied after %d syncs and %v, expected entry %d after one", applied, syncCount.Load()-countBefore, time.Since(startTime), sequence)
			}
		}
	})
}
