package replicastore

import (
	"io/fs"
	"math/rand/v2"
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
		source, replica := createTestReplica(t, State{}), openVersion3Replica(t, memory, State{Rebuilding: true})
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
			replica = openVersion3Replica(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 99, RNG: random}), State{})
		}
		requireNoError(t, replica.RestoreFormerImage(t.Context(), getStatus(t, replica).Generation))
		requireNoFormerImage(t, replica)
		replica = reopenReplica(t, replica)
		if status := getStatus(t, replica); status.Progress != makeStamp(4) || !status.First.IsZero() {
			t.Fatalf("status is %+v, expected batch 4 without a gap", status)
		}
		for _, block := range readAllBlocks(t, replica) {
			if !isSameBlock(block, expected.getBlock(block.Index)) && (!hasLostPower || !block.Corrupt) {
				t.Fatalf("block %d has stamp %s (intact: %t), expected the value of %s", block.Index, block.Stamp, block.IsIntact(), expected[block.Index].stamp)
			}
		}
	})
}

// The replica has missed batch 2, and batch 3 replaces its outdated block 0. The second extent has not changed.
func TestGapIsFilledBeforeCurrentExtentsAreVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, replica := createTestReplica(t, State{}), openVersion3Replica(t, vfs.NewMem(), State{Rebuilding: true})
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
