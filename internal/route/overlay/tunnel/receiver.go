package tunnel

import (
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Receiver reads batches of messages from a socket, which must have no other reader. The messages are
// valid during the call of the handler. It is not safe for concurrent use.
type Receiver struct {
	socket     *Socket
	batch      datagramBatch
	plaintexts [batchSize][maxDatagramSize]byte
	controls   [batchSize][controlBufferBytes]byte
	messages   []Message
	// count and errno are the result of the last readDatagrams.
	count int
	errno syscall.Errno
}

// NewReceiver returns the reader of s.
func (s *Socket) NewReceiver() *Receiver {
	r := &Receiver{socket: s}
	r.batch.initialize()
	return r
}

// Receive passes batches of messages to handleBatch, in order of arrival, until the socket fails or
// is closed (net.ErrClosed). The messages are valid during the call. Only one goroutine may receive.
func (s *Socket) Receive(handleBatch func([]Message)) error {
	r := s.NewReceiver()
	for readDatagrams := r.readDatagrams; ; {
		if err := s.raw.Read(readDatagrams); err != nil {
			return err
		} else if r.errno != 0 {
			return fmt.Errorf("receive on overlay socket: %w", r.errno)
		}
		handleBatch(r.decodeDatagrams())
	}
}

// ReceiveQueued passes the messages that are in the socket to handleBatch, and waits for no others.
func (r *Receiver) ReceiveQueued(handleBatch func([]Message)) {
	for r.socket.raw.Control(func(fd uintptr) { r.readDatagrams(fd) }) == nil && r.errno == 0 {
		handleBatch(r.decodeDatagrams())
	}
}

// readDatagrams returns false if the socket is empty.
func (r *Receiver) readDatagrams(fd uintptr) bool {
	if r.socket.config.IsFenceSocket {
		for i := range r.batch.headers {
			r.batch.headers[i].header.Control = &r.controls[i][0]
			r.batch.headers[i].header.SetControllen(controlBufferBytes)
		}
	}
	r.count, r.errno = transferDatagrams(unix.SYS_RECVMMSG, fd, r.batch.headers[:])
	return r.errno != unix.EAGAIN
}

func (r *Receiver) decodeDatagrams() []Message {
	s, wireBytes := r.socket, 0
	r.messages = r.messages[:0]
	for i, header := range r.batch.headers[:r.count] {
		sealed := r.batch.buffers[i][:header.length]
		wireBytes += len(sealed) + wireOverheadBytes
		plaintext, from, err := s.opener.Open(r.plaintexts[i][:0], sealed)
		if err == nil {
			var arrivalTime time.Time
			if s.config.IsFenceSocket {
				arrivalTime = transport.ParseArrivalTime(r.controls[i][:header.header.Controllen])
			}
			r.messages, err = decodeMessages(r.messages, from, arrivalTime, plaintext)
		}
		if err != nil {
			s.invalidDatagramCount.Add(1)
		}
	}
	if s.config.Scheduler != nil {
		s.config.Scheduler.RecordReceived(linksched.ClassGuestIO, wireBytes)
	}
	return r.messages
}
