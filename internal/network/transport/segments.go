package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"evac/internal/base/ids"
	"evac/internal/network/datagram"
)

const (
	defaultPacketBytes = 1500
	// maxFullPacketBytes is a jumbo frame. Only virtual interfaces have a larger MTU.
	maxFullPacketBytes = 9000
	udpHeaderBytes     = 8
	ipv4HeaderBytes    = 20
	ipv6HeaderBytes    = 40
)

// SegmentLimiter is a Network whose connections can cross a path that drops large packets. One end
// limits the segments of both directions, when the connection is opened.
type SegmentLimiter interface {
	// GetMTU returns the MTU of the interface with address, or 0.
	GetMTU(address netip.Addr) int
	DialLimited(context.Context, netip.AddrPort) (net.Conn, error)
	// LimitListener applies to the connections that listener accepts from now on.
	LimitListener(listener net.Listener, isLimited bool)
}

var errSegmentLimitChanged = errors.New("the segment size has changed")

// segmentLimits is guarded by Transport.mu.
type segmentLimits struct {
	isEveryPeerLimited bool
	limitedPeers       map[ids.HostID]bool
}

func findFullPacketBytes(config Config) int {
	if limiter, ok := config.Network.(SegmentLimiter); ok {
		if mtu := limiter.GetMTU(config.Address.Addr()); mtu > 0 {
			return min(mtu, maxFullPacketBytes)
		}
	}
	return defaultPacketBytes
}

// GetFullPacketBytes returns the size of the largest IP packets that connections send.
func (t *Transport) GetFullPacketBytes() int { return t.fullPacketBytes }

// GetFullProbeBytes returns the payload size at which SendPathProbe sends a packet of GetFullPacketBytes.
func (t *Transport) GetFullProbeBytes() int {
	headerBytes := ipv6HeaderBytes
	if t.config.Address.Addr().Is4() {
		headerBytes = ipv4HeaderBytes
	}
	return t.fullPacketBytes - headerBytes - udpHeaderBytes - datagram.Overhead - 1
}

// LimitSegments sets whether all connections, accepted ones included, use small segments.
func (t *Transport) LimitSegments(isLimited bool) {
	if limiter, ok := t.config.Network.(SegmentLimiter); ok {
		limiter.LimitListener(t.listener, isLimited)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isEveryPeerLimited = isLimited
	t.reopenConnectionsLocked(func(peer ids.HostID) bool { return !t.limitedPeers[peer] })
}

// LimitSegmentsTo sets whether the connections that this host opens to peer use small segments.
func (t *Transport) LimitSegmentsTo(peer ids.HostID, isLimited bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limitedPeers[peer] == isLimited {
		return
	}
	if delete(t.limitedPeers, peer); isLimited {
		t.limitedPeers[peer] = true
	}
	t.reopenConnectionsLocked(func(other ids.HostID) bool { return other == peer && !t.isEveryPeerLimited })
}

// reopenConnectionsLocked fails the calls to the matching peers, so that the next ones dial again.
func (t *Transport) reopenConnectionsLocked(matches func(peer ids.HostID) bool) {
	for key, connection := range t.connections {
		if matches(key.peer) {
			delete(t.connections, key)
			connection.cancel(describeError(ErrConnectionLost, key.peer, errSegmentLimitChanged))
		}
	}
}

func (t *Transport) dialAddress(ctx context.Context, peer ids.HostID, address netip.AddrPort) (net.Conn, error) {
	t.mu.RLock()
	isLimited := t.isEveryPeerLimited || t.limitedPeers[peer]
	t.mu.RUnlock()
	if limiter, ok := t.config.Network.(SegmentLimiter); ok && isLimited {
		return limiter.DialLimited(ctx, address)
	}
	return t.config.Network.Dial(ctx, address)
}
