package migration

import "evac/internal/base/bufferpool"

// pooledBuffer has storage only between resize and release, so that an idle stream has none.
type pooledBuffer struct{ storage *bufferpool.Buffer }

// resize returns length bytes. Their content is undefined unless the buffer had that length before.
func (b *pooledBuffer) resize(length int) []byte {
	if b.storage == nil || cap(b.storage.Bytes) < length {
		b.release()
		b.storage = bufferpool.Acquire(length)
	}
	return b.storage.Bytes[:length]
}

// release invalidates the results of resize.
func (b *pooledBuffer) release() {
	b.storage.Release()
	b.storage = nil
}
