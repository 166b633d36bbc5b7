package replicastore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/disk/coverage"
	"evac/internal/format/wire"
)

func requireHoles(t *testing.T, c *Copy, expected coverage.Set) {
	t.Helper()
	if holes := getCopyStatus(t, c).Coverage.Holes; len(holes.Subtract(expected))+len(expected.Subtract(holes)) > 0 {
		t.Fatalf("holes are %v, expected %v", holes, expected)
	}
}

func makeHole(first, end int64, after, through uint64) coverage.Set {
	return coverage.NewSet(first, end, coverage.Interval{After: makeStamp(after), Through: makeStamp(through)})
}

func TestPartialCopiesMergeInEitherOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := []LogEntry{makeEntry(1, listIndexes(0, 300)...), makeDiscardEntry(2, 100, 400), makeEntry(3, 1, 101)}
		earlier, later := createTestCopy(t), createTestCopy(t)
		commitEntries(t, earlier, history[0])
		commitEntries(t, later, history[1:]...)
		for _, sources := range [][]*Copy{{earlier, later}, {later, earlier}} {
			target := createTestCopy(t)
			requireNoError(t, target.Commit(t.Context(), makeStamp(3)))
			fillCopy(t, target, sources[0])
			requireBlocksAt(t, target, 3, map[int64]string{0: "unavailable"})
			fillCopy(t, target, sources[1])
			requireHoles(t, target, nil)
			requireBlocksAt(t, target, 3, map[int64]string{0: "1", 1: "3", 100: "zero at 2", 101: "3", 299: "zero at 2", 600: "zero at 0"})
		}
	})
}

func TestFillTransfersOnlyTheMissedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := []LogEntry{makeEntry(1, listIndexes(0, 300)...), makeEntry(2, 5, 6, 200), makeEntry(3, listIndexes(6, 100)...)}
		source, target := createTestCopy(t), createTestCopy(t)
		commitEntries(t, source, history...)
		commitEntries(t, target, history[0], history[2])
		if dataBytes := fillCopy(t, target, source); dataBytes != 2*BlockSize {
			t.Errorf("the fill has transferred %d bytes, expected blocks 5 and 200", dataBytes)
		}
		requireBlocksAt(t, target, 3, map[int64]string{4: "1", 5: "2", 6: "3", 200: "2"})
	})
}

func TestBlockOverwrittenAfterAHoleIsFilledWithItsLaterValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := createTestCopy(t), createTestCopy(t)
		commitEntries(t, source, makeEntry(1, 1), makeEntry(2, 1), makeEntry(3, 1))
		commitEntries(t, target, makeEntry(1, 1))
		requireNoError(t, target.Commit(t.Context(), makeStamp(2)))
		fillCopy(t, target, source)
		requireBlocksAt(t, target, 2, map[int64]string{1: "3"})
	})
}

func TestCorruptBlockOfASourceLeavesAHoleOfOneBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := []LogEntry{makeEntry(1, listIndexes(0, ExtentBlockCount)...), makeEntry(2, 5, 6)}
		source, target := createTestCopy(t), createTestCopy(t)
		commitEntries(t, source, history...)
		corruptBlock(t, source.replica, 5)
		commitEntries(t, target, history[0])
		requireNoError(t, target.Commit(t.Context(), makeStamp(2)))
		fillCopy(t, target, source)
		requireHoles(t, target, makeHole(5, 6, 1, 2))
		requireBlocksAt(t, target, 2, map[int64]string{4: "1", 5: "unavailable", 6: "2"})
		requireBlocksAt(t, target, 1, map[int64]string{5: "1"})

		requireNoError(t, target.CloseOverwrittenHoles(t.Context()))
		requireHoles(t, target, makeHole(5, 6, 1, 2))
		commitEntries(t, target, makeEntry(3, 5))
		requireNoError(t, target.CloseOverwrittenHoles(t.Context()))
		requireHoles(t, target, nil)
	})
}

