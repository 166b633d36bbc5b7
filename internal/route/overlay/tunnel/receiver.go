package tunnel

import (
	"encoding/binary"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// receiveBatchSize is the number of buffers in one recvmmsg call.
	receiveBatchSize = 16
	// maxMergedBytes bounds the datagrams that GRO merges into one buffer.
	maxMergedBytes = 64 << 10
	// maxBacklogBytes is the amount of datagrams from which an agent stops reading and serves its guests.
	maxBacklogBytes = 128 << 10
	// controlBufferBytes holds one timestamp or one segment size.
	controlBufferBytes = unix.SizeofCmsghdr + 16
)

// Receiver reads one queue of a socket, which must have no other reader. Messages are valid during the
// call of their handler. It is not safe for concurrent use.
type Receiver struct {
	socket *Socket
	queue  *udpSocket
	writer *Writer

	headers  [receiveBatchSize]messageHeader
	vectors  [receiveBatchSize]unix.Iovec
	controls [receiveBatchSize][controlBufferBytes]byte
	buffers  *[receiveBatchSize][maxMergedBytes]byte
	// count and errno are the result of the last readDatagrams.
	count int
	errno syscall.Errno
	// tryRead is readDatagrams, bound once because a closure allocates.
	tryRead func(fd uintptr)

	// plaintexts holds the payloads of messages.
	plaintexts []byte
	messages   []Message
	// dueTime is the time on readClock before which packets wait in messages, and hasTimer is set if timer covers it.
	dueTime  time.Duration
	hasTimer bool
	timer    *timer
}

// NewReceiver returns the reader of a queue.
func (s *Socket) NewReceiver(queueIndex int) *Receiver {
	r := &Receiver{socket: s, queue: s.sockets[queueIndex], writer: s.writers[queueIndex], timer: s.receiveTimers[queueIndex], buffers: new([receiveBatchSize][maxMergedBytes]byte), plaintexts: make([]byte, 0, maxMergedBytes)}
	r.tryRead = r.readDatagrams
	for i := range r.headers {
		r.vectors[i].Base = &r.buffers[i][0]
		r.vectors[i].SetLen(maxMergedBytes)
		r.headers[i].header.Iov, r.headers[i].header.Control = &r.vectors[i], &r.controls[i][0]
		r.headers[i].header.SetIovlen(1)
	}
	return r
}

// GetDescriptor returns the descriptor to poll. It is valid until the socket is closed.
func (r *Receiver) GetDescriptor() int { return r.queue.fd }

// ReceiveBatch passes one batch to handleBatch, without waiting. It returns false if that has emptied the queue.
//
// The batch of an agent grows with its backlog, up to maxBacklogBytes, and its output is then packed. An agent pays for each guest and each
// datagram of a round, so one that lacks CPU time catches up only if its rounds get larger.
func (r *Receiver) ReceiveBatch(handleBatch func([]Message)) (hasMore bool) {
	wireBytes, hasInput := r.readBatch(handleBatch)
	if !hasInput {
		return false
	}
	hasMore = r.count == receiveBatchSize
	if hasMore && r.socket.config.Role == RoleAgent {
		r.socket.intervals.recordBacklog(readClock())
		for totalBytes := wireBytes; hasMore && totalBytes < maxBacklogBytes; totalBytes += wireBytes {
			wireBytes, hasInput = r.readBatch(handleBatch)
			hasMore = hasInput && r.count == receiveBatchSize
		}
	}
	if delay := r.dueTime - readClock(); delay <= 0 || slices.ContainsFunc(r.messages, func(message Message) bool { return message.Kind != KindToGuest }) {
		r.flushMessages(handleBatch)
	} else if !r.hasTimer {
		r.hasTimer = true
		r.timer.setDelay(delay)
	}
	return hasMore
}

// readBatch adds the result of one system call to r.messages.
func (r *Receiver) readBatch(handleBatch func([]Message)) (wireBytes int, hasInput bool) {
	if r.queue.raw.Control(r.tryRead) != nil || r.errno != 0 {
		return 0, false
	}
	return r.decodeDatagrams(handleBatch), true
}

