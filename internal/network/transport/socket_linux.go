package transport

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minRetransmissionTimeout replaces the default of 200 ms, for which a lost packet stalls a disk write
// or a cutover. It exceeds the 40 ms by which Linux delays an acknowledgment.
const minRetransmissionTimeout = 50 * time.Millisecond

// maxRawTransferBytes is the largest buffer for a raw system call, which cannot be preempted.
//
// Heartbeats use raw system calls because an ordinary one wakes the Go runtime's monitor thread,
// which then polls every 20 us. That was the largest cost of an idle agent. The sockets are
// non-blocking, so these calls neither sleep nor fail with EINTR.
const maxRawTransferBytes = 32 << 10

// controlSocket runs function unless the socket is closed.
func controlSocket(conn syscall.Conn, function func(descriptor int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { function(int(descriptor)) })
	}
}

// tuneSocket applies optimizations that need Linux 6.15.
func tuneSocket(conn *net.TCPConn) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	})
}

// limitRetransmissionTimeout needs Linux 6.15 too.
func limitRetransmissionTimeout(conn *net.TCPConn, limit time.Duration) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(limit.Milliseconds()))
	})
}

func getAckState(conn *net.TCPConn) (state ackState) {
	controlSocket(conn, func(descriptor int) {
		var info unix.TCPInfo
		length := uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
		if errno == 0 {
			state = ackState{
				isKnown:        info.State == unix.BPF_TCP_ESTABLISHED,
				hasPendingData: info.Unacked > 0 || info.Notsent_bytes > 0,
				retryCount:     int(max(info.Retransmits, info.Probes)),
				silence:        time.Duration(info.Last_ack_recv) * time.Millisecond,
			}
		}
	})
	return state
}

// transferBytes calls read or write on a non-blocking socket, and waits until it is ready.
func transferBytes(trap uintptr, waitUntilReady func(func(uintptr) bool) error, buffer []byte) (int, error) {
	var length uintptr
	var errno syscall.Errno
	err := waitUntilReady(func(descriptor uintptr) bool {
		length, _, errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		return errno != unix.EAGAIN
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}

func readSocket(conn *net.TCPConn, buffer []byte) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil || len(buffer) == 0 || len(buffer) > maxRawTransferBytes {
		return conn.Read(buffer)
	}
	length, err := transferBytes(unix.SYS_READ, raw.Read, buffer)
	if length == 0 && err == nil {
		err = io.EOF
	}
	return length, err
}

func writeSocket(conn *net.TCPConn, data []byte) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil || len(data) == 0 || len(data) > maxRawTransferBytes {
		return conn.Write(data)
	}
	length, err := transferBytes(unix.SYS_WRITE, raw.Write, data)
	if err != nil || length == len(data) {
		return length, err
	}
	remainingLength, err := conn.Write(data[length:])
	return length + remainingLength, err
}