func TestLostEntryPageIsRepairedOnlyFromASourceThatReachesItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := []LogEntry{makeEntry(1, 1, 2), makeEntry(2, 2), makeEntry(3, 3)}
		target, outdated, current := createTestCopy(t), createTestCopy(t), createTestCopy(t)
		commitEntries(t, outdated, history[0])
		commitEntries(t, current, history...)
		commitEntries(t, target, history...)
		target = reopenCopy(t, target)
		file, offset := target.replica.files.locatePage(target.replica.table.getRow(0))
		requireNoError(t, file.writeRange([]byte("corrupt"), offset))
		requireBlocksAt(t, target, 3, map[int64]string{0: "corrupt", 2: "corrupt"})
		fillCopy(t, target, outdated)
		requireBlocksAt(t, target, 3, map[int64]string{0: "corrupt", 1: "corrupt", 2: "corrupt"})
		fillCopy(t, target, current)
		requireBlocksAt(t, reopenCopy(t, target), 3, map[int64]string{0: "zero at 0", 1: "1", 2: "2", 3: "3"})
		if count := target.replica.GetDamagedExtentCount(); count != 0 {
			t.Errorf("%d extents are damaged after the repair", count)
		}
	})
}

func TestFillGrowsACopyThatHasMissedAGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := createTestCopy(t), openCopy(t, vfs.NewMem(), 10*BlockSize)
		commitEntries(t, source, makeEntry(1, 1, copyBlockCount-1))
		requireNoError(t, target.Commit(t.Context(), makeStamp(1)))
		fillCopy(t, target, source)
		requireBlocksAt(t, reopenCopy(t, target), 1, map[int64]string{1: "1", copyBlockCount - 1: "1"})
	})
}

// The bubble's clock keeps the CPU time of the discard from counting as a stall of the storage.
func TestDiscardOfAHugeDiskIsOneEntryAndOneRange(t *testing.T) { synctest.Test(t, discardHugeDisk) }

func discardHugeDisk(t *testing.T) {
	const blockCount = (64 << 30) / BlockSize
	open := func() *Copy {
		config := newCopyConfig(vfs.NewMem())
		config.CapacityBytes, config.SegmentBytes = MaxSizeBytes, defaultSegmentBytes
		return openCopyWithConfig(t, config, blockCount*BlockSize)
	}
	source, target := open(), open()
	commitEntries(t, target, makeEntry(1, blockCount-1))
	commitEntries(t, source, makeEntry(1, blockCount-1), makeDiscardEntry(2, 0, blockCount))
	requireNoError(t, target.Commit(t.Context(), makeStamp(2)))
	request := target.RequestFill(getCopyStatus(t, target).Coverage.Holes, MaxOfferBytes)
	offer, err := source.ReadOffer(request)
	if err != nil || len(offer.Discards) != 1 || offer.End != coverage.EndOfDisk {
		t.Fatalf("offer has %d discards and ends at %d (%v), expected one for the whole disk", len(offer.Discards), offer.End, err)
	}
	requireNoError(t, target.MergeOffer(t.Context(), request, offer))
	requireBlocksAt(t, target, 2, map[int64]string{blockCount - 1: "zero at 2"})
}

func TestManyHolesAreWidenedOnlyInTheDescription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createTestCopy(t)
		for sequence := uint64(2); sequence <= 200; sequence += 2 {
			commitEntries(t, c, makeEntry(sequence, int64(sequence)))
		}
		c = reopenCopy(t, c)
		described, err := c.replica.readLatestDescription()
		requireNoError(t, err)
		held := getCopyStatus(t, c).Coverage
		if held.CountHoles() != 100 || described.Copy.Coverage.CountHoles() != 1 || !held.Includes(described.Copy.Coverage) {
			t.Errorf("the copy has %d holes and its description has the coverage %v", held.CountHoles(), described.Copy.Coverage)
		}
	})
}

// A peer's offer is either rejected, or leaves a copy that can be read after a replay.
func FuzzMergeOffer(f *testing.F) {
	offer := Offer{End: coverage.EndOfDisk, Covered: makeHole(0, 300, 0, 2), SizeBytes: testSizeBytes, Discards: []BlockRange{{First: 128, Count: 128, Stamp: makeStamp(1)}}}
	f.Add(EncodeMessage(offer, []Block{makeBlock(4, makeStamp(2)), {Index: 5, Stamp: makeStamp(1)}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		offer, blocks, err := DecodeMessage[Offer](message)
		if offer.Blocks = blocks; err != nil || offer.SizeBytes > copySizeBytes {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			c := openCopy(t, vfs.NewMem(), testSizeBytes)
			requireNoError(t, c.Commit(t.Context(), makeStamp(2)))
			if c.MergeOffer(t.Context(), c.RequestFill(getCopyStatus(t, c).Coverage.Holes, MaxOfferBytes), offer) == nil {
				_, err := reopenCopy(t, c).ReadBlocks(makeStamp(2), 0, testBlockCount)
				requireNoError(t, err)
			}
		})
	})
}