// PostponePackets makes the packets of the next duration wait for one batch, unless another record follows them or they fill the
// buffer. The owner must then call HandleTimer whenever the timer's descriptor is readable.
func (r *Receiver) PostponePackets(duration time.Duration) { r.dueTime = readClock() + duration }

// GetTimerDescriptor returns the descriptor to poll. It is valid until the socket is closed.
func (r *Receiver) GetTimerDescriptor() int { return r.timer.fd }

// HandleTimer passes the postponed packets to handleBatch.
func (r *Receiver) HandleTimer(handleBatch func([]Message)) {
	if r.hasTimer {
		r.flushMessages(handleBatch)
	}
}

func (r *Receiver) readDatagrams(fd uintptr) {
	for i := range r.headers {
		r.headers[i].header.SetControllen(controlBufferBytes)
	}
	r.count, r.errno = transferDatagrams(unix.SYS_RECVMMSG, fd, r.headers[:])
}

func (r *Receiver) decodeDatagrams(handleBatch func([]Message)) (wireBytes int) {
	datagramCount := 0
	for i := range r.count {
		buffer, control := r.buffers[i][:r.headers[i].length], r.controls[i][:r.headers[i].header.Controllen]
		var arrivalTime time.Time
		segmentSize := len(buffer)
		if r.socket.config.Role == RoleFence {
			arrivalTime = transport.ParseArrivalTime(control)
		} else if len(control) >= unix.CmsgLen(4) { // UDP_GRO is the only control message that is enabled.
			segmentSize = int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
		}
		for segment := range slices.Chunk(buffer, max(segmentSize, 1)) {
			if len(r.plaintexts)+len(segment) > cap(r.plaintexts) {
				r.flushMessages(handleBatch)
			}
			wireBytes, datagramCount = wireBytes+len(segment)+wireOverheadBytes, datagramCount+1
			r.decodeDatagram(segment[channelSize:], arrivalTime)
		}
	}
	r.socket.intervals.receivedCount.Add(int64(datagramCount))
	r.socket.intervals.updateInterval(readClock())
	if scheduler := r.socket.config.Scheduler; scheduler != nil {
		scheduler.RecordReceived(linksched.ClassGuestIO, wireBytes)
	}
	return wireBytes
}

func (r *Receiver) decodeDatagram(sealed []byte, arrivalTime time.Time) {
	previousCount := len(r.messages)
	plaintexts, from, err := r.socket.opener.Open(r.plaintexts, sealed)
	if err == nil {
		r.messages, err = decodeMessages(r.messages, from, arrivalTime, plaintexts[len(r.plaintexts):])
	}
	if err != nil {
		r.socket.invalidDatagramCount.Add(1)
		return
	}
	if len(r.messages) > previousCount {
		r.writer.receivedCounts[r.messages[len(r.messages)-1].Kind].Add(1)
	}
	if r.socket.config.Role == RoleAgent {
		if queue := r.socket.queues.getQueue(from); queue != nil {
			queue.peerInterval.Store(int64(getRequestedInterval(plaintexts[len(r.plaintexts):])))
		}
	}
	r.plaintexts = plaintexts
}

// handlePathMessage returns false if message is not about the path MTU.
func (r *Receiver) handlePathMessage(message Message) bool {
	if message.Kind != kindPathProbe && message.Kind != kindPathAck || len(message.Payload) < 2 {
		return false
	}
	if message.Kind == kindPathProbe {
		r.writer.AppendControl(message.From, Record{Kind: kindPathAck, Epoch: message.Epoch, Payload: message.Payload[:2]})
	} else if queue := r.socket.queues.getQueue(message.From); queue != nil {
		queue.mu.Lock()
		defer queue.mu.Unlock()
		queue.path.recordAcknowledgement(message.Epoch, int(binary.LittleEndian.Uint16(message.Payload)))
	}
	return true
}

func (r *Receiver) flushMessages(handleBatch func([]Message)) {
	if r.dueTime = 0; r.hasTimer {
		r.hasTimer = false
		r.timer.clearExpiry()
	}
	count := len(r.messages)
	if r.messages = slices.DeleteFunc(r.messages, r.handlePathMessage); len(r.messages) < count {
		r.writer.Flush()
	}
	handleBatch(r.messages)
	r.plaintexts, r.messages = r.plaintexts[:0], r.messages[:0]
}
