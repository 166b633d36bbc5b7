package transport

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpRTOMaxMilliseconds is the socket option TCP_RTO_MAX_MS of Linux 6.15.
const tcpRTOMaxMilliseconds = 44

// controlSocket runs function unless the socket is closed.
func controlSocket(conn syscall.Conn, function func(descriptor int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { function(int(descriptor)) })
	}
}

// tuneSocket applies optimizations that the kernel may lack or forbid.
func tuneSocket(conn *net.TCPConn) {
	controlSocket(conn, func(descriptor int) {
		// Limits the retransmission backoff, so that a connection resumes soon after a partition.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, 1000)
	})
}

func getAckState(conn *net.TCPConn) (state ackState) {
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = ackState{
				hasPendingData: info.Unacked > 0 || info.Notsent_bytes > 0,
				retryCount:     int(max(info.Retransmits, info.Probes)),
				silence:        time.Duration(info.Last_ack_recv) * time.Millisecond,
			}
		}
	})
	return state
}

// systemPacketConn adds receive timestamps and never blocks on a full send buffer.
type systemPacketConn struct {
	*net.UDPConn
	controlMessages [64]byte // used by the one reader
}

func newSystemPacketConn(conn *net.UDPConn) net.PacketConn {
	controlSocket(conn, func(descriptor int) {
		// Without timestamps, readWithTimestamp falls back to the current time.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
	})
	// Packets to unresolved neighbors stay charged to the socket, so dead peers must not fill it.
	const bufferBytes = 4 << 20
	_, _ = conn.SetReadBuffer(bufferBytes), conn.SetWriteBuffer(bufferBytes)
	return &systemPacketConn{UDPConn: conn}
}

func (c *systemPacketConn) WriteTo(data []byte, address net.Addr) (length int, err error) {
	destination := address.(*net.UDPAddr)
	var socketAddress unix.Sockaddr = &unix.SockaddrInet6{Port: destination.Port, Addr: destination.AddrPort().Addr().As16()}
	if ip := destination.IP.To4(); ip != nil {
		socketAddress = &unix.SockaddrInet4{Port: destination.Port, Addr: [4]byte(ip)}
	}
	err = net.ErrClosed
	controlSocket(c, func(descriptor int) {
		length, err = unix.SendmsgN(descriptor, data, nil, socketAddress, unix.MSG_DONTWAIT)
	})
	return length, err
}

func (c *systemPacketConn) readWithTimestamp(buffer []byte) (int, net.Addr, time.Time, error) {
	length, controlLength, _, source, err := c.ReadMsgUDP(buffer, c.controlMessages[:])
	now := time.Now()
	if err != nil || controlLength < unix.SizeofCmsghdr {
		return length, source, now, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(c.controlMessages[:controlLength])
	if err == nil && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16 {
		timestamp := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		now = now.Add(-max(now.Sub(timestamp), 0)) // keeps the monotonic reading
	}
	return length, source, now, nil
}
