package arena

import "encoding/binary"

// linkSize is the size of the index of the next chunk, which starts every chunk.
const linkSize = 4

// Pool stores byte queues in linked chunks of equal size. Chunk indexes start at 1. Freed chunks
// are reused in LIFO order, so a steady load dirties few pages.
type Pool struct {
	state       *poolState
	chunks      []byte
	chunkSize   int
	payloadSize int
	chunkCount  int
}

type poolState struct {
	freeHead     uint32
	highestIndex uint32 // Chunks above this index have never been used.
	usedCount    uint32
}

// Queue is a sequence of bytes in a Pool. An empty Queue holds no chunk.
type Queue struct {
	head, tail uint32
	start      uint32 // Offset of the first byte in the payload of head.
	length     uint32
}

// GetLength returns the number of bytes in the queue.
func (q *Queue) GetLength() int { return int(q.length) }

// NewPool returns a view of a pool whose chunks hold at least capacityBytes of payload.
func NewPool(layout *Layout, capacityBytes, chunkSize int) *Pool {
	pool := &Pool{state: Allocate[poolState](layout), chunkSize: chunkSize, payloadSize: chunkSize - linkSize}
	pool.chunkCount = pool.countChunks(capacityBytes)
	pool.chunks = AllocateSlice[byte](layout, pool.chunkCount*chunkSize)
	return pool
}

// GetFreeBytes returns a number of bytes by which any one queue can grow.
func (p *Pool) GetFreeBytes() int { return (p.chunkCount - int(p.state.usedCount)) * p.payloadSize }

// GetUsedBytes returns the payload capacity of the chunks that queues hold.
func (p *Pool) GetUsedBytes() int { return int(p.state.usedCount) * p.payloadSize }

// GetTouchedBytes returns the size of the chunks that have ever been used.
func (p *Pool) GetTouchedBytes() int { return int(p.state.highestIndex) * p.chunkSize }

// WriteAt stores data at offset, extending the queue as needed. Bytes that it skips have
// unspecified values. If the pool is exhausted, it changes nothing and returns false.
func (p *Pool) WriteAt(queue *Queue, offset int, data []byte) bool {
	if len(data) == 0 {
		return true
	}
	length := max(offset+len(data), int(queue.length))
	heldCount := p.countChunks(int(queue.start + queue.length))
	missingCount := p.countChunks(int(queue.start)+length) - heldCount
	if missingCount > p.chunkCount-int(p.state.usedCount) {
		return false
	}
	index, position := queue.head, int(queue.start)+offset
	if tailStart := (heldCount - 1) * p.payloadSize; heldCount > 0 && position >= tailStart {
		index, position = queue.tail, position-tailStart
	}
	for range missingCount {
		p.appendChunk(queue)
	}
	if heldCount == 0 {
		index = queue.head
	}
	queue.length = uint32(length)
	for index, position = p.seekChunk(index, position); len(data) > 0; index, position = p.getNext(index), 0 {
		data = data[copy(p.getChunk(index)[linkSize+position:], data):]
	}
	return true
}

// Append is WriteAt at the end of the queue.
func (p *Pool) Append(queue *Queue, data []byte) bool {
	return p.WriteAt(queue, int(queue.length), data)
}

// ReadAt fills data from offset. The range must lie inside the queue.
func (p *Pool) ReadAt(queue *Queue, offset int, data []byte) {
	if len(data) == 0 {
		return
	}
	index, position := p.seekChunk(queue.head, int(queue.start)+offset)
	for ; len(data) > 0; index, position = p.getNext(index), 0 {
		data = data[copy(data, p.getChunk(index)[linkSize+position:]):]
	}
}

// Discard removes the first byteCount bytes, which must not exceed the queue's length.
func (p *Pool) Discard(queue *Queue, byteCount int) {
	position := int(queue.start) + byteCount
	releasedCount := position / p.payloadSize
	queue.length -= uint32(byteCount)
	if queue.length == 0 {
		releasedCount = p.countChunks(position)
	}
	for range releasedCount {
		index := queue.head
		queue.head = p.getNext(index)
		p.setNext(index, p.state.freeHead)
		p.state.freeHead = index
		p.state.usedCount--
	}
	queue.start = uint32(position % p.payloadSize)
	if queue.length == 0 {
		*queue = Queue{}
	}
}

// Clear removes all bytes of the queue.
func (p *Pool) Clear(queue *Queue) { p.Discard(queue, int(queue.length)) }

// Truncate removes the bytes from offset length on. length must not exceed the queue's length.
func (p *Pool) Truncate(queue *Queue, length int) {
	if length == 0 {
		p.Clear(queue)
		return
	}
	end := int(queue.start) + length
	tail, _ := p.seekChunk(queue.head, end-1)
	if removedBytes := int(queue.start+queue.length) - p.countChunks(end)*p.payloadSize; removedBytes > 0 {
		p.Clear(&Queue{head: p.getNext(tail), length: uint32(removedBytes)})
	}
	queue.tail, queue.length = tail, uint32(length)
}

func (p *Pool) appendChunk(queue *Queue) {
	index := p.state.freeHead
	if index != 0 {
		p.state.freeHead = p.getNext(index)
	} else {
		p.state.highestIndex++
		index = p.state.highestIndex
	}
	p.state.usedCount++
	if queue.head == 0 {
		queue.head = index
	} else {
		p.setNext(queue.tail, index)
	}
	queue.tail = index
}

func (p *Pool) seekChunk(index uint32, position int) (uint32, int) {
	for ; position >= p.payloadSize; position -= p.payloadSize {
		index = p.getNext(index)
	}
	return index, position
}

func (p *Pool) countChunks(byteCount int) int { return (byteCount + p.payloadSize - 1) / p.payloadSize }

func (p *Pool) getChunk(index uint32) []byte {
	end := int(index) * p.chunkSize
	return p.chunks[end-p.chunkSize : end]
}

func (p *Pool) getNext(index uint32) uint32 { return binary.LittleEndian.Uint32(p.getChunk(index)) }
func (p *Pool) setNext(index, next uint32)  { binary.LittleEndian.PutUint32(p.getChunk(index), next) }
