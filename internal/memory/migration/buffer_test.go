package migration

import (
	"testing"

	"evac/internal/memory"
)

func TestPooledBufferHasEveryRequestedLength(t *testing.T) {
	var buffer pooledBuffer
	for length := 0; length < 2*maxFramePages*memory.PageSize; length += bufferSlackBytes / 2 {
		for _, offset := range []int{0, 1} {
			if actual := len(buffer.resize(length + offset)); actual != length+offset {
				t.Fatalf("buffer has %d bytes, expected %d", actual, length+offset)
			}
			buffer.release()
		}
	}
	if class := getBufferClass(getContentsOffset(maxFramePages) + maxFramePages*memory.PageSize); class >= bufferClassCount {
		t.Errorf("a full frame has class %d, which is not pooled", class)
	}
}
