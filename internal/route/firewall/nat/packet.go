package nat

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"evac/internal/vm/guest/tcp"
)

const (
	ipv4MinHeaderSize  = 20
	ipv4ChecksumOffset = 10
	ipv4AddressOffset  = 12
	moreFragmentsFlag  = 0x2000
	fragmentOffsetMask = 0x1fff

	// quotedPayloadSize is the part of a transport header that every ICMP error has.
	quotedPayloadSize = 8
	udpChecksumOffset = 6
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16
	tcpMinHeaderSize  = 20

	icmpHeaderSize       = 8
	icmpUnreachable      = 3
	icmpTimeExceeded     = 11
	icmpParameterProblem = 12
	icmpCodeProhibited   = 13
)

// Side selects an address and a port of a packet.
type Side int

// The values are the indexes of the addresses, and of the ports.
const (
	Source Side = iota
	Destination
)

func (s Side) getOpposite() Side { return Destination - s }

// datagram is an IPv4 packet, or the start of one that an ICMP error quotes.
type datagram struct{ header, payload []byte }

func splitDatagram(data []byte) (d datagram, ok bool) {
	if len(data) < ipv4MinHeaderSize {
		return d, false
	}
	headerSize, totalSize := int(data[0]&0x0f)*4, min(int(binary.BigEndian.Uint16(data[2:])), len(data))
	if headerSize < ipv4MinHeaderSize || totalSize < headerSize {
		return d, false
	}
	return datagram{data[:headerSize], data[headerSize:totalSize]}, true
}

func (d datagram) getProtocol() byte { return d.header[9] }

func (d datagram) isFragment() bool {
	return binary.BigEndian.Uint16(d.header[6:])&(moreFragmentsFlag|fragmentOffsetMask) != 0
}

func (d datagram) isLaterFragment() bool {
	return binary.BigEndian.Uint16(d.header[6:])&fragmentOffsetMask != 0
}

func (d datagram) hasPorts() bool {
	return (d.getProtocol() == unix.IPPROTO_TCP || d.getProtocol() == unix.IPPROTO_UDP) && !d.isLaterFragment() && len(d.payload) >= quotedPayloadSize
}

func (d datagram) isICMPError() bool {
	return d.getProtocol() == unix.IPPROTO_ICMP && !d.isFragment() && len(d.payload) >= icmpHeaderSize &&
		slices.Contains([]byte{icmpUnreachable, icmpTimeExceeded, icmpParameterProblem}, d.payload[0])
}

func (d datagram) getAddress(side Side) netip.Addr {
	return netip.AddrFrom4([4]byte(d.header[ipv4AddressOffset+4*side:]))
}

func (d datagram) getEndpoint(side Side) netip.AddrPort {
	return netip.AddrPortFrom(d.getAddress(side), binary.BigEndian.Uint16(d.payload[2*side:]))
}

// adjustChecksum accounts for the replacement of 16-bit words (RFC 1624).
func adjustChecksum(checksum, previous, next []byte) {
	sum := uint32(^binary.BigEndian.Uint16(checksum))
	for index := 0; index < len(previous); index += 2 {
		sum += uint32(^binary.BigEndian.Uint16(previous[index:])) + uint32(binary.BigEndian.Uint16(next[index:]))
	}
	sum = sum&0xffff + sum>>16
	binary.BigEndian.PutUint16(checksum, ^uint16(sum+sum>>16))
}

// setAddress leaves the transport checksum to the caller.
func (d datagram) setAddress(side Side, address netip.Addr) {
	field, octets := d.header[ipv4AddressOffset+4*side:][:4], address.As4()
	adjustChecksum(d.header[ipv4ChecksumOffset:], field, octets[:])
	copy(field, octets[:])
}

// setEndpoint requires hasPorts.
func (d datagram) setEndpoint(side Side, endpoint netip.AddrPort) {
	encodeEndpoint := func(endpoint netip.AddrPort) (encoded [6]byte) {
		*(*[4]byte)(encoded[:]) = endpoint.Addr().As4()
		binary.BigEndian.PutUint16(encoded[4:], endpoint.Port())
		return encoded
	}
	previous, next := encodeEndpoint(d.getEndpoint(side)), encodeEndpoint(endpoint)
	d.setAddress(side, endpoint.Addr())
	copy(d.payload[2*side:], next[4:])
	// A UDP checksum of zero means none, so a computed zero is sent as 0xffff.
	if checksum := d.payload[udpChecksumOffset:]; d.getProtocol() == unix.IPPROTO_UDP && binary.BigEndian.Uint16(checksum) != 0 {
		if adjustChecksum(checksum, previous[:], next[:]); binary.BigEndian.Uint16(checksum) == 0 {
			binary.BigEndian.PutUint16(checksum, 0xffff)
		}
	} else if d.getProtocol() == unix.IPPROTO_TCP && len(d.payload) >= tcpChecksumOffset+2 {
		adjustChecksum(d.payload[tcpChecksumOffset:], previous[:], next[:])
	}
}

