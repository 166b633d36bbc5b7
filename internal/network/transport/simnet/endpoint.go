package simnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/ids"
)

const socketQueueLength = 1024

// endpoint is the transport.Network of one start of a host. It has one address.
type endpoint struct {
	network *Network
	host    ids.HostID
	address netip.AddrPort

	// connections holds both ends of the open connections, so that a crash need not visit all others.
	connections map[*connection]struct{}
	crashed     bool
	listener    *listener
	packetConn  *packetConn
	// isLimited is set by LimitListener.
	isLimited bool
}

func (e *endpoint) Listen(netip.AddrPort) (net.Listener, error) {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	e.listener = &listener{endpoint: e, backlog: make(chan *connection, socketQueueLength)}
	return e.listener, nil
}

func (e *endpoint) ListenPacket(netip.AddrPort) (net.PacketConn, error) {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	e.packetConn = &packetConn{endpoint: e, packets: make(chan packet, socketQueueLength), closed: make(chan struct{})}
	return e.packetConn, nil
}

func (e *endpoint) Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return e.dialAddress(ctx, address, false)
}

func (e *endpoint) DialLimited(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return e.dialAddress(ctx, address, true)
}

func (e *endpoint) GetMTU(netip.Addr) int {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	return e.network.mtu
}

func (e *endpoint) LimitListener(_ net.Listener, isLimited bool) {
	e.network.mu.Lock()
	defer e.network.mu.Unlock()
	e.isLimited = isLimited
}

func (e *endpoint) dialAddress(ctx context.Context, address netip.AddrPort, isLimited bool) (net.Conn, error) {
	n := e.network
	n.mu.Lock()
	delay := n.drawLatencyLocked() + n.drawLatencyLocked()
	if target := n.endpoints[address]; target != nil {
		_, roundTrip := n.enqueueSegmentLocked(e.host, target.host)
		delay += roundTrip
	}
	n.mu.Unlock()
	for ; ; delay = synRetryInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		}
		if conn, err := e.tryConnect(address, isLimited); conn != nil || err != nil {
			return conn, err
		}
	}
}

// tryConnect returns neither a connection nor an error if the packets are lost.
func (e *endpoint) tryConnect(address netip.AddrPort, isLimited bool) (net.Conn, error) {
	n := e.network
	n.mu.Lock()
	defer n.mu.Unlock()
	target := n.endpoints[address]
	if n.exhausted[e.host] {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.EMFILE)
	}
	if !n.canExchangeLocked(e, target) {
		return nil, nil
	}
	if target.listener == nil || len(target.listener.backlog) == socketQueueLength {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	local, remote := newConnectionLocked(e, target), newConnectionLocked(target, e)
	local.peer, remote.peer = remote, local
	local.isLimited = isLimited || target.isLimited
	remote.isLimited = local.isLimited
	target.listener.backlog <- remote
	return local, nil
}

type listener struct {
	endpoint *endpoint
	backlog  chan *connection
	// pending has left backlog, and is not accepted yet. Only the caller of Accept uses it.
	pending *connection
}

// Accept leaves a connection unanswered while the host has no descriptor for it.
func (l *listener) Accept() (net.Conn, error) {
	if l.pending == nil {
		l.pending = <-l.backlog
	}
	n, conn := l.endpoint.network, l.pending
	n.mu.Lock()
	defer n.mu.Unlock()
	if conn == nil {
		return nil, net.ErrClosed
	}
	if n.exhausted[l.endpoint.host] && l.endpoint.listener == l {
		return nil, fmt.Errorf("accept: %w", syscall.EMFILE)
	}
	l.pending = nil
	return conn, nil
}

func (l *listener) Close() error {
	n := l.endpoint.network
	n.mu.Lock()
	if l.endpoint.listener == l {
		l.endpoint.listener = nil
		close(l.backlog)
	}
	n.mu.Unlock()
	for conn := range l.backlog {
		conn.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.endpoint.address) }

type packet struct {
	source netip.AddrPort
	data   []byte
}

type packetConn struct {
	noDeadlines
	endpoint  *endpoint
	packets   chan packet
	closed    chan struct{}
	closeOnce sync.Once
}

func (p *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case received := <-p.packets:
		return copy(buffer, received.data), net.UDPAddrFromAddrPort(received.source), nil
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *packetConn) WriteTo(data []byte, address net.Addr) (int, error) {
	destination, ok := address.(*net.UDPAddr)
	if !ok {
		return 0, fmt.Errorf("address %s has type %T, expected *net.UDPAddr", address, address)
	}
	select {
	case <-p.closed:
		return 0, net.ErrClosed
	default:
	}
	n := p.endpoint.network
	n.mu.Lock()
	defer n.mu.Unlock()
	n.countDatagramLocked(p.endpoint.host)
	if target := n.endpoints[destination.AddrPort()]; n.canDeliverLocked(p.endpoint, target) && !n.exceedsSizeLimitLocked(p.endpoint.host, target.host, len(data)) {
		sent := packet{p.endpoint.address, bytes.Clone(data)}
		delay, isLost := n.drawDatagramDelayLocked(p.endpoint.host, target.host)
		n.scheduleAction(delay, func() {
			if !isLost && !target.crashed && target.packetConn != nil && len(target.packetConn.packets) < socketQueueLength {
				target.packetConn.packets <- sent
			}
		})
	}
	return len(data), nil
}

func (p *packetConn) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

func (p *packetConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(p.endpoint.address) }

// noDeadlines rejects socket deadlines. The transport interrupts sockets by closing them.
type noDeadlines struct{}

func (noDeadlines) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (noDeadlines) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (noDeadlines) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
