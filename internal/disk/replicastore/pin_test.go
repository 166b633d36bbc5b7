package replicastore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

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

func TestPinKeepsTheReplicaWithinItsSpareSlots(t *testing.T) {
	const extentCount = 160
	for name, test := range map[string]struct {
		writtenCount, freeCount int64
		readsAhead, staysExact  bool
	}{
		"full disk":              {extentCount, 0, false, false},
		"upload ahead of writes": {extentCount, 0, true, true},
		"mostly unwritten disk":  {extentCount / 4, 0, false, true},
		"mostly empty host":      {extentCount, 5 * extentCount, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := newCopyConfig(vfs.NewMem())
				config.CapacityBytes = (extentCount + test.freeCount) * ExtentBytes
				c, head := openCopyWithConfig(t, config, extentCount*ExtentBytes), uint64(0)
				writeExtent := func(extent int64) {
					head++
					commitEntries(t, c, makeEntry(head, listIndexes(extent*ExtentBlockCount, (extent+1)*ExtentBlockCount)...))
					synctest.Wait()
				}
				for extent := range test.writtenCount {
					writeExtent(extent)
				}
				pin, err := c.PinChanges(diskrecord.Stamp{}, func(int64) diskrecord.Stamp { return diskrecord.Stamp{} })
				requireNoError(t, err)
				for extent := range test.writtenCount {
					if writeExtent(extent); test.readsAhead {
						_, err = pin.ReadExtent(extent)
						requireNoError(t, err)
					}
					if count, limit := c.replica.slots.countUsedSlots(), extentCount+extentCount/8+1+test.freeCount/freeCapacityDivisor; count > limit {
						t.Fatalf("the replica uses %d slots, expected at most %d", count, limit)
					}
				}
				if !test.readsAhead {
					_, err = pin.ReadExtent(0)
					requireNoError(t, err)
				}
				if pin.IsExact() != test.staysExact {
					t.Errorf("the pin is exact: %t, expected %t", pin.IsExact(), test.staysExact)
				}
			})
		})
	}
}
