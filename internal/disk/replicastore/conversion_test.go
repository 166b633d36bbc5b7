package replicastore

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

func planPrefix(sequence uint64) ConversionPlan {
	return ConversionPlan{PrefixEnd: makeStamp(sequence), Applied: makeStamp(sequence)}
}

func convertReplica(t testing.TB, replica *Replica, plan ConversionPlan) *Copy {
	t.Helper()
	requireNoError(t, replica.ConvertToCopy(t.Context(), plan))
	converted, err := replica.engine.GetCopy(replica.GetDisk())
	requireNoError(t, err)
	return converted
}

// requireProvenBlocks compares the blocks that c proves at commitPoint with expected, and returns the number of the others.
func requireProvenBlocks(t *testing.T, c *Copy, commitPoint diskrecord.Stamp, expected modelDisk) (unprovenCount int) {
	t.Helper()
	blocks, err := c.ReadBlocks(commitPoint, 0, testBlockCount)
	requireNoError(t, err)
	for _, block := range blocks {
		if block.Unavailable && !commitPoint.IsBefore(block.Stamp) {
			unprovenCount++
		} else if !isSameBlock(block, expected.getBlock(block.Index)) {
			t.Fatalf("block %d has stamp %s (intact: %t), expected the value of %s", block.Index, block.Stamp, block.IsIntact(), expected[block.Index].stamp)
		}
	}
	return unprovenCount
}

// TestConversionSurvivesAPowerLossAtEveryOperation converts a replica whose last batches are not in the history. It may have a
// gap, and may lack its undo log as data of version 2 does.
func TestConversionSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const endSequence = 8
		var (
			mu       sync.Mutex
			isActive bool
			crashes  []*vfs.MemFS
			expected modelDisk
		)
		memory, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(random.Uint64(), 0))
		replica := createLegacyReplica(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if isActive && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, losePower(t, memory, crashRandom))
			}
			return nil
		})), State{Rebuilding: true})
		source, plan, hasGap, hasUndoLog := openCopy(t, vfs.NewMem(), testSizeBytes), planPrefix(endSequence), random.IntN(2) == 0, random.IntN(2) == 0
		for sequence := uint64(1); sequence <= endSequence+3; sequence++ {
			batch := drawBatch(random, makeStamp(sequence), makeStamp(sequence-1))
			if sequence <= endSequence {
				expected = expected.applyBatch(batch)
				commitEntries(t, source, LogEntry{Stamp: batch.Stamp, Previous: batch.Previous, Discards: batch.Ranges, Blocks: batch.Blocks})
			} else if batch.Acknowledged = makeStamp(endSequence); sequence == endSequence+2 {
				batch.Blocks = makeBatch(sequence, listIndexes(0, ExtentBlockCount)...).Blocks // Its reversion fills a record.
			}
			if hasGap && sequence == 4 {
				plan.PrefixEnd = makeStamp(3)
			} else {
				writeBatches(t, replica, batch)
			}
		}
		if !hasUndoLog {
			releaseUndoLog(replica)
		}
		replica = reopenReplica(t, replica)
		setActive := func(value bool) {
			mu.Lock()
			defer mu.Unlock()
			isActive = value
		}
		setActive(true)
		converted := convertReplica(t, replica, plan)
		setActive(false)
		expectedCoverage := converted.GetCoverage(diskrecord.Stamp{})
		if unprovenCount := requireProvenBlocks(t, converted, plan.Applied, expected); hasUndoLog && !hasGap && unprovenCount > 0 {
			t.Errorf("%d blocks have no proof, although the undo log has their values", unprovenCount)
		}
		for _, crashed := range append(crashes, losePower(t, memory, random)) {
			engine := openEngine(t, crashed)
			interrupted, err := engine.GetReplica(1)
			requireNoError(t, err)
			if random.IntN(2) == 0 {
				interrupted = reopenReplica(t, interrupted) // The progress then comes from the manifest alone.
			}
			resumed := convertReplica(t, interrupted, plan)
			if actual := resumed.GetCoverage(diskrecord.Stamp{}); actual.Applied != expectedCoverage.Applied {
				t.Fatalf("the coverage is %v, expected %v", actual, expectedCoverage)
			}
			if requireProvenBlocks(t, resumed, plan.Applied, expected) != requireProvenBlocks(t, converted, plan.Applied, expected) {
				t.Fatal("the power loss has changed the number of proven blocks")
			}
			if fillCopy(t, resumed, source); requireProvenBlocks(t, resumed, plan.Applied, expected) > 0 || len(getCopyStatus(t, resumed).Coverage.Holes) > 0 {
				t.Fatalf("the status is %+v after a fill", getCopyStatus(t, resumed))
			}
			interrupted.engine.Close()
		}
	})
}

func TestUnfinishedConversionIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createLegacyReplica(t, vfs.NewMem(), State{})
		writeBatches(t, replica, makeBatch(1, 0), makeBatch(2, 0))
		started := &replicaConversion{replica: replica, plan: planPrefix(1)}
		requireNoError(t, started.commitRecord(t.Context(), false))
		for range 2 {
			replica = reopenReplica(t, replica)
			_, err := replica.engine.CreateCopy(t.Context(), 1, testSizeBytes)
			requireError(t, err, ErrNotConverted)
			if state, err := replica.GetUnconvertedState(); err != nil || state.Progress != makeStamp(2) || len(replica.engine.ListCopies()) > 0 {
				t.Fatalf("the state is %+v, %v; expected the one before the conversion, and no copy", state, err)
			}
		}
		requireBlocksAt(t, reopenCopy(t, convertReplica(t, replica, planPrefix(1))), 1, map[int64]string{0: "1"})
	})
}

func TestAbsentBlocksBecomeOneHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := createLegacyReplica(t, vfs.NewMem(), State{Rebuilding: true})
		makeBlocksAbsent(t, replica, makeStamp(5))
		writeBatches(t, replica, makeBatch(6, 3, 7, 200))
		converted := convertReplica(t, replica, planPrefix(6))
		expected := coverage.NewSet(0, testBlockCount, coverage.Interval{Through: makeStamp(5)})
		if holes := getCopyStatus(t, converted).Coverage.Holes; len(holes) != 1 || len(expected.Subtract(holes))+len(holes.Subtract(expected)) > 0 {
			t.Errorf("the holes are %v, expected %v", holes, expected)
		}
		requireBlocksAt(t, converted, 6, map[int64]string{0: "unavailable", 3: "6", 200: "6"})
		source := openCopy(t, vfs.NewMem(), testSizeBytes)
		commitEntries(t, source, makeEntry(1, 0), makeEntry(2), makeEntry(3, 3), makeEntry(4), makeEntry(5))
		fillCopy(t, converted, source)
		requireBlocksAt(t, converted, 6, map[int64]string{0: "1", 1: "zero at 0", 3: "6"})
	})
}

func TestResyncKeepsOnlyProvenBlocksOfItsGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// testBatch 2 is discarded, and the history continues with a batch of epoch 2 that the replica has missed.
		later := testBatch{Stamp: diskrecord.Stamp{Epoch: 2, Sequence: 2}, Previous: diskrecord.Stamp{Epoch: 2, Sequence: 1}}
		later.Blocks = []Block{makeBlock(2, later.Stamp)}
		for _, hasUndoLog := range []bool{true, false} {
			replica := createLegacyReplica(t, vfs.NewMem(), State{Rebuilding: true})
			writeBatches(t, replica, makeBatch(1, 0, 1), makeBatch(2, 1), later)
			expectedHole := coverage.Interval{After: makeStamp(1), Through: later.Previous}
			if !hasUndoLog {
				releaseUndoLog(replica)
				expectedHole.After = diskrecord.Stamp{}
			}
			converted := convertReplica(t, replica, ConversionPlan{PrefixEnd: makeStamp(1), Applied: later.Stamp})
			requireBlocksAt(t, converted, 1, map[int64]string{0: "1", 1: map[bool]string{true: "1", false: "unavailable"}[hasUndoLog], 2: "2"})
			if holes := getCopyStatus(t, converted).Coverage.Holes.GetStamps(1); !slices.Equal(holes, coverage.Intervals{expectedHole}) {
				t.Errorf("block 1 has the holes %v, expected %v", holes, expectedHole)
			}
		}
	})
}

func TestCorruptBlockStaysCorruptAndIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, source := createLegacyReplica(t, vfs.NewMem(), State{}), openCopy(t, vfs.NewMem(), testSizeBytes)
		writeBatches(t, replica, makeBatch(1, 0, 1), makeBatch(2, 2))
		commitEntries(t, source, makeEntry(1, 0, 1))
		replica = reopenReplica(t, replica)
		corruptBlock(t, replica, 0)
		converted := convertReplica(t, replica, planPrefix(1))
		requireBlocksAt(t, converted, 1, map[int64]string{0: "corrupt", 1: "1", 2: "zero at 0"})
		fillCopy(t, converted, source)
		requireBlocksAt(t, converted, 1, map[int64]string{0: "1"})
	})
}
