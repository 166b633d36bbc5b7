package qemu

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxConsoleBytes = 256 << 10
	// migratedConsoleBytes is the part of the output that is worth its time in a pause.
	migratedConsoleBytes = 16 << 10
	// lastLineBytes holds the line with which Linux halts.
	lastLineBytes       = 512
	consoleWriteTimeout = 5 * time.Second
)

// consoleLog is the end of the serial output of one boot.
type consoleLog struct {
	// Offset is the position of Data in the output. It only grows during a boot.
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
	// lastLine holds the last lastLineBytes of the output for the next agent, and earlierOutput what the previous one left there.
	lastLine      *os.File
	earlierOutput []byte

	mu     sync.Mutex
	log    consoleLog
	buffer [4096]byte
	// grown is closed and replaced when log changes.
	grown chan struct{}
}

func newConsole(connection *net.UnixConn, lastLine *os.File) (c *console, err error) {
	c = &console{connection: connection, closed: make(chan struct{}), lastLine: lastLine, grown: make(chan struct{})}
	if c.earlierOutput, err = io.ReadAll(io.NewSectionReader(lastLine, 0, lastLineBytes)); err == nil {
		c.socket, err = connection.SyscallConn()
	}
	if len(c.earlierOutput) > 0 {
		// Readers still hold offsets of the earlier agent. A serial line sends less than a byte per nanosecond.
		c.log.Offset = time.Now().UnixNano()
	}
	return c, err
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
	_, _ = c.lastLine.WriteAt(c.getOutputSuffixLocked(lastLineBytes), 0) // It fails only after the instance has ended.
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
	return string(c.getOutputSuffixLocked(length))
}

func (c *console) getOutputSuffixLocked(length int) []byte {
	return consoleLog{Data: slices.Concat(c.earlierOutput, c.log.getSuffix(length).Data)}.getSuffix(length).Data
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
