package transport

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// systemPacketConn adds receive timestamps and never blocks on a full send buffer. It uses raw
// system calls; see maxRawTransferBytes.
type systemPacketConn struct {
	*net.UDPConn
	// The one reader uses these.
	controlMessages [64]byte
	source          socketAddress
}

// socketAddress is large enough for both address families, which have the port at the same offset.
type socketAddress struct{ unix.RawSockaddrInet6 }

func (a *socketAddress) getIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

func (a *socketAddress) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

func encodeSocketAddress(address *net.UDPAddr) (encoded socketAddress) {
	if ip := address.IP.To4(); ip != nil {
		encoded.Family, encoded.getIPv4().Addr = unix.AF_INET, [4]byte(ip)
	} else {
		encoded.Family, encoded.Addr = unix.AF_INET6, address.AddrPort().Addr().As16()
	}
	binary.BigEndian.PutUint16(encoded.getPortBytes(), uint16(address.Port))
	return encoded
}

func (a socketAddress) decodeAddress() *net.UDPAddr {
	address := &net.UDPAddr{IP: a.Addr[:], Port: int(binary.BigEndian.Uint16(a.getPortBytes()))}
	if a.Family == unix.AF_INET {
		address.IP = a.getIPv4().Addr[:]
	}
	return address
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
	destination := encodeSocketAddress(address.(*net.UDPAddr))
	err = net.ErrClosed
	controlSocket(c, func(descriptor int) {
		_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&destination)), unix.SizeofSockaddrInet6)
		if err = errno; errno == 0 {
			length, err = len(data), nil
		}
	})
	return length, err
}

func (c *systemPacketConn) readWithTimestamp(buffer []byte) (int, net.Addr, time.Time, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, nil, time.Time{}, err
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&c.source)), Namelen: unix.SizeofSockaddrInet6, Iov: &vector, Iovlen: 1, Control: &c.controlMessages[0]}
	message.SetControllen(len(c.controlMessages))
	var length uintptr
	var errno syscall.Errno
	err = raw.Read(func(descriptor uintptr) bool {
		length, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
		return errno != unix.EAGAIN
	})
	if err != nil {
		return 0, nil, time.Time{}, err
	} else if errno != 0 {
		return 0, nil, time.Time{}, errno
	}
	return int(length), c.source.decodeAddress(), ParseArrivalTime(c.controlMessages[:message.Controllen]), nil
}

// ParseArrivalTime returns the time in the SO_TIMESTAMPNS_NEW message at the start of controlMessages,
// or the current time if there is none.
func ParseArrivalTime(controlMessages []byte) time.Time {
	now := time.Now()
	if len(controlMessages) < unix.SizeofCmsghdr {
		return now
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(controlMessages)
	if err != nil || header.Type != unix.SO_TIMESTAMPNS_NEW || len(data) < 16 {
		return now
	}
	timestamp := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
	return now.Add(-max(now.Sub(timestamp), 0)) // keeps the monotonic reading
}
