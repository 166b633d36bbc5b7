package blockstore

import (
	"slices"
	"testing"
)

func TestDiscardedBlocksStayZeroAndAreNotAllocated(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		requireRanges := func(offset, length int64, expected ...Range) {
			t.Helper()
			if ranges, err := device.ListAllocatedRanges(t.Context(), offset, length); err != nil || !slices.Equal(ranges, expected) {
				t.Fatalf("allocated ranges are %v, expected %v: %v", ranges, expected, err)
			}
		}
		requireRanges(0, testSizeBytes)
		c.fillDisk(device, 1)
		requireRanges(blockSize, 2*extentBytes, Range{Offset: blockSize, Length: 2 * extentBytes})
		requireError(t, device.DiscardRange(t.Context(), blockSize, testSizeBytes), ErrInvalidArgument)
		requireError(t, device.DiscardRange(t.Context(), blockSize, -blockSize), ErrInvalidArgument)

		// Host 3 misses the discard and resyncs. Host 4 is rebuilt after it.
		c.crashHost(3)
		requireNoError(t, device.DiscardRange(t.Context(), 100*blockSize, 200*blockSize))
		requireRanges(0, testSizeBytes, Range{Offset: 0, Length: extentBytes}, Range{Offset: 2 * extentBytes, Length: extentBytes})
		c.startHost(3)
		c.setLeaving(2, true)
		c.waitUntilReplicasAre(1, 3, 4)
		for index, expected := range map[int64]uint64{99: 1, 100: 0, 200: 0, 299: 0, 300: 1} {
			c.requireBlock(device, index, expected)
		}
		c.requireIdenticalReplicas(device)
	})
}

func TestBatchEndsAtExtentBoundaryUnlessThatDelaysWrites(t *testing.T) {
	newQueue := func(firstBlocks ...int64) (queue []pendingWrite) {
		for _, first := range firstBlocks {
			queue = append(queue, pendingWrite{first: first, count: 32, data: make([]byte, 32*blockSize)})
		}
		return queue
	}
	for name, test := range map[string]struct {
		queue         []pendingWrite
		limits        batchLimits
		expectedCount int
	}{
		"idle device":        {newQueue(0, 32, 64, 96, 128), batchLimits{512, 0, true, false, 512}, 5},
		"batch in flight":    {newQueue(0, 32, 64, 96, 128), batchLimits{512, 0, true, true, 512}, 4},
		"full batch":         {newQueue(96, 128, 160, 192, 224), batchLimits{128, 0, true, false, 512}, 1},
		"unrelated write":    {newQueue(0, 32, 416), batchLimits{512, 0, true, true, 512}, 3},
		"window too small":   {newQueue(0, 32, 64), batchLimits{64, 0, false, true, 512}, 2},
		"window nearly full": {newQueue(0, 32, 64, 96), batchLimits{64, 0, true, true, 512}, 0},
	} {
		if count, _ := countBatchWrites(test.queue, test.limits); count != test.expectedCount {
			t.Errorf("%s: batch has %d writes, expected %d", name, count, test.expectedCount)
		}
	}
}
