package replicastore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const chunkBlockCount = chunkRowCount * ExtentBlockCount

// createCopyWithTwoStripes returns a copy whose first two stripes have two chunks each.
func createCopyWithTwoStripes(t *testing.T) *Copy {
	const sizeBytes = (parityStripeCount + 2) * chunkBlockCount * BlockSize
	config := newCopyConfig(vfs.NewCrashableMem())
	config.CapacityBytes = sizeBytes
	return openCopyWithConfig(t, config, sizeBytes)
}

func corruptChunks(t *testing.T, c *Copy, indexes ...int) {
	for _, index := range indexes {
		file, offset := c.replica.files.locateChunk(c.replica.table.chunks[index].reference)
		requireNoError(t, file.writeRange([]byte("corrupt"), offset))
	}
}

func TestParityRestoresOneChunkOfEachStripe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const laterBlock = parityStripeCount * chunkBlockCount
		c := createCopyWithTwoStripes(t)
		commitEntries(t, c, makeEntry(1, 1, 200, chunkBlockCount, laterBlock, laterBlock+chunkBlockCount))
		c = reopenCopy(t, c)
		commitEntries(t, c, makeEntry(2, 1), makeDiscardEntry(3, ExtentBlockCount, ExtentBlockCount))
		c = reopenCopy(t, c)
		// The second round needs the chunks that the first has restored.
		for _, indexes := range [][]int{{0, 1}, {parityStripeCount, parityStripeCount + 1}} {
			corruptChunks(t, c, indexes...)
			c = reopenCopy(t, c)
			requireBlocksAt(t, c, 3, map[int64]string{1: "2", 200: "zero at 3", chunkBlockCount: "1", laterBlock: "1", laterBlock + chunkBlockCount: "1"})
		}
	})
}
