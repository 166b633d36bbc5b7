package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/record"
)

const (
	// connectTimeout limits the TCP handshake, which needs only the peer's kernel.
	connectTimeout = 2 * time.Second
	// handshakeTimeout limits the TLS handshake. It outlasts a short freeze of the peer's process.
	handshakeTimeout = 6 * time.Second
	// acceptRetryDelay follows an error of a listening socket, such as a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
	// maxPendingHandshakes limits the inbound connections that are not authenticated yet.
	maxPendingHandshakes = 1024
)

// dialPath opens a socket that leads to the host to, through relay unless that is 0. It calls onDelay if a direct TCP
// handshake takes dialSearchDelay.
func (t *Transport) dialPath(ctx context.Context, to, relay ids.HostID, class linksched.Class, onDelay func()) (net.Conn, error) {
	if relay != 0 {
		return t.dialThroughRelay(ctx, relay, to, class)
	}
	defer time.AfterFunc(t.scalePeerTimeout(to, dialSearchDelay), onDelay).Stop()
	return t.dialSocket(ctx, to)
}

// secureSocket completes the TLS handshake with the host to, and sends hello with the local address. It closes socket on failure.
func (t *Transport) secureSocket(ctx context.Context, socket net.Conn, to ids.HostID, hello frame) (*secureConn, error) {
	config := t.config.Authority.GetDialerTLSConfig(t.config.Host, to)
	config.NextProtos = ListProtocols(t.config.Versions.GetSupportedRange())
	conn, handshake := newSecureConn(socket, config, record.Client)
	ctx, cancel := context.WithTimeout(ctx, t.scalePeerTimeout(to, handshakeTimeout))
	defer cancel()
	err := handshake.HandshakeContext(ctx)
	if err == nil {
		err = conn.switchToRecords(handshake)
	}
	if err == nil {
		hello.payload = []byte(t.config.Address.String())
		err = conn.writeFrames(hello)
	}
	if err != nil {
		conn.Close()
		return nil, describeError(ErrUnreachable, to, t.explainHandshakeError(err))
	}
	return conn, nil
}

// dialSocket returns an in-memory connection for the local host.
func (t *Transport) dialSocket(ctx context.Context, to ids.HostID) (net.Conn, error) {
	if to == t.config.Host {
		dialerEnd, acceptorEnd := net.Pipe()
		if !t.startGoroutine(func() { t.serveSocket(acceptorEnd, func() {}) }) {
			return nil, ErrClosed
		}
		return dialerEnd, nil
	}
	address, ok := t.resolveAddress(to)
	if !ok {
		return nil, errors.New("its address is unknown")
	}
	ctx, cancel := context.WithTimeout(ctx, t.scalePeerTimeout(to, connectTimeout))
	defer cancel()
	socket, err := t.dialAddress(ctx, to, address)
	if err == nil {
		t.scaleSocketTimeouts(socket, to)
	}
	return socket, err
}

// describeError wraps only sentinel. If it wrapped cause, an internal timeout or io.EOF would be
// mistaken for the end of the caller's context or of a stream.
func describeError(sentinel error, peer ids.HostID, cause error) error {
	return fmt.Errorf("%w: host %s: %s", sentinel, peer, cause.Error())
}

func (t *Transport) acceptConnections() {
	pendingHandshakes := make(semaphore, maxPendingHandshakes)
	for {
		socket, err := t.listener.Accept()
		if err != nil {
			if !t.waitAfterSocketError("accept", err) {
				return
			}
			continue
		}
		select {
		case pendingHandshakes <- struct{}{}:
		default:
			socket.Close()
			continue
		}
		t.scaleSocketTimeouts(socket, 0)
		t.goroutines.Go(func() { t.serveSocket(socket, pendingHandshakes.release) })
	}
}

func (t *Transport) serveSocket(socket net.Conn, onHandshakeEnd func()) {
	config := t.tlsConfig.Clone()
	config.NextProtos = t.listAcceptedProtocols()
	conn, handshake := newSecureConn(socket, config, record.Server)
	from, hello, err := t.authenticatePeer(conn, handshake)
	onHandshakeEnd()
	if err == nil && from != 0 {
		err = t.servePeer(conn, from, hello)
	}
	if err != nil {
		conn.Close()
		t.config.Logger.Debug("inbound connection ended", "address", socket.RemoteAddr(), "error", err)
	}
}

// waitAfterSocketError reports whether the socket is still open.
func (t *Transport) waitAfterSocketError(operation string, err error) bool {
	if errors.Is(err, net.ErrClosed) {
		return false
	}
	t.config.Logger.Warn("socket operation failed", "operation", operation, "error", err)
	return workqueue.Sleep(t.ctx, acceptRetryDelay) == nil
}

// authenticatePeer returns the peer and its first frame. It serves a join request by itself and
// then returns host zero.
func (t *Transport) authenticatePeer(conn *secureConn, handshake *record.Handshake) (ids.HostID, frame, error) {
	ctx, cancel := context.WithTimeout(t.ctx, t.ScaleTimeout(handshakeTimeout))
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := handshake.Handshake(); err != nil {
		return 0, frame{}, err
	}
	state := handshake.ConnectionState()
	if state.NegotiatedProtocol == pki.JoinProtocol {
		err := t.config.Authority.ServeJoin(handshake.Conn)
		t.recordJoin(conn.socket.RemoteAddr(), err)
		t.config.Logger.Debug("served join request", "address", conn.socket.RemoteAddr(), "error", err)
		handshake.Close()
		return 0, frame{}, nil
	}
	if state.NegotiatedProtocol == "" {
		return 0, frame{}, errors.New("the peer offered no ALPN protocol")
	}
	from, err := t.config.Authority.VerifyPeer(state)
	if err != nil {
		return 0, frame{}, err
	}
	if err := conn.switchToRecords(handshake); err != nil {
		return 0, frame{}, err
	}
	hello, err := conn.readFrame()
	return from, hello, err
}

// servePeer returns nil if it has closed conn, or passed its ownership to a Stream.
func (t *Transport) servePeer(conn *secureConn, from ids.HostID, hello frame) error {
	class, err := parseClass(hello.value)
	if err != nil {
		return err
	}
	address, err := netip.ParseAddrPort(string(hello.payload))
	if err != nil {
		return fmt.Errorf("parse the listen address of host %s: %w", from, err)
	}
	if remote, ok := conn.socket.RemoteAddr().(*net.TCPAddr); ok && address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(remote.AddrPort().Addr().Unmap(), address.Port())
	}
	t.learnAddress(from, address)
	t.scaleSocketTimeouts(conn.socket.Conn, from)
	switch hello.kind {
	case frameHello:
		return t.serveCalls(t.newFrameConn(conn, from, class), from)
	case frameOpenStream:
		return t.acceptStream(conn, from, hello.name, class)
	case frameOpenRelay:
		return t.serveRelay(conn, from, hello.name, class)
	}
	return fmt.Errorf("first frame of host %s has kind %d", from, hello.kind)
}
