package diskclient

import (
	"testing"
	"time"
)

func TestEntryWaitsBrieflyForHalfOfTheQueueDepth(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		queuedCount int
		window      window
		expected    bool
	}{
		"below half of the depth": {15, window{inFlightBlockCount: 16, depth: 32, depthTime: now}, true},
		"half of the depth":       {16, window{inFlightBlockCount: 16, depth: 32, depthTime: now}, false},
		"nothing in flight":       {1, window{depth: 32, depthTime: now}, false},
		"no recent commit":        {1, window{inFlightBlockCount: 16, depth: 32, depthTime: now.Add(-tickInterval)}, false},
		"large depth":             {minWindowBlockCount, window{inFlightBlockCount: 16, depth: 2048, depthTime: now}, false},
	} {
		if actual := test.window.expectsMoreWrites(make([]queuedWrite, test.queuedCount), now); actual != test.expected {
			t.Errorf("%s: expectsMoreWrites is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestEntryEndsAtExtentBoundaryUnlessNoOtherFollows(t *testing.T) {
	newQueue := func(firstBlocks ...int64) (queue []queuedWrite) {
		for _, first := range firstBlocks {
			queue = append(queue, queuedWrite{first: first, count: 32, data: make([]byte, 32*blockSize)})
		}
		return queue
	}
	for name, test := range map[string]struct {
		queue         []queuedWrite
		window        window
		expectedCount int
	}{
		"idle device":                 {newQueue(0, 32), window{blockCount: 512}, 2},
		"entry in flight":             {newQueue(0, 32), window{blockCount: 512, inFlightBlockCount: 1}, 0},
		"whole extent":                {newQueue(0, 32, 64, 96, 128), window{blockCount: 512, inFlightBlockCount: 1}, 4},
		"full entry":                  {newQueue(96, 128, 160, 192, 224), window{blockCount: 512}, 1},
		"unrelated write":             {newQueue(0, 32, 416), window{blockCount: 512, inFlightBlockCount: 1}, 3},
		"window below an extent":      {newQueue(0, 32, 64), window{blockCount: 96, inFlightBlockCount: 32}, 2},
		"window nearly full":          {newQueue(0, 32, 64, 96), window{blockCount: 128, inFlightBlockCount: 64}, 0},
		"small demand, large window":  {newQueue(0, 32, 64, 96, 128, 160, 192, 224), window{blockCount: 2048}, 4},
		"demand of two extents, each": {newQueue(0, 32, 64, 96, 128, 160, 192, 224), window{blockCount: 2048, inFlightBlockCount: 768}, 8},
	} {
		if count, _ := test.window.countEntryWrites(test.queue); count != test.expectedCount {
			t.Errorf("%s: entry has %d writes, expected %d", name, count, test.expectedCount)
		}
	}
}
