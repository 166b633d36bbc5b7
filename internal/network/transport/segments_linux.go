package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/network/dialer"
)

const (
	// limitedSegmentBytes makes IPv4 packets of 576 bytes, which every path carries.
	limitedSegmentBytes = 536
	// maxOffloadLossDivisor is the ratio of sent to retransmitted segments below which offloading ends.
	maxOffloadLossDivisor = 20
)

// GetMTU implements SegmentLimiter.
func (SystemNetwork) GetMTU(address netip.Addr) int {
	assignments, _ := netlink.AddrList(nil, netlink.FAMILY_ALL) // An error leaves the MTU unknown.
	for _, assignment := range assignments {
		if assignment.IP.Equal(address.AsSlice()) {
			if device, err := net.InterfaceByIndex(assignment.LinkIndex); err == nil {
				return device.MTU
			}
		}
	}
	return 0
}

// DialLimited implements SegmentLimiter.
func (n SystemNetwork) DialLimited(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	limited := dialer.New(n.Source)
	configureSource := limited.Control
	limited.Control = func(network, address string, socket syscall.RawConn) (err error) {
		if configureSource != nil {
			err = configureSource(network, address, socket)
		}
		return errors.Join(err, socket.Control(func(descriptor uintptr) { setSegmentLimit(int(descriptor), true) }))
	}
	return dialSystemConn(ctx, limited, address)
}

// LimitListener implements SegmentLimiter.
func (SystemNetwork) LimitListener(listener net.Listener, isLimited bool) {
	if socket, ok := listener.(syscall.Conn); ok {
		controlSocket(socket, func(descriptor int) { setSegmentLimit(descriptor, isLimited) })
	}
}

func setSegmentLimit(descriptor int, isLimited bool) {
	segmentBytes := 0
	if isLimited {
		segmentBytes = limitedSegmentBytes
	}
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes) // It fails only on a closed socket.
}

func getTCPInfo(conn *net.TCPConn) (info unix.TCPInfo) {
	controlSocket(conn, func(descriptor int) {
		if current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

// newSocketWriter returns the write function of an established connection.
//
// Segmentation offload keeps many small segments in one packet until they reach a physical interface,
// so a packet filter before it still sees a large packet. A limited connection that loses many
// segments therefore passes each to the kernel alone, which costs a system call per segment.
func newSocketWriter(conn *net.TCPConn) func([]byte) (int, error) {
	segmentBytes := int(getTCPInfo(conn).Snd_mss)
	if segmentBytes == 0 || segmentBytes > limitedSegmentBytes {
		return func(data []byte) (int, error) { return writeSocket(conn, data) }
	}
	isOffloaded := true
	return func(data []byte) (int, error) {
		if isOffloaded {
			info := getTCPInfo(conn)
			isOffloaded = info.Total_retrans <= info.Data_segs_out/maxOffloadLossDivisor
		}
		if isOffloaded {
			return writeSocket(conn, data)
		}
		return writeSegments(conn, data, segmentBytes)
	}
}

// writeSegments sets MSG_EOR, which keeps the kernel from merging a write with the next.
func writeSegments(conn *net.TCPConn, data []byte, segmentBytes int) (writtenBytes int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var sendErr error
	err = raw.Write(func(descriptor uintptr) bool {
		for sendErr = nil; sendErr == nil && writtenBytes < len(data); {
			var byteCount int
			byteCount, sendErr = unix.SendmsgN(int(descriptor), data[writtenBytes:min(writtenBytes+segmentBytes, len(data))], nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
			writtenBytes += byteCount
		}
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	if err == nil {
		err = sendErr
	}
	return writtenBytes, err
}
