package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxConsoleBytes = 256 << 10
	// migratedConsoleBytes is the part of the output that is worth its time in a pause.
	migratedConsoleBytes = 16 << 10
	consoleWriteTimeout  = 5 * time.Second
)

// consoleLog is the end of the serial output of one boot.
type consoleLog struct {
	// Offset is the number of bytes that precede Data.
	Offset int64  `cbor:"1,keyasint"`
	Data   []byte `cbor:"2,keyasint"`
}

func (l consoleLog) getSuffix(length int) consoleLog {
	excess := max(0, len(l.Data)-length)
	return consoleLog{Offset: l.Offset + int64(excess), Data: l.Data[excess:]}
}

// console implements driver.Console.
type console struct {
	connection *net.UnixConn
	socket     syscall.RawConn
	closed     chan struct{}

	mu     sync.Mutex
	log    consoleLog
	buffer [4096]byte
	// grown is closed and replaced when log changes.
	grown chan struct{}
}

func newConsole(connection *net.UnixConn) (*console, error) {
	socket, err := connection.SyscallConn()
	return &console{connection: connection, socket: socket, closed: make(chan struct{}), grown: make(chan struct{})}, err
}

// readAvailable moves the socket's content to the log. It returns true at the end of the output.
func (c *console) readAvailable(descriptor uintptr) bool {
	for {
		c.mu.Lock()
		length, err := unix.Read(int(descriptor), c.buffer[:])
		if length > 0 {
			c.setLogLocked(consoleLog{c.log.Offset, append(c.log.Data, c.buffer[:length]...)})
		}
		c.mu.Unlock()
		if length <= 0 {
			return !errors.Is(err, unix.EAGAIN)
		}
	}
}

func (c *console) setLogLocked(log consoleLog) {
	c.log = log.getSuffix(maxConsoleBytes)
	close(c.grown)
	c.grown = make(chan struct{})
}

func (c *console) recordOutput() {
	defer close(c.closed)
	_ = c.socket.Read(c.readAvailable) // It fails only after the instance has ended.
}

// saveLog must be called while the guest is stopped.
func (c *console) saveLog() consoleLog {
	_ = c.socket.Control(func(descriptor uintptr) { c.readAvailable(descriptor) })
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log.getSuffix(migratedConsoleBytes)
}

func (c *console) getOutputSuffix(length int) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return string(c.log.getSuffix(length).Data)
}

func (c *console) restoreLog(log consoleLog) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setLogLocked(log)
}

func (c *console) ReadConsole(ctx context.Context, offset int64) ([]byte, int64, error) {
	for {
		c.mu.Lock()
		log, grown := c.log, c.grown
		c.mu.Unlock()
		if start, end := max(offset, log.Offset), log.Offset+int64(len(log.Data)); start < end {
			return bytes.Clone(log.Data[start-log.Offset:]), end, nil
		}
		select {
		case <-grown:
		case <-c.closed:
			return nil, offset, errClosed
		case <-ctx.Done():
			return nil, offset, context.Cause(ctx)
		}
	}
}

func (c *console) WriteConsole(data []byte) error {
	err := c.connection.SetWriteDeadline(time.Now().Add(consoleWriteTimeout))
	if err == nil {
		_, err = c.connection.Write(data)
	}
	if err != nil {
		return fmt.Errorf("write %d bytes to the serial console: %w", len(data), err)
	}
	return nil
}
