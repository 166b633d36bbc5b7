package replicastore

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// The batches of a stalledChain after stalledAcknowledgedCount are in flight.
const (
	stalledAcknowledgedCount = 8
	stalledBatchCount        = 12
)

// stalledChain has the batches of a writer that is about to be replaced. disks[n] is the result of the first n.
type stalledChain struct {
	t       *testing.T
	random  *rand.Rand
	batches []Batch
	disks   []modelDisk
}

func newStalledChain(t *testing.T, random *rand.Rand) *stalledChain {
	c := &stalledChain{t: t, random: random, disks: []modelDisk{{}}}
	for index := range uint64(stalledBatchCount) {
		batch := drawBatch(random, makeStamp(index+1), makeStamp(index))
		batch.Acknowledged = makeStamp(min(index, stalledAcknowledgedCount))
		c.batches, c.disks = append(c.batches, batch), append(c.disks, c.disks[index].applyBatch(batch))
	}
	return c
}

func (c *stalledChain) createWholeReplica(batchCount int) *Replica {
	replica := openTestReplica(c.t, vfs.NewMem(), State{})
	writeBatches(c.t, replica, c.batches[:batchCount]...)
	return replica
}

// createLaggingReplica returns a rebuilding replica that has fewer than batchCount batches.
func (c *stalledChain) createLaggingReplica(batchCount int) *Replica {
	replica := openTestReplica(c.t, vfs.NewCrashableMem(), State{Rebuilding: true})
	writeBatches(c.t, replica, c.batches[:c.random.IntN(batchCount)]...)
	return replica
}

// drawRestart returns replica itself, or its successor after a power loss.
func (c *stalledChain) drawRestart(replica *Replica) *Replica {
	for range c.random.IntN(3) { // After the second start, the undo log comes from the manifest alone.
		crashed := losePower(c.t, replica.engine.config.FS.(*vfs.MemFS), c.random)
		replica.engine.Close()
		replica = openTestReplica(c.t, crashed, State{})
	}
	return replica
}

// discardBatches appends the first batches of one or two takeovers, and returns the disk as of their head.
func (c *stalledChain) discardBatches(replica *Replica) (*Replica, modelDisk) {
	headIndex := stalledAcknowledgedCount + c.random.IntN(stalledBatchCount-stalledAcknowledgedCount)
	for index := range 1 + c.random.IntN(2) {
		head := makeStamp(uint64(headIndex))
		replica = c.drawRestart(replica)
		writeBatches(c.t, replica, Batch{Stamp: diskrecord.Stamp{Epoch: ids.Epoch(2 + index)}, Previous: head, Acknowledged: head, IsMerged: c.random.IntN(2) == 0})
	}
	return c.drawRestart(replica), c.disks[headIndex]
}

// requireMergedDisk completes replica from a copy that has batchCount batches.
func (c *stalledChain) requireMergedDisk(replica *Replica, batchCount int, expected modelDisk) {
	copyAllExtents(c.t, replica, c.createWholeReplica(batchCount), diskrecord.Stamp{}, AcceptNoLoss)
	requireNoError(c.t, replica.FinishRebuild(c.t.Context(), getStatus(c.t, replica).Generation))
	for _, block := range readAllBlocks(c.t, replica) {
		if !isSameBlock(block, expected.getBlock(block.Index)) {
			c.t.Fatalf("block %d has stamp %s (intact: %t), expected the value of %s", block.Index, block.Stamp, block.IsIntact(), expected[block.Index].stamp)
		}
	}
}

func TestTailSurvivesTakeoverThatDiscardsItsLastBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newStalledChain(t, random)
		holder := c.createLaggingReplica(4)
		writeBatches(t, holder, c.batches[4:]...)
		holder, expected := c.discardBatches(holder)
		c.requireMergedDisk(holder, 4, expected)
	})
}

// Without CopyUndoValues the target may give up the tail, but must not restore an outdated value.
func TestCopiedTailSurvivesTakeoverThatDiscardsItsLastBatches(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c, joinIndex := newStalledChain(t, random), stalledAcknowledgedCount-random.IntN(2)
		holder, target := c.createLaggingReplica(3), c.createLaggingReplica(joinIndex)
		writeBatches(t, holder, c.batches[3:]...)
		writeBatches(t, target, c.batches[joinIndex:]...)
		tail, generation, copiesUndoValues := getStatus(t, holder), getStatus(t, target).Generation, random.IntN(3) > 0
		if missing := copyTailExtents(t, target, holder); len(missing) > 0 {
			t.Fatalf("blocks %v are missing", missing)
		}
		if copiesUndoValues {
			requireNoError(t, target.CopyUndoValues(t.Context(), generation, tail.First, holder.ReadEarlierBlocks))
		}
		requireNoError(t, target.AdoptGap(t.Context(), generation, tail.State))
		target, expected := c.discardBatches(target)
		sourceBatchCount := 3
		if !copiesUndoValues {
			sourceBatchCount = int(getStatus(t, target).Base.Sequence)
		}
		c.requireMergedDisk(target, sourceBatchCount, expected)
	})
}

