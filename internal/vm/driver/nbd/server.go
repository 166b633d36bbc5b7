// Package nbd serves a driver.BlockDevice over the Network Block Device protocol.
//
// The server implements fixed newstyle negotiation and simple replies, with one export under
// every name. It has no authentication, so its connections must be private.
//
//   - A write is durable when it is acknowledged. FLUSH and FUA therefore have nothing to do.
//   - TRIM and WRITE_ZEROES both discard a range of any length. NO_HOLE has nothing to do, because
//     a disk's space is reserved at its full size.
//   - The minimum block size is advertised as driver.BlockSize. Other requests fail with EINVAL.
//   - An error of the device is reported as EIO. ENOSPC is reserved for requests that Suspend
//     interrupted, which the client should issue again.
//   - A connection holds at most maxPendingRequests requests of maxRequestBytes each.
package nbd

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"evac/internal/base/bufferpool"
	"evac/internal/vm/driver"
)

const (
	maxRequestBytes    = 2 << 20
	maxPendingRequests = 32
	// maxDiscardedBytes is the longest write that the protocol expects to fail without a disconnect.
	maxDiscardedBytes = 32 << 20

	requestMagic = 0x25609513
	replyMagic   = 0x67446698

	commandRead        = 0
	commandWrite       = 1
	commandDisconnect  = 2
	commandFlush       = 3
	commandTrim        = 4
	commandWriteZeroes = 6

	commandFlagFUA    = 1
	commandFlagNoHole = 2

	errorIO      = 5
	errorInvalid = 22
	errorNoSpace = 28
)

type request struct {
	Magic          uint32
	Flags, Command uint16
	Cookie, Offset uint64
	Length         uint32
}

// Server is safe for concurrent use.
type Server struct {
	device    driver.BlockDevice
	sizeBytes uint64

	mu sync.Mutex
	// active ends at Suspend and is replaced by Resume.
	active  context.Context
	suspend context.CancelFunc
}

// NewServer returns a server for a device of sizeBytes, which is a multiple of driver.BlockSize.
func NewServer(device driver.BlockDevice, sizeBytes int64) *Server {
	s := &Server{device: device, sizeBytes: uint64(sizeBytes)}
	s.active, s.suspend = context.WithCancel(context.Background())
	return s
}

// Suspend fails pending and later reads, writes and discards with ENOSPC, until Resume. A client can thus
// drain its queue while the device is stalled. An interrupted write may still take effect.
func (s *Server) Suspend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspend()
}

// Resume ends a suspension.
func (s *Server) Resume() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active.Err() != nil {
		s.active, s.suspend = context.WithCancel(context.Background())
	}
}

// ServeConnection serves and then closes connection. It returns when no call of the device is in
// progress, with nil if the client disconnected in an orderly way.
func (s *Server) ServeConnection(ctx context.Context, connection net.Conn) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	reader := bufio.NewReaderSize(connection, 64<<10)
	err := s.negotiateExport(reader, connection)
	if err == nil {
		err = s.serveRequests(ctx, reader, connection)
	}
	if errors.Is(err, errAborted) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *Server) serveRequests(ctx context.Context, reader io.Reader, connection net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var handlers sync.WaitGroup
	var writeMu sync.Mutex
	slots := make(chan struct{}, maxPendingRequests)
	for {
		next, data, err := readRequest(reader)
		if err != nil {
			cancel()
			connection.Close()
		}
		if err != nil || next.Command == commandDisconnect {
			handlers.Wait()
			return err
		}
		slots <- struct{}{}
		handlers.Go(func() {
			defer func() { <-slots }()
			payload, errorCode := s.executeRequest(ctx, next, data)
			data.Release()
			header := binary.BigEndian.AppendUint32(make([]byte, 0, 16), replyMagic)
			header = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(header, errorCode), next.Cookie)
			reply := net.Buffers{header}
			if len(payload) > 0 {
				reply = append(reply, payload)
			}
			writeMu.Lock()
			defer writeMu.Unlock()
			if _, err := reply.WriteTo(connection); err != nil {
				cancel()
				connection.Close()
			}
		})
	}
}

// readRequest returns the next request and, for a write of at most maxRequestBytes, its data.
func readRequest(reader io.Reader) (next request, data *bufferpool.Buffer, err error) {
	if err := binary.Read(reader, binary.BigEndian, &next); err != nil {
		return next, nil, err
	}
	if next.Magic != requestMagic {
		return next, nil, fmt.Errorf("NBD request has magic %#x, expected %#x", next.Magic, requestMagic)
	}
	if next.Command != commandWrite {
		return next, nil, nil
	}
	if next.Length > maxDiscardedBytes {
		return next, nil, fmt.Errorf("NBD write of %d bytes exceeds the limit of %d", next.Length, maxDiscardedBytes)
	}
	if next.Length > maxRequestBytes {
		_, err = io.CopyN(io.Discard, reader, int64(next.Length))
		return next, nil, err
	}
	data = bufferpool.Acquire(int(next.Length))
	_, err = io.ReadFull(reader, data.Bytes)
	return next, data, err
}

// isValidRequest checks a request that accesses the device.
func (s *Server) isValidRequest(r request) bool {
	length, maxLength, validFlags := uint64(r.Length), s.sizeBytes, uint16(commandFlagFUA)
	switch r.Command {
	case commandRead, commandWrite:
		maxLength = min(maxRequestBytes, s.sizeBytes)
	case commandWriteZeroes:
		validFlags |= commandFlagNoHole
	case commandTrim:
	default:
		return false
	}
	// QEMU aligns every request but a discard.
	isAligned := r.Command == commandTrim || r.Offset%driver.BlockSize == 0 && length%driver.BlockSize == 0
	return r.Flags&^validFlags == 0 && isAligned && length > 0 && length <= maxLength && r.Offset <= s.sizeBytes-length
}

func (s *Server) executeRequest(ctx context.Context, r request, data *bufferpool.Buffer) (payload []byte, errorCode uint32) {
	if r.Command == commandFlush {
		return nil, 0
	}
	if !s.isValidRequest(r) {
		return nil, errorInvalid
	}
	s.mu.Lock()
	active := s.active
	s.mu.Unlock()
	if active.Err() != nil {
		return nil, errorNoSpace
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(active, cancel)()
	var err error
	switch r.Command {
	case commandWrite:
		err = s.device.WriteAt(ctx, data.Bytes, int64(r.Offset))
	case commandTrim, commandWriteZeroes:
		// A partial block keeps its data, which the NBD protocol permits for a trim.
		start := (int64(r.Offset) + driver.BlockSize - 1) / driver.BlockSize * driver.BlockSize
		if end := (int64(r.Offset) + int64(r.Length)) / driver.BlockSize * driver.BlockSize; start < end {
			err = s.device.DiscardRange(ctx, start, end-start)
		}
	default:
		payload = make([]byte, r.Length)
		err = s.device.ReadAt(ctx, payload, int64(r.Offset))
	}
	switch {
	case err == nil:
		return payload, 0
	case active.Err() != nil:
		return nil, errorNoSpace
	}
	return nil, errorIO
}
