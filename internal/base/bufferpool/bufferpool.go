// Package bufferpool reuses the large byte buffers of the data paths, which would otherwise be zeroed
// at each allocation and set the pace of garbage collections.
package bufferpool

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// Class n has a capacity of minCapacityBytes << n. That is a power of two and a sixteenth, for headers.
	minCapacityBytes = 4096 + 4096/16
	classCount       = 11
)

var pools [classCount]sync.Pool

// Buffer is reused after one Release for Acquire and one for each Retain. With fewer it is garbage collected.
type Buffer struct {
	// Bytes may be resliced or replaced.
	Bytes          []byte
	storage        []byte
	referenceCount atomic.Int32
}

func getClass(length int) int { return bits.Len(uint(max(length-1, 0) / minCapacityBytes)) }

// Acquire returns a buffer of length bytes, which hold the data of an earlier user.
func Acquire(length int) *Buffer {
	class := getClass(length)
	if class >= classCount {
		return &Buffer{Bytes: make([]byte, length)}
	}
	b, _ := pools[class].Get().(*Buffer)
	if b == nil {
		b = &Buffer{storage: make([]byte, minCapacityBytes<<class)}
	}
	b.Bytes = b.storage[:length]
	b.referenceCount.Store(1)
	return b
}

// Retain adds a reference for another user, and returns b. The caller must hold one.
func (b *Buffer) Retain() *Buffer {
	b.referenceCount.Add(1)
	return b
}

// Release follows the caller's last use of b and of its bytes. It accepts nil.
func (b *Buffer) Release() {
	if b == nil || b.storage == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("bufferpool: Release of a buffer without references")
	case count == 0:
		b.Bytes = nil
		pools[getClass(len(b.storage))].Put(b)
	}
}
