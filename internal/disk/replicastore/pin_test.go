package replicastore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
)

func TestPinKeepsChangedBlocksWhileWritesContinue(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		replica, disk, head := createTestReplica(t), modelDisk{}, uint64(0)
		writeRandomBatches := func(count int) {
			for range count {
				head++
				batch := drawBatch(random, makeStamp(head), makeStamp(head-1))
				disk = disk.applyBatch(batch)
				writeBatches(t, replica, batch)
			}
		}
		writeRandomBatches(12)
		after, pinned := makeStamp(random.Uint64N(12)), disk
		pin, err := replica.copy.Load().PinChanges(after, func(int64) diskrecord.Stamp { return after })
		requireNoError(t, err)
		writeRandomBatches(40)
		var actual, expected []Block
		for _, extent := range pin.ListExtents() {
			blocks, err := pin.ReadExtent(extent)
			requireNoError(t, err)
			actual = append(actual, blocks...)
		}
		for index := range int64(testBlockCount) {
			if after.IsBefore(pinned[index].stamp) {
				expected = append(expected, pinned.getBlock(index))
			}
		}
		if pin.GetStatus().Progress != makeStamp(12) || !pin.IsExact() || !slices.EqualFunc(actual, expected, isSameBlock) {
			t.Fatalf("the %d pinned blocks differ from the %d that changed from %s to %s", len(actual), len(expected), after, pin.GetStatus().Progress)
		}
		pin.Release()
		for _, extent := range pin.ListExtents() {
			blocks, err := pin.ReadExtent(extent)
			requireNoError(t, err)
			remaining := slices.DeleteFunc(slices.Clone(expected), func(block Block) bool {
				return block.Index/ExtentBlockCount != extent || disk[block.Index].stamp != block.Stamp
			})
			if !slices.EqualFunc(blocks, remaining, isSameBlock) {
				t.Fatalf("an ended pin has %d blocks of extent %d, expected the %d that were not overwritten", len(blocks), extent, len(remaining))
			}
		}
		if pin.IsExact() && len(expected) > 0 {
			t.Fatal("an ended pin is exact although its blocks were overwritten")
		}
		if !slices.EqualFunc(readAllBlocks(t, replica), listIndexes(0, testBlockCount), func(block Block, index int64) bool {
			return bytes.Equal(block.Data, disk.getBlock(index).Data)
		}) {
			t.Fatal("the pin has changed the current blocks")
		}
	})
}