// A source answers every valid request with an offer that the receiver accepts.
func FuzzReadOffer(f *testing.F) {
	f.Add(wire.Encode(FillRequest{Missing: makeHole(3, 400, 1, 9), CommitPoint: makeStamp(3), MaxBytes: BlockSize}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := wire.Decode[FillRequest](encoded)
		if err != nil || request.Validate() != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			source := createTestCopy(t)
			commitEntries(t, source, makeEntry(1, listIndexes(0, 200)...), makeDiscardEntry(2, 100, 1000))
			appendEntries(t, source, makeEntry(3, 7, 300))
			offer, err := source.ReadOffer(request)
			requireNoError(t, err)
			requireNoError(t, request.validateOffer(offer))
		})
	})
}

// A record that passes the validation of a replay can be applied, and can be stored by a table commit.
func FuzzReplayCopyRecord(f *testing.F) {
	entry := record{Number: 2, Copy: &copyChange{Entry: coverage.Interval{Through: makeStamp(1)}, CommitPoints: makeClosedRecord(1).Ends}}
	entry.Ranges = []rangeChange{{First: 3, Count: 200}}
	f.Add(AppendHeader(nil, &entry))
	entry.Copy, entry.Rows = &copyChange{Filled: makeHole(0, 9, 0, 1), Dropped: makeClosedRecord(1).Ends}, []rowChange{{Extent: 1, Row: row{Slot: 1}, ExpectedDigest: 1}}
	f.Add(AppendHeader(nil, &entry))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeRecord(payload)
		if err != nil || decoded.Copy == nil || decoded.GrownBytes > copySizeBytes || decoded.validateRecord(testBlockCount) != nil {
			return
		}
		for _, change := range decoded.Rows {
			if change.Row.Slot > 8 {
				return // The file system of the test has no sparse files.
			}
		}
		synctest.Test(t, func(t *testing.T) {
			c := openCopy(t, vfs.NewMem(), testSizeBytes)
			if _, err := c.replica.replayRecords([]*record{decoded}); err == nil {
				requireNoError(t, getCopyStatus(t, c).Coverage.Validate())
				_, err = c.replica.storeTable()
				requireNoError(t, err)
			}
		})
	})
}

func TestLostTableChunkIsRepairedOnlyFromACurrentSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := []LogEntry{makeEntry(1, 1, 200, parityStripeCount*chunkBlockCount), makeEntry(2, 1)}
		target, outdated, current := createCopyWithTwoStripes(t), createCopyWithTwoStripes(t), createCopyWithTwoStripes(t)
		commitEntries(t, outdated, history[0])
		commitEntries(t, current, history...)
		commitEntries(t, target, history...)
		target = reopenCopy(t, target)
		corruptChunks(t, target, 0, parityStripeCount)
		target = reopenCopy(t, target)
		fillCopy(t, target, outdated)
		requireBlocksAt(t, target, 2, map[int64]string{1: "corrupt", 200: "corrupt", chunkRowCount * ExtentBlockCount: "zero at 0"})
		fillCopy(t, target, current)
		requireBlocksAt(t, target, 2, map[int64]string{1: "2", 200: "1", 1000: "zero at 0"})
		if count := target.replica.GetDamagedExtentCount(); count != 0 {
			t.Errorf("%d extents are damaged after the repair", count)
		}
	})
}

// Only a real file system has direct I/O, whose transfers must be aligned.
func TestCopiesOnARealFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func() *Copy {
			config := newCopyConfig(vfs.Default)
			config.Directory = t.TempDir()
			return openCopyWithConfig(t, config, copySizeBytes)
		}
		source, target := open(), open()
		history := []LogEntry{makeEntry(1, listIndexes(0, 700)...), makeEntry(2, listIndexes(100, 300)...), makeDiscardEntry(3, 500, 5000), makeEntry(4, 130)}
		commitEntries(t, source, history...)
		commitEntries(t, target, history[3])
		commitEntries(t, target, history[1])
		fillCopy(t, target, source)
		for _, c := range []*Copy{source, target} {
			if unservedCount := modelHistory(history).requireTrueProofs(t, reopenCopy(t, c), makeStamp(4)); unservedCount > 0 {
				t.Errorf("%d blocks are not served", unservedCount)
			}
		}
	})
}
