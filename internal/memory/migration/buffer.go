package migration

import (
	"math/bits"
	"sync"

	"evac/internal/memory"
)

const (
	// bufferSlackBytes covers the headers of a page frame and the expansion of an s2 block.
	bufferSlackBytes = 512
	// bufferClassCount covers frames of 1 to maxFramePages pages in powers of two.
	bufferClassCount = 7
)

var bufferPools [bufferClassCount]sync.Pool

// pooledBuffer has storage only between resize and release, so that an idle stream has none.
type pooledBuffer struct{ storage *[]byte }

func getBufferClass(length int) int {
	return bits.Len(uint(max(length-bufferSlackBytes-1, 0) / memory.PageSize))
}

// resize returns length bytes. Their content is undefined unless the buffer had that length before.
func (b *pooledBuffer) resize(length int) []byte {
	if b.storage == nil || len(*b.storage) < length {
		b.release()
		capacity := length
		if class := getBufferClass(length); class < bufferClassCount {
			capacity = memory.PageSize<<class + bufferSlackBytes
			b.storage, _ = bufferPools[class].Get().(*[]byte)
		}
		if b.storage == nil {
			b.storage = new(make([]byte, capacity))
		}
	}
	return (*b.storage)[:length]
}

// release invalidates the results of resize.
func (b *pooledBuffer) release() {
	if b.storage == nil {
		return
	}
	if class := getBufferClass(len(*b.storage)); class < bufferClassCount {
		bufferPools[class].Put(b.storage)
	}
	b.storage = nil
}
