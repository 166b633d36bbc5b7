package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/datagram"
	"evac/internal/network/linksched"
)

// maxPacketBytes is the largest UDP payload.
const maxPacketBytes = 65507

// The first plaintext byte of a datagram is its kind. Probes measure the round-trip time for the
// link scheduler.
const (
	datagramApplication = iota + 1 // payload
	datagramProbe                  // send time (8), in nanoseconds since the sender's start
	datagramProbeReply             // that send time plus the time that the probe spent in the responder (8)
	datagramPathProbe              // payload
	datagramForward                // target (8), and a packet that is sealed for it
	datagramRelayed                // relay (8), and the plaintext of a datagram of another kind
	datagramRouteProbe             // empty; answered over the same path
	datagramRouteReply             // empty
)

// maxProbeRoundTrip excludes replies that are stale or belong to an earlier process.
const maxProbeRoundTrip = 10 * time.Second

// SendDatagram seals payload and sends it over UDP in ClassControl. It does not retain payload and
// does not wait for the network. While the direct path is in doubt, copies go through relays.
func (t *Transport) SendDatagram(to ids.HostID, payload []byte) {
	plaintext := append([]byte{datagramApplication}, payload...)
	t.sendPacket(to, plaintext)
	for _, relay := range t.selectDatagramRelays(to) {
		t.sendPacketThrough(relay, to, plaintext)
	}
}

// HandleDatagram registers or replaces the handler of datagrams. It runs on the reader of the UDP
// socket, so it must not block. It may retain payload.
func (t *Transport) HandleDatagram(handler func(from ids.HostID, payload []byte)) {
	t.datagramHandler.setHandler("", handler)
}

// pathProbeHandlerName is the key of HandlePathProbe in Transport.datagramHandler.
const pathProbeHandlerName = "path-probe"

// SendPathProbe is SendDatagram for the handler of HandlePathProbe. It takes only the direct path.
func (t *Transport) SendPathProbe(to ids.HostID, payload []byte) {
	t.sendPacket(to, append([]byte{datagramPathProbe}, payload...))
}

// HandlePathProbe is HandleDatagram for the datagrams of SendPathProbe. The handler must not retain payload.
func (t *Transport) HandlePathProbe(handler func(from ids.HostID, payload []byte)) {
	t.datagramHandler.setHandler(pathProbeHandlerName, handler)
}

func (t *Transport) sendPacket(to ids.HostID, plaintext []byte) {
	t.writePacket(to, t.sealer.Seal(make([]byte, 0, len(plaintext)+datagram.Overhead), plaintext, to))
}

func (t *Transport) writePacket(to ids.HostID, packet []byte) {
	address, ok := t.resolveAddress(to)
	if !ok {
		return
	}
	if _, err := t.packetConn.WriteTo(packet, net.UDPAddrFromAddrPort(address)); err == nil {
		t.config.Scheduler.RecordSent(linksched.ClassControl, to, len(packet)+linksched.UDPOverhead)
	}
}

func (t *Transport) receiveDatagrams() {
	packet, buffer := make([]byte, maxPacketBytes), make([]byte, 0, 2048)
	hasLoggedSkew := false
	for {
		length, source, arrivalTime, err := t.readPacket(packet)
		if err != nil {
			if !t.waitAfterSocketError("receive datagram", err) {
				return
			}
			continue
		}
		t.config.Scheduler.RecordReceived(linksched.ClassControl, length+linksched.UDPOverhead)
		plaintext, from, err := t.opener.Open(buffer, packet[:length])
		if errors.Is(err, datagram.ErrClockSkew) && !hasLoggedSkew {
			hasLoggedSkew = true
			t.config.Logger.Error("dropped datagram; check the clocks of both hosts", "error", err)
		}
		if err != nil || len(plaintext) == 0 || t.config.Authority.IsHostRemoved(from) {
			continue
		}
		if plaintext[0] == datagramRelayed && len(plaintext) > 1+hostIDBytes {
			relay, inner := ids.HostID(binary.BigEndian.Uint64(plaintext[1:])), plaintext[1+hostIDBytes:]
			t.dispatchDatagram(from, relay, inner[0], inner[1:], arrivalTime)
			continue
		}
		// The source address is not authenticated, so it never replaces a known address.
		if _, known := t.resolveAddress(from); !known {
			if address, ok := source.(*net.UDPAddr); ok {
				t.learnAddress(from, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)))
			}
		}
		t.dispatchDatagram(from, 0, plaintext[0], plaintext[1:], arrivalTime)
	}
}

// readPacket returns the kernel's arrival time if the socket has one, so that a busy process does
// not look like a congested link.
func (t *Transport) readPacket(buffer []byte) (length int, source net.Addr, arrivalTime time.Time, err error) {
	if conn, ok := t.packetConn.(interface {
		readWithTimestamp([]byte) (int, net.Addr, time.Time, error)
	}); ok {
		return conn.readWithTimestamp(buffer)
	}
	length, source, err = t.packetConn.ReadFrom(buffer)
	return length, source, time.Now(), err
}

// dispatchDatagram handles a datagram that has come through relay, which is 0 for the direct path.
func (t *Transport) dispatchDatagram(from, relay ids.HostID, kind byte, body []byte, arrivalTime time.Time) {
	switch {
	case kind == datagramForward && len(body) > hostIDBytes && relay == 0:
		t.writePacket(ids.HostID(binary.BigEndian.Uint64(body)), body[hostIDBytes:])
	case kind == datagramRouteProbe:
		t.sendPacketThrough(relay, from, []byte{datagramRouteReply})
	case kind == datagramRouteReply:
		t.recordDatagram(from)
		t.recordRouteReply(from, relay)
	case kind == datagramApplication:
		t.recordDatagram(from)
		if relay != 0 {
			t.adoptRelay(from, relay)
		}
		if handler, ok := t.datagramHandler.getHandler(""); ok {
			handler(from, bytes.Clone(body))
		}
	case kind == datagramPathProbe:
		if handler, ok := t.datagramHandler.getHandler(pathProbeHandlerName); ok {
			handler(from, body)
		}
	case kind == datagramProbe && len(body) == 8:
		t.sendProbePacket(relay, from, datagramProbeReply, time.Duration(binary.BigEndian.Uint64(body))+time.Since(arrivalTime))
	case kind == datagramProbeReply && len(body) == 8:
		if roundTrip := arrivalTime.Sub(t.startTime) - time.Duration(binary.BigEndian.Uint64(body)); roundTrip < maxProbeRoundTrip {
			t.config.Scheduler.RecordRoundTrip(from, roundTrip)
		}
	}
}

func (t *Transport) sendProbePacket(relay, to ids.HostID, kind byte, timestamp time.Duration) {
	t.sendPacketThrough(relay, to, binary.BigEndian.AppendUint64([]byte{kind}, uint64(timestamp)))
}

func (t *Transport) sendProbes() {
	for {
		select {
		case peer := <-t.config.Scheduler.GetProbeRequests():
			if peer != t.config.Host {
				t.sendProbePacket(t.selectConnectionRelay(peer), peer, datagramProbe, time.Since(t.startTime))
			}
		case <-t.ctx.Done():
			return
		}
	}
}
