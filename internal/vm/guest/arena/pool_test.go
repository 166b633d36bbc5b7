package arena

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPoolMatchesByteSlices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool := NewPool(NewLayout(make([]byte, PageSize)), 300, 16)
		capacity := pool.GetFreeBytes()
		var queues [3]Queue
		var models [3][]byte
		for range 100 {
			index := rapid.IntRange(0, 2).Draw(t, "queue")
			queue, model := &queues[index], models[index]
			offset := rapid.IntRange(0, len(model)).Draw(t, "offset")
			switch rapid.IntRange(0, 3).Draw(t, "operation") {
			case 0:
				pool.Discard(queue, offset)
				model = model[offset:]
			case 1:
				pool.Truncate(queue, offset)
				model = model[:offset]
			default:
				// The second half is written first, which leaves a gap.
				data := rapid.SliceOfN(rapid.Byte(), 1, 80).Draw(t, "data")
				half, mustFit := len(data)/2, len(data) <= pool.GetFreeBytes()
				if pool.WriteAt(queue, offset+half, data[half:]) && pool.WriteAt(queue, offset, data[:half]) {
					model = slices.Concat(model[:offset], data, model[min(offset+len(data), len(model)):])
				} else if mustFit {
					t.Fatalf("WriteAt of %d bytes failed although they were free", len(data))
				}
			}
			models[index] = model
			for index := range queues {
				actual := make([]byte, queues[index].GetLength())
				if pool.ReadAt(&queues[index], 0, actual); !bytes.Equal(actual, models[index]) {
					t.Fatalf("queue %d is %x, expected %x", index, actual, models[index])
				}
			}
		}
		for index := range queues {
			pool.Clear(&queues[index])
		}
		if pool.GetFreeBytes() != capacity {
			t.Fatalf("%d bytes are free, expected %d", pool.GetFreeBytes(), capacity)
		}
	})
}
