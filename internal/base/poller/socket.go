package poller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxTransferBytes bounds one Receive or Send, which cannot be preempted and delays the other descriptors.
	maxTransferBytes = 256 << 10
	// writePollTimeoutMS is how soon WriteWhenReady notices the end of its context.
	writePollTimeoutMS = 20
)

// GetShared returns the Poller of the process, which serves every Socket and is never closed.
var GetShared = sync.OnceValues(Start)

// Socket is a non-blocking socket that the Go runtime does not watch. The runtime would wake a thread whenever the
// peer reads or writes. Its methods are safe for concurrent use.
type Socket struct {
	file *os.File
	raw  syscall.RawConn
}

// TakeSocket moves the socket of connection to the result. It closes connection in any case.
func TakeSocket(connection *net.UnixConn) (*Socket, error) {
	defer connection.Close()
	source, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	if closeErr := source.Control(func(fd uintptr) { descriptor, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); closeErr != nil || err != nil {
		return nil, fmt.Errorf("duplicate a socket: %w", errors.Join(closeErr, err))
	}
	// The runtime watches a file that is non-blocking at its creation. The calls fail only for an invalid descriptor.
	_ = unix.SetNonblock(descriptor, false)
	s := &Socket{file: os.NewFile(uintptr(descriptor), "socket")}
	_ = unix.SetNonblock(descriptor, true)
	s.raw, _ = s.file.SyscallConn()
	return s, nil
}

// SyscallConn implements syscall.Conn. Only the Control method of the result is usable.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// Control calls use with the descriptor, unless the socket is closed.
func (s *Socket) Control(use func(descriptor uintptr)) error { return s.raw.Control(use) }

// HasInput reports whether the socket is open and has unread bytes.
func (s *Socket) HasInput() bool {
	var byteCount int
	_ = s.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return byteCount > 0
}

// Close does not end Serve, which keeps the descriptor open until it returns.
func (s *Socket) Close() error { return s.file.Close() }

// Serve has the shared Poller call handle whenever the socket is readable, until ctx ends. handle must not block. It can
// instead return work, which Serve then calls while nothing reads the socket. Serve returns the first error of such work.
func (s *Socket) Serve(ctx context.Context, handle func(descriptor uintptr) (work func() error)) (err error) {
	shared, err := GetShared()
	if err != nil {
		return err
	}
	if closeErr := s.Control(func(descriptor uintptr) {
		for err == nil {
			err = serveUntilWork(ctx, shared, descriptor, handle)
		}
	}); closeErr != nil {
		return closeErr
	}
	return err
}

func serveUntilWork(ctx context.Context, shared *Poller, descriptor uintptr, handle func(uintptr) func() error) error {
	pending := make(chan func() error, 1)
	unwatch, err := shared.Watch(int(descriptor), func() bool {
		work := handle(descriptor)
		if work != nil {
			pending <- work
		}
		return work == nil
	})
	if err != nil {
		return err
	}
	var work func() error
	select {
	case work = <-pending:
	case <-ctx.Done():
	}
	// Work that is returned must run, and the descriptor may be closed only after unwatch.
	if unwatch(); len(pending) > 0 {
		work = <-pending
	}
	if work != nil {
		err = work()
	}
	return cmp.Or(err, context.Cause(ctx))
}

// WriteWhenReady calls write at once, and again whenever the socket is writable, until write returns true or ctx ends.
func (s *Socket) WriteWhenReady(ctx context.Context, write func(descriptor uintptr) (isDone bool)) (err error) {
	if closeErr := s.Control(func(descriptor uintptr) {
		for err == nil && !write(descriptor) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, writePollTimeoutMS)
			err = context.Cause(ctx)
		}
	}); closeErr != nil {
		return closeErr
	}
	return err
}

// Receive reads from the descriptor of a Socket. It returns unix.EAGAIN if that has no input.
func Receive(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
}

// Send writes to the descriptor of a Socket. It returns unix.EAGAIN if that has no room.
func Send(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data)
}

// transferBytes makes a raw system call, which does not wake the runtime's monitor thread.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(min(len(buffer), maxTransferBytes)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
