package replicastore

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/cluster/ownership/diskrecord"
)

func requireNoFormerImage(t *testing.T, replica *Replica) {
	t.Helper()
	d := replica.engine.directory
	_, err := d.fs.Stat(d.getFormerImagePath(replica.identity.FileID))
	requireError(t, err, fs.ErrNotExist)
}

// The resync has missed batches 5 to 9. Only a power loss, which drops unsynced frames, may leave corrupt blocks.
func TestUnfinishedResyncReturnsToFormerImage(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		memory, expected := vfs.NewCrashableMem(), modelDisk{}
		source, replica := createTestReplica(t, State{}), openTestReplica(t, memory, State{Rebuilding: true})
		for sequence := uint64(1); sequence <= 13; sequence++ {
			batch := drawBatch(random, makeStamp(sequence), makeStamp(sequence-1))
			if writeBatches(t, source, batch); sequence <= 4 {
				writeBatches(t, replica, batch)
				expected = expected.applyBatch(batch)
			} else if sequence >= 10 {
				writeBatches(t, replica, batch)
				staged := stageFrom(t, replica, source, random.Int64N(replica.GetExtentCount()), diskrecord.Stamp{}, AcceptNoLoss)
				requireNoError(t, replica.CommitExtents(t.Context(), staged))
			}
		}
		hasLostPower := random.IntN(3) == 0
		if replica = reopenReplica(t, replica); hasLostPower {
			replica = openTestReplica(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 99, RNG: random}), State{})
		}
		requireNoError(t, replica.RestoreFormerImage(t.Context(), getStatus(t, replica).Generation))
		// The file stays only for the repair of corrupt blocks.
		if !slices.ContainsFunc(readAllBlocks(t, replica), func(block Block) bool { return block.Corrupt }) {
			requireNoFormerImage(t, replica)
		}
		replica = reopenReplica(t, replica)
		if status := getStatus(t, replica); status.Progress != makeStamp(4) || !status.First.IsZero() {
			t.Fatalf("status is %+v, expected batch 4 without a gap", status)
		}
		for _, block := range readAllBlocks(t, replica) {
			if !isSameBlock(block, expected.getBlock(block.Index)) && (!hasLostPower || !block.Corrupt) {
				t.Fatalf("block %d has stamp %s (intact: %t), expected the value of %s", block.Index, block.Stamp, block.IsIntact(), expected[block.Index].stamp)
			}
		}
		writeBatches(t, replica, makeBatch(5, listIndexes(0, testBlockCount)...))
		for _, extent := range replica.ListDamagedExtents() {
			_, err := replica.InspectExtent(extent, diskrecord.Stamp{})
			requireNoError(t, err)
		}
		replica.ReleaseFormerImage()
		requireNoFormerImage(t, replica)
	})
}

// The replica has missed batch 2, and batch 3 replaces its outdated block 0. The second extent has not changed.
func TestGapIsFilledBeforeCurrentExtentsAreVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, replica := createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
		first, missed := makeBatch(1, 0, 1, ExtentBlockCount), makeBatch(2, 0, 1)
		writeBatches(t, source, first, missed, makeBatch(3, 0))
		writeBatches(t, replica, first, makeBatch(3, 0))
		generation := getStatus(t, replica).Generation
		_, err := replica.PlanRebuild(t.Context(), generation, summarizeReplica(t, source))
		requireNoError(t, err)
		requireError(t, replica.MarkGapFilled(t.Context(), generation), ErrIncomplete)
		requireNoError(t, replica.CommitExtents(t.Context(), stageFrom(t, replica, source, 0, diskrecord.Stamp{}, AcceptNoLoss)))
		requireNoError(t, replica.MarkGapFilled(t.Context(), generation))
		requireError(t, replica.FinishRebuild(t.Context(), generation), ErrIncomplete)
		requireNoFormerImage(t, replica)
		if replica = reopenReplica(t, replica); getStatus(t, replica).GetWholeProgress() != missed.Stamp {
			t.Fatalf("status is %+v, expected every block as of %s", getStatus(t, replica), missed.Stamp)
		}
		checkDiskAsOf(t, replica, missed.Stamp, modelDisk{}.applyBatch(first).applyBatch(missed))
	})
}

// The source has lost every entry page, so the resync stores the blocks of the changed extents as corrupt.
func TestFormerImageRepairsOnlyWhatATailProvesCurrent(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		batches := []Batch{makeBatch(1, listIndexes(0, testBlockCount)...)}
		for sequence := uint64(2); sequence <= 8; sequence++ {
			batches = append(batches, drawBatch(random, makeStamp(sequence), makeStamp(sequence-1)))
		}
		expected, source, replica := createTestReplica(t, State{}), createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
		writeBatches(t, expected, batches...)
		writeBatches(t, source, batches...)
		releaseUndoLog(source)
		source = reopenReplica(t, source)
		for _, value := range source.table.iterateRows(0, source.GetExtentCount()) {
			if value.Slot != noSlot {
				file, offset := source.files.locatePage(value)
				requireNoError(t, file.writeRange([]byte("corrupt"), offset))
			}
		}
		writeBatches(t, replica, append(batches[:4:4], makeBatch(9))...)
		copyAllExtents(t, replica, source, diskrecord.Stamp{}, AcceptCorruptBlocks)
		requireNoError(t, replica.FinishRebuild(t.Context(), getStatus(t, replica).Generation))
		replica = reopenReplica(t, replica)
		discarded := Batch{Stamp: diskrecord.Stamp{Epoch: 2}, Previous: makeStamp(5)}
		// The first three tails begin too late, end too early, and leave the chain.
		for _, tailBatches := range [][]Batch{batches[6:], batches[3:6], append(batches[3:5:5], discarded), batches[2+random.IntN(3):]} {
			tail := createTestReplica(t, State{Rebuilding: true})
			writeBatches(t, tail, tailBatches...)
			requireNoError(t, replica.RepairFromFormerImage(t.Context(), nil))
			requireNoError(t, replica.RepairFromFormerImage(t.Context(), tail.ReadBlocks))
			expectedBlocks := readAllBlocks(t, expected)
			for index, block := range readAllBlocks(t, replica) {
				if !block.Corrupt && !isSameBlock(block, expectedBlocks[index]) {
					t.Fatalf("block %d has stamp %s, expected %s", index, block.Stamp, expectedBlocks[index].Stamp)
				}
			}
		}
		requireEqualReplicas(t, replica, expected)
		requireNoFormerImage(t, reopenReplica(t, replica))
	})
}
