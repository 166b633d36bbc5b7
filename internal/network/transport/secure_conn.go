package transport

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"evac/internal/network/linksched"
)

const (
	tlsRecordBytes = 16 << 10
	// socketBatchBytes is the amount of ciphertext that one system call should carry.
	socketBatchBytes   = 256 << 10
	batchCapacityBytes = socketBatchBytes + 2*tlsRecordBytes
)

var (
	recordPool = sync.Pool{New: func() any { return new([tlsRecordBytes]byte) }}
	batchPool  = sync.Pool{New: func() any { return new([batchCapacityBytes]byte) }}
)

// frameConn is an ordered, reliable channel for frames. It allows one reader and one writer.
type frameConn interface {
	readFrame() (frame, error)
	writeFrames(frames ...frame) error
	Close() error
}

// secureConn exchanges frames over TLS. It packs frames into full TLS records and records into
// large socket writes.
type secureConn struct {
	frameReader
	socket *batchSocket
	tls    *tls.Conn
	header []byte
}

// batchSocket is the socket under a tls.Conn, which by itself makes one system call per record.
type batchSocket struct {
	net.Conn
	// readBuffer is set by the reading goroutine once the connection has carried bulk data.
	readBuffer *bufio.Reader
	// onRead receives the estimated wire size of each read.
	onRead func(wireBytes int)

	// isBatching is set after the handshake. From then on Write only appends to batch, also for the
	// alerts that the reading goroutine generates.
	isBatching atomic.Bool
	mu         sync.Mutex
	batch      []byte
}

func newSecureConn(socket net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) *secureConn {
	c := &secureConn{socket: &batchSocket{Conn: socket}}
	c.tls = wrap(c.socket, config)
	c.source = c.tls
	return c
}

// Close closes the socket without a TLS alert, which could block. Frames delimit the data.
func (c *secureConn) Close() error { return c.socket.Close() }

func (c *secureConn) writeFrames(frames ...frame) (err error) {
	storage := recordPool.Get().(*[tlsRecordBytes]byte)
	defer recordPool.Put(storage)
	c.socket.isBatching.Store(true)
	record := storage[:0]
	for _, f := range frames {
		c.header = f.appendHeader(c.header[:0])
		if record, err = c.appendPlaintext(record, c.header); err != nil {
			return err
		}
		if record, err = c.appendPlaintext(record, f.payload); err != nil {
			return err
		}
	}
	if len(record) > 0 {
		if _, err := c.tls.Write(record); err != nil {
			return err
		}
	}
	return c.socket.flushBatch(1)
}

// appendPlaintext encrypts every full record of record+data and returns the remainder in record.
func (c *secureConn) appendPlaintext(record, data []byte) ([]byte, error) {
	for len(record)+len(data) >= tlsRecordBytes {
		length := tlsRecordBytes - len(record)
		full := data[:length]
		if len(record) > 0 {
			full = append(record, full...)
		}
		if _, err := c.tls.Write(full); err != nil {
			return nil, err
		}
		if err := c.socket.flushBatch(socketBatchBytes + tlsRecordBytes/2); err != nil {
			return nil, err
		}
		record, data = record[:0], data[length:]
	}
	return append(record, data...), nil
}

func (s *batchSocket) Read(buffer []byte) (length int, err error) {
	if s.readBuffer != nil {
		length, err = s.readBuffer.Read(buffer)
	} else {
		length, err = s.Conn.Read(buffer)
	}
	if s.onRead != nil && length > 0 {
		s.onRead(linksched.EstimateWireBytes(length))
	}
	return length, err
}

func (s *batchSocket) Write(data []byte) (int, error) {
	if !s.isBatching.Load() {
		return s.Conn.Write(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Most batches are one short record, which does not need a large buffer.
	if s.batch == nil && len(data) <= tlsRecordBytes {
		s.batch = recordPool.Get().(*[tlsRecordBytes]byte)[:0]
	} else if previous := s.batch; cap(previous) < min(len(previous)+len(data), batchCapacityBytes) {
		s.batch = append(batchPool.Get().(*[batchCapacityBytes]byte)[:0], previous...)
		releaseBatch(previous)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// flushBatch writes the batch if it has at least minLength bytes.
func (s *batchSocket) flushBatch(minLength int) error {
	s.mu.Lock()
	batch := s.batch
	if len(batch) < minLength {
		s.mu.Unlock()
		return nil
	}
	s.batch = nil
	s.mu.Unlock()
	_, err := s.Conn.Write(batch)
	releaseBatch(batch)
	return err
}

func releaseBatch(batch []byte) {
	switch storage := batch[:cap(batch)]; len(storage) {
	case tlsRecordBytes:
		recordPool.Put((*[tlsRecordBytes]byte)(storage))
	case batchCapacityBytes:
		batchPool.Put((*[batchCapacityBytes]byte)(storage))
	}
}
