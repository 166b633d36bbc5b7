package replicastore

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/disk/coverage"
)

// The clock is virtual, because the large batch can exceed stallTimeout on a busy machine.
func TestMovedReplicaHasTheStateAndEveryKindOfBlock(t *testing.T) { synctest.Test(t, moveReplica) }

func moveReplica(t *testing.T) {
	const blockCount = (maxPartExtentCount+4)*ExtentBlockCount + 8
	source, err := openEngine(t, vfs.NewMem()).createReplica(t.Context(), 1, blockCount*BlockSize, State{}, record{})
	requireNoError(t, err)
	makeBlocksAbsent(t, source, makeStamp(1))
	writeBatches(t, source, makeBatch(2, listIndexes(2*ExtentBlockCount+4, blockCount-2)...), makeDiscard(3, 4*ExtentBlockCount, ExtentBlockCount+3), makeBatch(4, 5))
	corruptBlock(t, source, 6*ExtentBlockCount)
	state, err := source.GetUnconvertedState()
	requireNoError(t, err)

	target, err := openEngine(t, vfs.NewMem()).CreateArrivingReplica(t.Context(), 1, source.GetSizeBytes())
	requireNoError(t, err)
	partCount := 0
	for part := (ReplicaPart{}); part.EndExtent != coverage.EndOfDisk; partCount++ {
		part, err = source.ReadPart(part.EndExtent)
		requireNoError(t, err)
		requireNoError(t, target.StorePart(t.Context(), part))
	}
	target = reopenReplica(t, target)
	_, err = target.GetUnconvertedState()
	requireError(t, err, ErrIncomplete)
	requireNoError(t, target.FinishArrival(t.Context(), state))

	target = reopenReplica(t, target)
	if moved, err := target.GetUnconvertedState(); moved != state || err != nil || partCount != 2 {
		t.Errorf("the state is %+v (%v) after %d parts, expected %+v after 2", moved, err, partCount, state)
	}
	for extent := range source.GetExtentCount() {
		if !slices.EqualFunc(readStoredBlocks(t, source, extent), readStoredBlocks(t, target, extent), isSameBlock) {
			t.Errorf("extent %d differs", extent)
		}
	}
	_, err = target.engine.CreateArrivingReplica(t.Context(), 1, source.GetSizeBytes())
	requireError(t, err, ErrInvalidArgument)
	convertReplica(t, source, planPrefix(3))
	_, err = source.ReadPart(0)
	requireError(t, err, ErrChanged)
}
