package replicastore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

// startRebuild returns a replica that has only the batch which it also appends to source.
func startRebuild(t *testing.T, source *Replica, batch Batch) (target *Replica, generation uint64) {
	target = createTestReplica(t, State{Rebuilding: true})
	writeBatches(t, source, batch)
	writeBatches(t, target, batch)
	return target, getStatus(t, target).Generation
}

func TestCopiedBlocksNeverOverwriteLiveWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := createTestReplica(t, State{})
		writeBatches(t, source, makeBatch(1, 0, 1, 2))
		target, generation := startRebuild(t, source, makeBatch(2, 1))
		// The target has not received this batch, which may be discarded.
		writeBatches(t, source, makeBatch(3, 2))
		releaseUndoLog(source)
		copyAllExtents(t, target, source, diskrecord.Stamp{}, AcceptCorruptBlocks)
		if actual, expected := readSequences(t, target), map[int64]uint64{0: 1, 1: 2}; !maps.Equal(actual, expected) {
			t.Fatalf("blocks are %v, expected %v", actual, expected)
		}
		requireError(t, target.FinishRebuild(t.Context(), generation), ErrIncomplete)
		writeBatches(t, target, makeBatch(4, 1))
		requireError(t, target.FinishRebuild(t.Context(), generation), ErrChanged)
	})
}

// createFailingReplica returns a replica whose data files return EIO while isUnreadable is set.
func createFailingReplica(t *testing.T) (replica *Replica, isUnreadable *atomic.Bool) {
	isUnreadable = new(atomic.Bool)
	return createReplica(t, openEngine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, replicaNamePrefix) {
			return syscall.EIO
		}
		return nil
	}))), State{}), isUnreadable
}

func TestRebuildStoresNoReadErrorAndOnlyAcceptedCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, isUnreadable := createFailingReplica(t)
		writeBatches(t, source, makeBatch(1, listIndexes(0, ExtentBlockCount)...))
		target, generation := startRebuild(t, source, makeBatch(2, 200))
		corruptBlock(t, source, 3)
		for _, step := range []struct {
			isUnreadable         bool
			policy               LossPolicy
			expectedMissingCount int
		}{{true, AcceptCorruptBlocks, ExtentBlockCount}, {false, AcceptNoLoss, 1}, {false, AcceptCorruptBlocks, 0}} {
			requireError(t, target.FinishRebuild(t.Context(), generation), ErrIncomplete)
			isUnreadable.Store(step.isUnreadable)
			if missingCount := copyAllExtents(t, target, source, diskrecord.Stamp{}, step.policy); missingCount != step.expectedMissingCount {
				t.Fatalf("%d blocks are missing after step %+v", missingCount, step)
			}
		}
		requireNoError(t, target.FinishRebuild(t.Context(), generation))
		if !slices.EqualFunc(readAllBlocks(t, target), readAllBlocks(t, source), isSameBlock) || getStatus(t, target).DamagedExtentCount != 1 {
			t.Fatalf("the target has status %+v or differs from the source", getStatus(t, target))
		}
	})
}

func TestResyncVerifiesTheBlocksThatItKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := createTestReplica(t, State{}), createTestReplica(t, State{})
		writeBatches(t, source, makeBatch(1, 0, 200))
		writeBatches(t, target, makeBatch(1, 0, 200))
		corruptBlock(t, target, 200)
		requireNoError(t, target.BeginRebuild(t.Context(), testVersion))
		generation := getStatus(t, target).Generation
		pending, err := target.PlanRebuild(t.Context(), generation, summarizeReplica(t, source))
		requireNoError(t, err)
		for extent, expected := range []bool{true, false} {
			if isIntact, err := target.VerifyExtent(generation, int64(extent)); err != nil || isIntact != expected || !pending[extent].IsEqual {
				t.Fatalf("extent %+v is intact: %t, expected %t: %v", pending[extent], isIntact, expected, err)
			}
		}
		requireError(t, target.FinishRebuild(t.Context(), generation), ErrIncomplete)
	})
}

