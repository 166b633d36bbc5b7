// Package dialer opens the TCP connections between nodes from the address that the node listens on,
// which is the one that firewalls and routing rules know.
package dialer

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// New returns a TCP dialer that connects from source. If source is invalid or unspecified, the
// kernel chooses the address.
func New(source netip.Addr) *net.Dialer {
	if !source.IsValid() || source.IsUnspecified() {
		return &net.Dialer{}
	}
	return &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0)), Control: deferPortAllocation}
}

// deferPortAllocation lets connect choose the source port, which connections to different peers can
// then share. bind would reserve one ephemeral port for each connection.
func deferPortAllocation(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The option also applies to IPv6 sockets, and a connection works without it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
