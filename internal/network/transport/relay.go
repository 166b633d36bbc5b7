package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
)

const (
	hostIDBytes      = 8
	relayBufferBytes = 64 << 10
	// dialSearchDelay is the time after which an unfinished TCP handshake starts a search for a relay.
	dialSearchDelay = 250 * time.Millisecond
)

var (
	errRouteChanged     = errors.New("the route has changed")
	errRelayUnreachable = errors.New("its relay is unreachable")
)

func appendHostID(data []byte, host ids.HostID) []byte {
	return binary.BigEndian.AppendUint64(data, uint64(host))
}

// sendPacketThrough sends plaintext to the host to, sealed for that host. relay is 0 for the direct path.
func (t *Transport) sendPacketThrough(relay, to ids.HostID, plaintext []byte) {
	if relay == 0 {
		t.sendPacket(to, plaintext)
		return
	}
	inner := append(appendHostID([]byte{datagramRelayed}, relay), plaintext...)
	t.sendPacket(relay, t.sealer.Seal(appendHostID([]byte{datagramForward}, to), inner, to))
}

func (t *Transport) sendRouteProbes(peer ids.HostID, relays []ids.HostID) {
	for _, relay := range append(make([]ids.HostID, directProbeCount), relays...) {
		t.sendPacketThrough(relay, peer, []byte{datagramRouteProbe})
	}
}

// dialThroughRelay returns a socket whose bytes relay copies from and to a socket of the host to. The caller's TLS
// handshake with that host follows, so the relay can neither read nor change anything.
func (t *Transport) dialThroughRelay(ctx context.Context, relay, to ids.HostID, class linksched.Class) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, t.scalePeerTimeout(to, connectTimeout+handshakeTimeout))
	defer cancel()
	socket, err := t.dialSocket(ctx, relay)
	var conn *secureConn
	if err == nil {
		conn, err = t.secureSocket(ctx, socket, relay, frame{kind: frameOpenRelay, value: uint64(class), name: string(appendHostID(nil, to))})
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRelayUnreachable, err)
	}
	// The relay sends nothing after its answer until the caller has written, so conn has no buffered bytes.
	if err := waitUntilAccepted(ctx, conn, relay); err != nil {
		conn.Close()
		return nil, fmt.Errorf("relay %s: %w", relay, err)
	}
	return conn.socket.Conn, nil
}

// serveRelay copies bytes between conn and the host that encodedTarget names, until one of them ends.
func (t *Transport) serveRelay(conn *secureConn, from ids.HostID, encodedTarget string, class linksched.Class) error {
	if len(encodedTarget) != hostIDBytes {
		return fmt.Errorf("host %s names a relay target of %d bytes, expected %d", from, len(encodedTarget), hostIDBytes)
	}
	to := ids.HostID(binary.BigEndian.Uint64([]byte(encodedTarget)))
	target, err := t.dialSocket(t.ctx, to)
	if err != nil {
		_ = conn.writeFrames(newErrorFrame(0, err)) // The connection is closed in either case.
		return err
	}
	closeSockets := func() { conn.Close(); target.Close() }
	defer closeSockets()
	defer context.AfterFunc(t.ctx, closeSockets)()
	if err := conn.writeFrames(frame{kind: frameResponse}); err != nil {
		return err
	}
	var copies sync.WaitGroup
	copies.Go(func() { defer closeSockets(); t.copyRelayedBytes(target, conn.socket.Conn, to, class) })
	copies.Go(func() { defer closeSockets(); t.copyRelayedBytes(conn.socket.Conn, target, from, class) })
	copies.Wait()
	return nil
}

// copyRelayedBytes returns when source ends. It ignores the errors of destination, whose own reader must first pass on
// what has arrived from it. The ends pace the bytes, and the relay only counts them.
func (t *Transport) copyRelayedBytes(destination, source net.Conn, receiver ids.HostID, class linksched.Class) {
	if socket, ok := source.(*systemConn); ok {
		socket.useStreamTimeouts()
	}
	for buffer := make([]byte, relayBufferBytes); ; {
		length, err := source.Read(buffer)
		if length > 0 {
			t.config.Scheduler.RecordReceived(class, linksched.EstimateWireBytes(length))
			t.config.Scheduler.RecordSent(class, receiver, linksched.EstimateWireBytes(length))
			_, _ = destination.Write(buffer[:length])
		}
		if err != nil {
			return
		}
	}
}
