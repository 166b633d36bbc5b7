package overlay

const (
	// maxHeldBytes is 3 s of input at 20,000 small requests and acknowledgements per second.
	maxHeldBytes   = 16 << 20
	holdChunkBytes = 64 << 10
)

// holdQueue copies packets into large chunks. The zero value is empty.
type holdQueue struct {
	packets   [][]byte
	byteCount int
	chunk     []byte
}

// pushPacket returns false if the queue is full.
func (q *holdQueue) pushPacket(packet []byte) bool {
	if q.byteCount+len(packet) > maxHeldBytes {
		return false
	}
	if len(q.chunk) < len(packet) {
		q.chunk = make([]byte, holdChunkBytes)
	}
	length := copy(q.chunk, packet)
	q.packets = append(q.packets, q.chunk[:length:length])
	q.chunk = q.chunk[length:]
	q.byteCount += length
	return true
}

// takePackets empties the queue and returns its packets in order.
func (q *holdQueue) takePackets() [][]byte {
	packets := q.packets
	*q = holdQueue{}
	return packets
}
