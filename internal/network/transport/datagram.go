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
)

// maxProbeRoundTrip excludes replies that are stale or belong to an earlier process.
const maxProbeRoundTrip = 10 * time.Second

// SendDatagram seals payload and sends it over UDP in ClassControl. It does not retain payload and
// does not wait for the network.
func (t *Transport) SendDatagram(to ids.HostID, payload []byte) {
	t.sendPacket(to, append([]byte{datagramApplication}, payload...))
}

// HandleDatagram registers or replaces the handler of datagrams. It runs on the reader of the UDP
// socket, so it must not block. It may retain payload.
func (t *Transport) HandleDatagram(handler func(from ids.HostID, payload []byte)) {
	t.datagramHandler.setHandler("", handler)
}

// pathProbeHandlerName is the key of HandlePathProbe in Transport.datagramHandler.
const pathProbeHandlerName = "path-probe"

// SendPathProbe is SendDatagram for the handler of HandlePathProbe.
func (t *Transport) SendPathProbe(to ids.HostID, payload []byte) {
	t.sendPacket(to, append([]byte{datagramPathProbe}, payload...))
}

// HandlePathProbe is HandleDatagram for the datagrams of SendPathProbe. The handler must not retain payload.
func (t *Transport) HandlePathProbe(handler func(from ids.HostID, payload []byte)) {
	t.datagramHandler.setHandler(pathProbeHandlerName, handler)
}

func (t *Transport) sendPacket(to ids.HostID, plaintext []byte) {
	address, ok := t.resolveAddress(to)
	if !ok {
		return
	}
	packet := t.sealer.Seal(make([]byte, 0, len(plaintext)+datagram.Overhead), plaintext, to)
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
		// The source address is not authenticated, so it never replaces a known address.
		if _, known := t.resolveAddress(from); !known {
			if address, ok := source.(*net.UDPAddr); ok {
				t.learnAddress(from, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)))
			}
		}
		t.dispatchDatagram(from, plaintext[0], plaintext[1:], arrivalTime)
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

func (t *Transport) dispatchDatagram(from ids.HostID, kind byte, body []byte, arrivalTime time.Time) {
	switch {
	case kind == datagramApplication:
		if handler, ok := t.datagramHandler.getHandler(""); ok {
			handler(from, bytes.Clone(body))
		}
	case kind == datagramPathProbe:
		if handler, ok := t.datagramHandler.getHandler(pathProbeHandlerName); ok {
			handler(from, body)
		}
	case kind == datagramProbe && len(body) == 8:
		t.sendProbePacket(from, datagramProbeReply, time.Duration(binary.BigEndian.Uint64(body))+time.Since(arrivalTime))
	case kind == datagramProbeReply && len(body) == 8:
		if roundTrip := arrivalTime.Sub(t.startTime) - time.Duration(binary.BigEndian.Uint64(body)); roundTrip < maxProbeRoundTrip {
			t.config.Scheduler.RecordRoundTrip(from, roundTrip)
		}
	}
}

func (t *Transport) sendProbePacket(to ids.HostID, kind byte, timestamp time.Duration) {
	t.sendPacket(to, binary.BigEndian.AppendUint64([]byte{kind}, uint64(timestamp)))
}

func (t *Transport) sendProbes() {
	for {
		select {
		case peer := <-t.config.Scheduler.GetProbeRequests():
			if peer != t.config.Host {
				t.sendProbePacket(peer, datagramProbe, time.Since(t.startTime))
			}
		case <-t.ctx.Done():
			return
		}
	}
}