// Packet is a TCP or UDP packet, or an ICMP error about one, as seen from the VM's side of its flow.
type Packet struct {
	// Local is the VM's end of the flow. Its port and Remote's are zero in a later fragment.
	Local, Remote netip.AddrPort
	IsUDP         bool

	outer datagram
	// quoted is set for an ICMP error.
	quoted    datagram
	localSide Side
}

// ParsePacket returns false for any other packet. localSide is the VM's.
func ParsePacket(data []byte, localSide Side) (p Packet, ok bool) {
	if p.outer, ok = splitDatagram(data); !ok {
		return p, false
	}
	carrier, side := p.outer, localSide
	switch p.localSide = localSide; {
	case p.outer.isLaterFragment():
		p.Local, p.Remote = netip.AddrPortFrom(carrier.getAddress(side), 0), netip.AddrPortFrom(carrier.getAddress(side.getOpposite()), 0)
		return p, carrier.getProtocol() == unix.IPPROTO_TCP || carrier.getProtocol() == unix.IPPROTO_UDP
	case p.outer.isICMPError():
		if p.quoted, ok = splitDatagram(p.outer.payload[icmpHeaderSize:]); !ok {
			return p, false
		}
		carrier, side = p.quoted, localSide.getOpposite()
	case carrier.getProtocol() == unix.IPPROTO_TCP && len(carrier.payload) < tcpMinHeaderSize:
		return p, false
	}
	if !carrier.hasPorts() {
		return p, false
	}
	p.Local, p.Remote, p.IsUDP = carrier.getEndpoint(side), carrier.getEndpoint(side.getOpposite()), carrier.getProtocol() == unix.IPPROTO_UDP
	return p, p.Local.Addr() == p.outer.getAddress(localSide)
}

// IsFragment is also true for the first fragment of a datagram.
func (p *Packet) IsFragment() bool { return p.outer.isFragment() }

func (p *Packet) isICMPError() bool { return p.quoted.header != nil }

// getTCPFlags returns zero for UDP. It requires a packet that is neither an ICMP error nor a later fragment.
func (p *Packet) getTCPFlags() byte {
	if p.IsUDP {
		return 0
	}
	return p.outer.payload[tcpFlagsOffset]
}

// setLocal rewrites the packet. A damaged one keeps a wrong checksum.
func (p *Packet) setLocal(local netip.AddrPort) {
	switch {
	case p.outer.isLaterFragment():
		p.outer.setAddress(p.localSide, local.Addr())
	case p.isICMPError():
		var previous, next [2]byte
		binary.BigEndian.PutUint16(previous[:], ^tcp.ComputeChecksum(p.outer.payload[icmpHeaderSize:], 0))
		p.outer.setAddress(p.localSide, local.Addr())
		p.quoted.setEndpoint(p.localSide.getOpposite(), local)
		binary.BigEndian.PutUint16(next[:], ^tcp.ComputeChecksum(p.outer.payload[icmpHeaderSize:], 0))
		adjustChecksum(p.outer.payload[2:], previous[:], next[:])
	default:
		p.outer.setEndpoint(p.localSide, local)
	}
}

// buildRefusal returns the ICMP error that tells the guest that its packet is prohibited.
func (p *Packet) buildRefusal() []byte {
	const timeToLive = 64
	refusal := slices.Concat(
		[]byte{0x45, 0, 0, 0, 0, 0, 0, 0, timeToLive, unix.IPPROTO_ICMP, 0, 0}, p.Remote.Addr().AsSlice(), p.Local.Addr().AsSlice(),
		[]byte{icmpUnreachable, icmpCodeProhibited, 0, 0, 0, 0, 0, 0}, p.outer.header, p.outer.payload[:quotedPayloadSize])
	binary.BigEndian.PutUint16(refusal[2:], uint16(len(refusal)))
	binary.BigEndian.PutUint16(refusal[ipv4ChecksumOffset:], tcp.ComputeChecksum(refusal[:ipv4MinHeaderSize], 0))
	binary.BigEndian.PutUint16(refusal[ipv4MinHeaderSize+2:], tcp.ComputeChecksum(refusal[ipv4MinHeaderSize:], 0))
	return refusal
}
