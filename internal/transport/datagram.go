package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"

	"evac/internal/datagram"
	"evac/internal/ids"
	"evac/internal/linksched"
)

// maxPacketBytes is the largest UDP payload.
const maxPacketBytes = 65507

// The first plaintext byte of a datagram is its kind.
const datagramApplication = 1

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
		length, source, err := t.packetConn.ReadFrom(packet)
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
		if err != nil || len(plaintext) == 0 {
			continue
		}
		// The source address is not authenticated, so it never replaces a known address.
		if _, known := t.resolveAddress(from); !known {
			if address, ok := source.(*net.UDPAddr); ok {
				t.learnAddress(from, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)))
			}
		}
		switch plaintext[0] {
		case datagramApplication:
			if handler, ok := t.datagramHandler.getHandler(""); ok {
				handler(from, bytes.Clone(plaintext[1:]))
			}
		}
	}
}