func TestRepairTakesNeitherLaterNorOlderValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, source := createTestReplica(t, State{}), createTestReplica(t, State{})
		writeBatches(t, target, makeBatch(1, 3, 4), makeBatch(2, 3, 4))
		corruptBlock(t, target, 3)
		corruptBlock(t, target, 4)
		for _, step := range []struct {
			batches              []Batch
			expectedMissingCount int
		}{{[]Batch{makeBatch(1, 3, 4)}, 2}, {[]Batch{makeBatch(2, 3, 4), makeBatch(3, 4)}, 1}} {
			writeBatches(t, source, step.batches...)
			releaseUndoLog(source)
			if missingCount := copyAllExtents(t, target, source, diskrecord.Stamp{}, AcceptNoLoss); missingCount != step.expectedMissingCount {
				t.Fatalf("%d blocks are missing, expected %d", missingCount, step.expectedMissingCount)
			}
		}
		writeBatches(t, target, makeBatch(3, 4))
		requireEqualReplicas(t, target, source)
	})
}

// The inventory of an unreadable entry page has only upper bounds on the stamps.
func TestResyncAfterReadErrorOfTargetKeepsNoOldBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := createTestReplica(t, State{})
		target, isUnreadable := createFailingReplica(t)
		for _, replica := range []*Replica{source, target} {
			writeBatches(t, replica, makeBatch(1, listIndexes(0, ExtentBlockCount)...))
		}
		requireNoError(t, target.BeginRebuild(t.Context(), testVersion))
		writeBatches(t, source, makeBatch(2, 5), makeBatch(3, 200))
		writeBatches(t, target, makeBatch(3, 200))
		isUnreadable.Store(true)
		staged := stageFrom(t, target, source, 0, diskrecord.Stamp{}, AcceptNoLoss)
		isUnreadable.Store(false)
		for _, replica := range []*Replica{source, target} {
			writeBatches(t, replica, makeBatch(4, 6))
		}
		requireNoError(t, target.CommitExtents(t.Context(), staged))
		if len(staged[0].Missing) > 0 {
			t.Fatalf("%d blocks are missing, expected none", len(staged[0].Missing))
		}
		requireEqualReplicas(t, target, source)
	})
}

func TestRemovedReplicaRepairsBlockThatRebuildStoredAsCorrupt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, removed, target := createTestReplica(t, State{}), createTestReplica(t, State{}), createTestReplica(t, State{Rebuilding: true})
		writeBatches(t, removed, makeBatch(1, 3, 4))
		writeBatches(t, source, makeBatch(1, 3, 4), makeBatch(2, 4), makeBatch(3, 5))
		writeBatches(t, target, makeBatch(3, 5))
		corruptBlock(t, source, 3)
		corruptBlock(t, source, 4)
		copyAllExtents(t, target, source, makeStamp(0), AcceptCorruptBlocks)
		requireNoError(t, target.FinishRebuild(t.Context(), getStatus(t, target).Generation))
		copyAllExtents(t, target, removed, makeStamp(0), AcceptNoLoss)
		if blocks := readAllBlocks(t, target); !isSameBlock(blocks[3], makeBlock(3, makeStamp(1))) || !blocks[4].Corrupt {
			t.Fatalf("block 3 is intact: %t, and block 4: %t; expected only the one that no later batch wrote", blocks[3].IsIntact(), blocks[4].IsIntact())
		}
	})
}

func TestRepairLowersBoundWithoutUndoingConcurrentRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, peer, former := createTestReplica(t, State{}), createTestReplica(t, State{}), createTestReplica(t, State{})
		lost := makeDiscard(2, 0, 1)
		lost.Ranges[0].Corrupt = true
		writeBatches(t, target, makeBatch(1, 0), lost)
		writeBatches(t, peer, makeBatch(1, 0), makeBatch(2))
		writeBatches(t, former, makeBatch(1, 0))
		corruptBlock(t, peer, 0)
		if staged := stageFrom(t, target, former, 0, makeStamp(0), AcceptNoLoss)[0]; !staged.HasUnprovenBlocks || len(staged.Missing) != 1 {
			t.Fatalf("staged extent is %+v, expected one missing block with an unproven value", staged)
		}
		delayed := stageFrom(t, target, peer, 0, makeStamp(0), AcceptNoLoss)
		copyAllExtents(t, target, peer, makeStamp(0), AcceptNoLoss)
		copyAllExtents(t, target, former, makeStamp(0), AcceptNoLoss)
		requireNoError(t, target.CommitExtents(t.Context(), delayed))
		requireEqualReplicas(t, target, former)
	})
}

// The tail holder and the target may begin with old blocks, and with those of batches that a takeover has discarded.
func TestCopiedTailAndOlderCopyYieldTheDisk(t *testing.T) {
	t.Run("with undo log", func(t *testing.T) { checkTailCopy(t, true) })
	t.Run("without undo log", func(t *testing.T) { checkTailCopy(t, false) })
}

