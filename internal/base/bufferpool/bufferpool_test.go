package bufferpool

import "testing"

func TestCapacityIsLessThanTwiceTheLength(t *testing.T) {
	for class := range classCount + 1 {
		for _, length := range []int{0, minCapacityBytes << class, minCapacityBytes<<class + 1, minCapacityBytes<<class - 1} {
			buffer := Acquire(length)
			if len(buffer.Bytes) != length || cap(buffer.Bytes) > max(2*length, minCapacityBytes) {
				t.Errorf("Acquire(%d) returned length %d and capacity %d", length, len(buffer.Bytes), cap(buffer.Bytes))
			}
			buffer.Bytes = buffer.Bytes[length/2:]
			buffer.Release()
		}
	}
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	retained := Acquire(1).Retain()
	retained.Release()
	if other := Acquire(1); other == retained || len(retained.Bytes) != 1 {
		t.Error("a buffer with a reference was returned to the pool")
	}
}
