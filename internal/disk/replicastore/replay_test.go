package replicastore

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The conditions of a resync of format version 3 refer to stamps and digests, which the lost table no longer has.
func TestReplayOfCopyWithoutTableLeavesNoOldValueOrBound(t *testing.T) {
	for _, blockCount := range []int64{2, ExtentBlockCount} {
		t.Run(fmt.Sprint("blocks=", blockCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, target := createTestReplica(t), createLegacyReplica(t, vfs.NewMem(), State{})
				writeBatches(t, source, makeBatch(1, 0, 1), makeBatch(2), makeBatch(3, 0), makeBatch(4, listIndexes(0, blockCount)...), makeBatch(5, 2))
				writeBatches(t, target, makeBatch(1, 0, 1), makeBatch(2))
				target = reopenReplica(t, target)
				writeBatches(t, target, makeBatch(3, 0))
				writeBatches(t, target, makeBatch(5, 2))
				resyncLegacyBlocks(t, target, readAllBlocks(t, source)[:blockCount])
				requireNoError(t, target.files.index.writeRange(make([]byte, 2*BlockSize), BlockSize))

				target = reopenReplica(t, target)
				expected := readAllBlocks(t, source)
				for index, block := range readAllBlocks(t, target)[:3] {
					if block.Stamp.IsBefore(expected[index].Stamp) || index == 2 && !isSameBlock(block, expected[index]) {
						t.Errorf("block %d has stamp %s (intact: %t), expected %s", index, block.Stamp, block.IsIntact(), expected[index].Stamp)
					}
				}
			})
		})
	}
}
