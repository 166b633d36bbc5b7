package replicastore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
)

// copyTail rebuilds target from source, and calls interleave between the steps.
func copyTail(t *testing.T, target, source *Replica, checkpoint diskrecord.Stamp, interleave func()) {
	generation, summary := getStatus(t, target).Generation, summarizeReplica(t, source)
	requireNoError(t, target.AcknowledgeCheckpoint(t.Context(), generation, checkpoint))
	summary.Checkpoint = checkpoint
	interleave()
	pending, err := target.PlanRebuild(t.Context(), generation, summary)
	requireNoError(t, err)
	for _, extent := range pending {
		inventory, err := target.InspectExtent(extent.Extent, diskrecord.Stamp{})
		requireNoError(t, err)
		inventory.Checkpoint = checkpoint
		interleave()
		request := Inventory{Extent: inventory.Extent, Limit: inventory.Limit, Checkpoint: checkpoint, Blocks: inventory.ListRequestBlocks()}
		var staged StagedExtent
		requireNoError(t, source.ReadDifference(&request, func(difference Difference) (err error) {
			if slices.ContainsFunc(difference.Blocks, func(block Block) bool { return len(block.Data) > 0 && !checkpoint.IsBefore(block.Stamp) }) {
				t.Errorf("extent %d has data that the checkpoint at %s holds", extent.Extent, checkpoint)
			}
			staged, err = target.StageExtent(inventory, difference.Blocks, difference.Status.Progress, AcceptNoLoss)
			return err
		}))
		interleave()
		requireNoError(t, target.CommitExtents(t.Context(), []StagedExtent{staged}))
	}
	requireNoError(t, target.FinishRebuild(t.Context(), generation))
}

// Each replica is rebuilt from the previous, backed one, and may begin with old blocks or those of a discarded batch.
func TestTailCopiesAndAnyLaterCheckpointYieldTheDisk(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		full := createTestReplica(t, State{})
		disks, batches, members := []modelDisk{{}}, []Batch{}, []*Replica{full}
		writeRandomBatches := func(count int) {
			for range count {
				batch := drawBatch(random, makeStamp(uint64(len(disks))), makeStamp(uint64(len(disks)-1)))
				disks, batches = append(disks, disks[len(disks)-1].applyBatch(batch)), append(batches, batch)
				for _, replica := range members {
					writeBatches(t, replica, batch)
				}
			}
		}
		checkpoint := 1
		advanceCheckpoint := func() { checkpoint += random.IntN(len(disks) - checkpoint) }
		writeRandomBatches(6)
		for range 3 {
			source, target := members[len(members)-1], createTestReplica(t, State{Rebuilding: true})
			if oldCount := random.IntN(2) * random.IntN(len(batches)-1); oldCount > 0 {
				writeBatches(t, target, batches[:oldCount]...)
			}
			members = append(members, target)
			writeRandomBatches(1 + random.IntN(3))
			advanceCheckpoint()
			copyTail(t, target, source, makeStamp(uint64(checkpoint)), func() { writeRandomBatches(random.IntN(2)) })
			if _, _, err := target.ReadChanges(diskrecord.Stamp{}); err != nil {
				t.Fatalf("an absent block is part of a batch: %v", err)
			}
			members[len(members)-1] = reopenReplica(t, target)
		}
		for _, replica := range members[1:] {
			advanceCheckpoint()
			for extent := range replica.GetExtentCount() {
				inventory, err := replica.InspectExtent(extent, diskrecord.Stamp{})
				requireNoError(t, err)
				var stored []Block
				for _, index := range listIndexes(replica.getExtentBounds(extent)) {
					stored = append(stored, disks[checkpoint].getBlock(index))
				}
				staged, err := replica.StageExtent(inventory, stored, makeStamp(uint64(checkpoint)), AcceptNoLoss)
				requireNoError(t, err)
				writeRandomBatches(random.IntN(2))
				requireNoError(t, replica.CommitExtents(t.Context(), []StagedExtent{staged}))
			}
			requireEqualReplicas(t, replica, full)
			if status := getStatus(t, replica); status.AbsentExtentCount+replica.engine.GetDetectedDamageCount() > 0 {
				t.Fatalf("status is %+v, expected no absent or damaged extent", status)
			}
		}
	})
}

func TestTailEstimateCoversTheWritesSinceAStamp(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		const batchCount = 40
		replica := createTestReplica(t, State{})
		writeBatches(t, replica, makeBatch(1, listIndexes(0, testBlockCount)...))
		for sequence := uint64(2); sequence <= batchCount; sequence++ {
			writeBatches(t, replica, makeBatch(sequence, random.Int64N(testBlockCount)))
		}
		after := 1 + random.Uint64N(batchCount)
		if estimate, written := replica.EstimateTailBytes(makeStamp(after))/BlockSize, int64(batchCount-after); estimate < written || estimate > written+16 || written == 0 && estimate > 0 {
			t.Fatalf("the estimate is %d blocks after %d were written", estimate, written)
		}
	})
}
