package transport

import (
	"context"
	"net"
	"net/netip"
)

// Network opens sockets. Its connections must fail when the peer's host stops acknowledging data,
// and its packet sockets must drop packets instead of blocking.
type Network interface {
	Listen(netip.AddrPort) (net.Listener, error)
	Dial(context.Context, netip.AddrPort) (net.Conn, error)
	ListenPacket(netip.AddrPort) (net.PacketConn, error)
}

// SystemNetwork is the kernel's network stack.
type SystemNetwork struct{}

// Listen opens a TCP listener.
func (SystemNetwork) Listen(address netip.AddrPort) (net.Listener, error) {
	return net.Listen("tcp", address.String())
}

// Dial opens a TCP connection.
func (SystemNetwork) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address.String())
}

// ListenPacket opens a UDP socket.
func (SystemNetwork) ListenPacket(address netip.AddrPort) (net.PacketConn, error) {
	return net.ListenPacket("udp", address.String())
}
