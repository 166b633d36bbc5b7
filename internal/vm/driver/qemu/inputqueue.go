package qemu

import (
	"encoding/binary"
	"slices"
)

const (
	maxQueuedBytes = 4 << 20
	// maxClosingFlowCount bounds the memory for flows, which are all forgotten when it is reached.
	maxClosingFlowCount = 1 << 16

	protocolTCP    = 6
	tcpHeaderBytes = 20
	tcpFlagFIN     = 1
	tcpFlagSYN     = 2
	tcpFlagRST     = 4
)

// inputQueue holds the frames that the guest has not taken yet. Segments that only end a TCP connection wait for all
// other frames: a guest that closes thousands of connections at once needs seconds for its peers' answers, and its other
// sessions would stall behind them. Neither data nor any other protocol is reordered.
type inputQueue struct {
	ordinary, teardown frameQueue
	// closingFlows holds the connections on which the guest has sent a FIN.
	closingFlows map[tcpFlow]struct{}
}

// tcpFlow identifies a connection of the guest.
type tcpFlow struct {
	peerAddress         uint32
	peerPort, guestPort uint16
}

type frameQueue struct {
	frames    [][]byte
	sizeBytes int
}

// parseSegment returns the TCP header of an IPv4 packet, or nil, and whether data follows it.
func parseSegment(packet []byte) (header []byte, hasData bool) {
	if len(packet) < ipHeaderBytes || packet[9] != protocolTCP || binary.BigEndian.Uint16(packet[6:])&0x3fff != 0 {
		return nil, false
	}
	if header = packet[min(int(packet[0]&0xf)*4, len(packet)):]; len(header) < tcpHeaderBytes {
		return nil, false
	}
	return header, len(header) > int(header[12]>>4)*4
}

// observeOutput takes the guest's IPv4 packets.
func (q *inputQueue) observeOutput(packets [][]byte) {
	for _, packet := range packets {
		if header, _ := parseSegment(packet); header != nil && header[13]&tcpFlagFIN != 0 {
			if len(q.closingFlows) == 0 || len(q.closingFlows) == maxClosingFlowCount {
				q.closingFlows = map[tcpFlow]struct{}{}
			}
			q.closingFlows[tcpFlow{binary.BigEndian.Uint32(packet[16:]), binary.BigEndian.Uint16(header[2:]), binary.BigEndian.Uint16(header)}] = struct{}{}
		}
	}
}

func (q *inputQueue) isTeardown(frame []byte) bool {
	packet := frame[ethernetHeaderBytes:]
	header, hasData := parseSegment(packet)
	if header == nil || hasData || binary.BigEndian.Uint16(frame[12:]) != etherTypeIPv4 {
		return false
	}
	flow := tcpFlow{binary.BigEndian.Uint32(packet[12:]), binary.BigEndian.Uint16(header), binary.BigEndian.Uint16(header[2:])}
	if header[13]&(tcpFlagSYN|tcpFlagFIN|tcpFlagRST) != 0 {
		delete(q.closingFlows, flow)
		return header[13]&tcpFlagSYN == 0
	}
	_, isClosing := q.closingFlows[flow]
	return isClosing
}

// pushFrame drops frame if its queue is full.
func (q *inputQueue) pushFrame(frame []byte) {
	queue := &q.ordinary
	if q.isTeardown(frame) {
		queue = &q.teardown
	}
	if queue.sizeBytes < maxQueuedBytes {
		queue.frames, queue.sizeBytes = append(queue.frames, frame), queue.sizeBytes+len(frame)
	}
}

// selectQueue returns the queue whose first frame is next, or nil.
func (q *inputQueue) selectQueue() *frameQueue {
	if len(q.ordinary.frames) > 0 {
		return &q.ordinary
	} else if len(q.teardown.frames) > 0 {
		return &q.teardown
	}
	return nil
}

func (q *frameQueue) removeFirst() {
	q.frames[0], q.frames, q.sizeBytes = nil, q.frames[1:], q.sizeBytes-len(q.frames[0])
}

// takeFrames empties the queue.
func (q *inputQueue) takeFrames() [][]byte {
	frames := slices.Concat(q.ordinary.frames, q.teardown.frames)
	q.ordinary, q.teardown = frameQueue{}, frameQueue{}
	return frames
}

// prependFrames exceeds the limit rather than drop a frame.
func (q *inputQueue) prependFrames(frames [][]byte) {
	for _, frame := range frames {
		q.ordinary.sizeBytes += len(frame)
	}
	q.ordinary.frames = slices.Concat(frames, q.ordinary.frames)
}
