package migration

import "evac/internal/base/bufferpool"

// pooledBuffer has storage only between resizeStorage and releaseStorage, so that an idle stream has none.
type pooledBuffer struct{ storage *bufferpool.Buffer }

// resizeStorage returns length bytes. Their content is undefined unless the buffer had that length before.
func (b *pooledBuffer) resizeStorage(length int) []byte {
	if b.storage == nil || cap(b.storage.Bytes) < length {
		b.releaseStorage()
		b.storage = bufferpool.Acquire(length)
	}
	return b.storage.Bytes[:length]
}

// releaseStorage invalidates the results of resizeStorage.
func (b *pooledBuffer) releaseStorage() {
	b.storage.Release()
	b.storage = nil
}