// The batches in flight arrive before, during and after the copy of their extents. Without CopyUndoValues a value may be
// missing, but must not be wrong.
func TestRebuiltReplicaSuppliesEveryPossibleHead(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c, joinIndex := newStalledChain(t, random), stalledAcknowledgedCount-random.IntN(3)
		source := c.createWholeReplica(stalledAcknowledgedCount + random.IntN(stalledBatchCount-stalledAcknowledgedCount+1))
		rebuilt, unsent := c.createLaggingReplica(joinIndex), c.batches[joinIndex:]
		sendBatches := func(count int) {
			count = min(count, len(unsent))
			writeBatches(t, rebuilt, unsent[:count]...)
			unsent = unsent[count:]
		}
		sendBatches(max(stalledAcknowledgedCount-joinIndex, 1) + random.IntN(3))
		rebuilt = c.drawRestart(rebuilt)
		for _, extent := range random.Perm(int(rebuilt.GetExtentCount())) {
			staged := stageFrom(t, rebuilt, source, int64(extent), diskrecord.Stamp{}, AcceptNoLoss)
			sendBatches(random.IntN(3))
			requireNoError(t, rebuilt.CommitExtents(t.Context(), staged))
		}
		generation, copiesUndoValues := getStatus(t, rebuilt).Generation, random.IntN(3) > 0
		if copiesUndoValues {
			requireNoError(t, rebuilt.CopyUndoValues(t.Context(), generation, diskrecord.Stamp{}, source.ReadEarlierBlocks))
		}
		for _, endGap := range []func(*Replica, context.Context, uint64) error{(*Replica).MarkGapFilled, (*Replica).CloseGap, (*Replica).FinishRebuild}[random.IntN(3):] {
			sendBatches(random.IntN(3))
			requireNoError(t, endGap(rebuilt, t.Context(), generation))
		}
		sendBatches(len(unsent))
		rebuilt = c.drawRestart(rebuilt)
		for index := uint64(stalledAcknowledgedCount); index <= stalledBatchCount; index++ {
			if missing := checkDiskAsOf(t, rebuilt, makeStamp(index), c.disks[index]); len(missing) > 0 && copiesUndoValues {
				t.Fatalf("blocks %v are missing as of batch %d", missing, index)
			}
		}
	})
}

// Batch 4 is staged before batch 3 has written the value that the takeover keeps.
func TestTailSurvivesTakeoverBetweenOverlappingWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holder, discarded := createTestReplica(t, State{Rebuilding: true}), makeBatch(4, 0)
		writeBatches(t, holder, makeBatch(2, 0))
		discarded.IsPipelined = true
		result := make(chan error)
		go func() { result <- holder.WriteBatch(t.Context(), testVersion, discarded, false) }()
		synctest.Wait()
		writeBatches(t, holder, makeBatch(3, 0))
		requireNoError(t, <-result)
		writeBatches(t, holder, Batch{Stamp: diskrecord.Stamp{Epoch: 2}, Previous: makeStamp(3)})
		if base, sequence := getStatus(t, holder).Base, readSequences(t, holder)[0]; base != makeStamp(1) || sequence != 3 {
			t.Fatalf("the gap ends at %s and block 0 is from batch %d, expected batches 1 and 3", base, sequence)
		}
	})
}

func TestUndoLogRestoresWritesInFlightAfterLossOfTable(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newStalledChain(t, random)
		replica, expected := reopenReplica(t, c.createWholeReplica(stalledAcknowledgedCount+1)), c.disks[stalledAcknowledgedCount+1]
		requireNoError(t, replica.files.index.writeRange(make([]byte, 2*BlockSize), BlockSize))
		replica = reopenReplica(t, replica)
		requireNoError(t, replica.RepairFromUndoLog(t.Context()))
		for _, block := range readAllBlocks(t, replica) {
			isInFlight := makeStamp(stalledAcknowledgedCount).IsBefore(expected[block.Index].stamp)
			if !isSameBlock(block, expected.getBlock(block.Index)) && (isInFlight || !block.Corrupt) {
				t.Fatalf("block %d has stamp %s (intact: %t), expected the value of %s", block.Index, block.Stamp, block.IsIntact(), expected[block.Index].stamp)
			}
		}
	})
}

// The rebuild replaces extents while the batches are in flight, and their former slots are used again.
func TestTailSurvivesTakeoverDuringItsRebuild(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		c := newStalledChain(t, random)
		holder, source, unsent := c.createLaggingReplica(4), c.createWholeReplica(stalledAcknowledgedCount), c.batches[stalledAcknowledgedCount:]
		writeBatches(t, holder, c.batches[4:stalledAcknowledgedCount]...)
		for _, extent := range random.Perm(int(holder.GetExtentCount())) {
			count := min(random.IntN(5), len(unsent))
			writeBatches(t, holder, unsent[:count]...)
			unsent = unsent[count:]
			requireNoError(t, holder.CommitExtents(t.Context(), stageFrom(t, holder, source, int64(extent), diskrecord.Stamp{}, AcceptNoLoss)))
			holder = c.drawRestart(holder)
		}
		writeBatches(t, holder, unsent...)
		holder, expected := c.discardBatches(holder)
		c.requireMergedDisk(holder, 4, expected)
	})
}

// The discard leaves the content of block 0 in a slot that the copy replaces. Batch 4 takes the first free slot.
func TestTailSurvivesTakeoverAfterCopyOfPartlyDiscardedExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, holder := createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
		writeBatches(t, source, makeBatch(1, listIndexes(0, ExtentBlockCount)...))
		writeBatches(t, holder, makeBatch(2, 0), makeDiscard(3, 0, 1))
		requireNoError(t, holder.CommitExtents(t.Context(), stageFrom(t, holder, source, 0, diskrecord.Stamp{}, AcceptNoLoss)))
		holder = reopenReplica(t, reopenReplica(t, holder))
		writeBatches(t, holder, makeBatch(4, listIndexes(0, ExtentBlockCount)...), Batch{Stamp: diskrecord.Stamp{Epoch: 2}, Previous: makeStamp(2)})
		if base, sequence := getStatus(t, holder).Base, readSequences(t, holder)[0]; base != makeStamp(1) || sequence != 2 {
			t.Fatalf("the gap ends at %s and block 0 is from batch %d, expected batches 1 and 2", base, sequence)
		}
	})
}
