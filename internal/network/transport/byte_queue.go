package transport

import (
	"slices"

	"evac/internal/base/bufferpool"
)

// byteQueue holds bytes in pooled buffers. The producer may fill the result of getSpace without the
// lock, and then calls commitBytes. An empty queue holds no buffer.
type byteQueue struct {
	// The Bytes of each buffer are its unread part.
	buffers []*bufferpool.Buffer
	length  int
	// isFilling is set between getSpace and commitBytes.
	isFilling bool
}

// getSpace returns length contiguous bytes, so that a record can be decrypted into them.
func (q *byteQueue) getSpace(length int) []byte {
	q.isFilling = true
	if len(q.buffers) > 0 {
		if last := q.buffers[len(q.buffers)-1].Bytes; len(last)+length <= cap(last) {
			return last[len(last) : len(last)+length]
		}
	}
	added := bufferpool.Acquire(length)
	added.Bytes, q.buffers = added.Bytes[:0], append(q.buffers, added)
	return added.Bytes[:length]
}

func (q *byteQueue) commitBytes(length int) {
	last := q.buffers[len(q.buffers)-1]
	last.Bytes, q.length, q.isFilling = last.Bytes[:len(last.Bytes)+length], q.length+length, false
}

func (q *byteQueue) consumeBytes(buffer []byte) (totalLength int) {
	emptyCount := 0
	for q.length > 0 && totalLength < len(buffer) {
		first := q.buffers[emptyCount]
		length := copy(buffer[totalLength:], first.Bytes)
		totalLength, first.Bytes, q.length = totalLength+length, first.Bytes[length:], q.length-length
		if len(first.Bytes) == 0 && (emptyCount < len(q.buffers)-1 || !q.isFilling) {
			first.Release()
			emptyCount++
		}
	}
	q.buffers = slices.Delete(q.buffers, 0, emptyCount)
	return totalLength
}