// copyTailExtents returns the blocks that holder has not supplied.
func copyTailExtents(t *testing.T, target, holder *Replica) (missing []Block) {
	tail := getStatus(t, holder)
	for extent := range target.GetExtentCount() {
		inventory, err := target.InspectExtent(extent, diskrecord.Stamp{})
		requireNoError(t, err)
		inventory.Checkpoint = tail.Base
		inventory.RestrictToBatchesFrom(tail.First)
		staged := make([]StagedExtent, 1)
		requireNoError(t, holder.ReadDifference(inventory, func(difference Difference) (err error) {
			staged[0], err = target.StageExtent(inventory, difference.Blocks, tail.Progress, AcceptNoLoss)
			return err
		}))
		requireNoError(t, target.CommitExtents(t.Context(), staged))
		missing = append(missing, staged[0].Missing...)
	}
	return missing
}

func checkTailCopy(t *testing.T, hasUndoLog bool) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		var batches []Batch
		for sequence := range uint64(12) {
			batches = append(batches, drawBatch(random, diskrecord.Stamp{Epoch: ids.Epoch(sequence + 1), Sequence: 1}, diskrecord.Stamp{Epoch: ids.Epoch(sequence), Sequence: min(sequence, 1)}))
		}
		join := func(index int) (replica *Replica, hasDiscardedBatch bool) {
			replica = createTestReplica(t, State{Rebuilding: true})
			writeBatches(t, replica, batches[:random.IntN(index)]...)
			if head := getStatus(t, replica).Progress; !head.IsZero() && random.IntN(2) == 0 {
				writeBatches(t, replica, drawBatch(random, GetNextStamp(head), head))
				hasDiscardedBatch = true
			}
			writeBatches(t, replica, batches[index:]...)
			if !hasUndoLog {
				releaseUndoLog(replica)
			}
			return replica, hasDiscardedBatch
		}
		complete, older := createTestReplica(t, State{}), createTestReplica(t, State{})
		writeBatches(t, complete, batches...)
		writeBatches(t, older, batches[:4+random.IntN(3)]...)
		holder, _ := join(4)
		target, hasDiscardedBatch := join(10)
		tail, generation := getStatus(t, holder), getStatus(t, target).Generation
		if missing := copyTailExtents(t, target, holder); len(missing) > 0 {
			if hasUndoLog || !hasDiscardedBatch {
				t.Fatalf("blocks %v are missing", missing)
			}
			return
		}
		requireError(t, target.FinishRebuild(t.Context(), generation), ErrIncomplete)
		requireNoError(t, target.AdoptGap(t.Context(), generation, tail.State))
		copyAllExtents(t, target, older, diskrecord.Stamp{}, AcceptNoLoss)
		requireEqualReplicas(t, target, complete)
	})
}

// The target has lost the stamps of an extent whose last write the source has missed.
func TestSourceSendsOneUnprovableValuePerExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, source := createTestReplica(t, State{}), createTestReplica(t, State{})
		filled := makeBatch(1, listIndexes(0, ExtentBlockCount)...)
		writeBatches(t, source, filled)
		writeBatches(t, target, filled, makeBatch(2, 0))
		inventory, err := target.InspectExtent(0, diskrecord.Stamp{})
		requireNoError(t, err)
		for index := range inventory.Blocks {
			inventory.Blocks[index] = Block{Index: int64(index), Stamp: makeStamp(2), Corrupt: true}
		}
		inventory.Blocks[7].Stamp = filled.Stamp // Only this value is provable.
		requireNoError(t, source.ReadDifference(inventory, func(difference Difference) error {
			staged, err := target.StageExtent(inventory, difference.Blocks, difference.Status.GetWholeProgress(), AcceptNoLoss)
			requireNoError(t, err)
			if len(difference.Blocks) != 2 || !staged.HasUnprovenBlocks || staged.RepairedCount != 1 || len(staged.Missing) != ExtentBlockCount-1 {
				t.Errorf("%d blocks were sent, %d repaired and %d missing with HasUnprovenBlocks=%t, expected 2, 1, all others and true",
					len(difference.Blocks), staged.RepairedCount, len(staged.Missing), staged.HasUnprovenBlocks)
			}
			return target.CommitExtents(t.Context(), []StagedExtent{staged})
		}))
	})
}
