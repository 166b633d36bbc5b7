package guest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/guest/protocol"
)

// flushThresholdBytes is the amount of output at which the next frame first flushes the buffer.
const flushThresholdBytes = 32 << 10

// link is the guest's end of the socket to the driver. It waits in the Go network poller and
// makes only raw, non-blocking system calls, which do not wake the runtime's monitor thread.
type link struct {
	// file is an epoll instance that watches descriptor only for input. The runtime's poller would also watch it for
	// output, and so wake the guest whenever the driver reads.
	file       *os.File
	descriptor uintptr
	connection syscall.RawConn
	decoder    protocol.Decoder
	deadline   time.Time
	output     []byte
	err        error // The first I/O error.

	// readCallback is tryRead, which would allocate if it were created per call.
	readCallback func(uintptr) bool
}

// errDisconnected is the class of I/O errors, each of which means that the driver's process has ended.
var errDisconnected = errors.New("the driver has closed the socket")

func openLink() (*link, error) {
	l := &link{output: make([]byte, 0, flushThresholdBytes+protocol.MaximumFrameSize)}
	l.readCallback = l.tryRead
	return l, l.setSocket(protocol.SocketDescriptor)
}

// setSocket discards the partial frames of the previous socket.
func (l *link) setSocket(descriptor int) (err error) {
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return fmt.Errorf("make the driver socket non-blocking: %w", err)
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	if err != nil {
		return fmt.Errorf("watch the driver socket: %w", err)
	}
	l.descriptor, l.file = uintptr(descriptor), os.NewFile(uintptr(epoll), "driver")
	l.decoder, l.deadline, l.output, l.err = protocol.Decoder{}, time.Time{}, l.output[:0], nil
	l.connection, err = l.file.SyscallConn()
	return err
}

// waitForDriver continues with the socket of the driver that adopts the guest, and returns the payload of its
// message. It returns io.EOF if no driver can do so any more.
func (l *link) waitForDriver() ([]byte, error) {
	_, _ = l.file.Close(), unix.Close(int(l.descriptor))
	data, control := make([]byte, 4096), make([]byte, unix.CmsgSpace(4))
	dataSize, controlSize, _, _, err := unix.Recvmsg(protocol.AdoptionDescriptor, data, control, 0)
	for errors.Is(err, unix.EINTR) {
		dataSize, controlSize, _, _, err = unix.Recvmsg(protocol.AdoptionDescriptor, data, control, 0)
	}
	if err != nil || dataSize == 0 {
		return nil, io.EOF
	}
	var descriptors []int
	if messages, err := unix.ParseSocketControlMessage(control[:controlSize]); err == nil && len(messages) == 1 {
		descriptors, _ = unix.ParseUnixRights(&messages[0]) // The length is checked below.
	}
	if len(descriptors) != 1 || dataSize < protocol.HeaderSize {
		return nil, fmt.Errorf("adoption message has %d bytes and %d descriptors, expected a frame and one descriptor", dataSize, len(descriptors))
	}
	return data[protocol.HeaderSize:dataSize], l.setSocket(descriptors[0])
}

// receiveBytes returns when it has added bytes to the decoder, or at or before a non-zero deadline.
func (l *link) receiveBytes(deadline time.Time) error {
	// An earlier deadline is left in effect: a spurious return costs less than a timer update per packet.
	if !deadline.IsZero() && (l.deadline.IsZero() || deadline.Before(l.deadline)) {
		if err := l.setDeadline(deadline); err != nil {
			return err
		}
	}
	err := l.connection.Read(l.readCallback)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		l.tryRead(0) // Input takes precedence over timers.
		err = l.setDeadline(time.Time{})
	}
	if err != nil {
		return err
	}
	return l.err
}

func (l *link) setDeadline(deadline time.Time) error {
	l.deadline = deadline
	return l.file.SetReadDeadline(deadline)
}

// tryRead ignores its argument, the descriptor of file.
func (l *link) tryRead(uintptr) (isDone bool) {
	buffer := l.decoder.GetBuffer()
	count, _, errno := unix.RawSyscall(unix.SYS_READ, l.descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	switch {
	case errno == unix.EAGAIN:
		return false
	case errno != 0, count == 0:
		l.err = errDisconnected
	default:
		l.decoder.CommitBytes(int(count))
	}
	return true
}

// appendFrame returns the uninitialized payload of a new frame.
func (l *link) appendFrame(kind protocol.Kind, payloadSize int) []byte {
	if len(l.output) >= flushThresholdBytes {
		_ = l.flushOutput() // The flush at the end of the iteration returns the error.
	}
	l.output = protocol.AppendHeader(l.output, kind, payloadSize)
	l.output = l.output[:len(l.output)+payloadSize]
	return l.output[len(l.output)-payloadSize:]
}

func (l *link) flushOutput() error {
	for rest := l.output; len(rest) > 0 && l.err == nil; {
		count, _, errno := unix.RawSyscall(unix.SYS_WRITE, l.descriptor, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
		switch errno {
		case unix.EAGAIN:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(l.descriptor), Events: unix.POLLOUT}}, -1) // After an error, the write is repeated.
		case 0:
			rest = rest[count:]
		default:
			l.err = errDisconnected
		}
	}
	l.output = l.output[:0]
	return l.err
}
