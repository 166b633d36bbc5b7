package tcp

import (
	"encoding/binary"
	"math/bits"
)

const (
	ipHeaderSize   = 20
	tcpHeaderSize  = 20
	icmpHeaderSize = 8

	protocolICMP    = 1
	protocolTCP     = 6
	icmpEchoReply   = 0
	icmpEchoRequest = 8

	ipDontFragment = 0x4000
	ipFragmentMask = 0x3fff
	ipTimeToLive   = 64

	flagFIN = 0x01
	flagSYN = 0x02
	flagRST = 0x04
	flagPSH = 0x08
	flagACK = 0x10

	optionEnd           = 0
	optionNoOperation   = 1
	optionSegmentSize   = 2
	optionWindowScale   = 3
	optionSACKPermitted = 4
	optionSACK          = 5
)

// segment is a TCP header with its payload. remote is the peer in both directions.
type segment struct {
	remote         endpoint
	localPort      uint16
	sequence       uint32
	acknowledgment uint32
	flags          uint8
	window         uint16
	options        []byte
	payload        []byte
}

// getSequenceLength returns how many sequence numbers the segment occupies.
func (g *segment) getSequenceLength() uint32 {
	return uint32(len(g.payload) + bits.OnesCount8(g.flags&(flagSYN|flagFIN)))
}

// HandlePacket processes one IPv4 packet. It ignores packets that are malformed, fragmented or
// addressed to another host. Most output is deferred until Flush.
func (s *Stack) HandlePacket(packet []byte) {
	if len(packet) < ipHeaderSize || packet[0]>>4 != 4 {
		return
	}
	headerSize, totalSize := int(packet[0]&0x0f)*4, int(binary.BigEndian.Uint16(packet[2:]))
	if headerSize < ipHeaderSize || totalSize < headerSize || totalSize > len(packet) ||
		binary.BigEndian.Uint16(packet[6:])&ipFragmentMask != 0 ||
		[4]byte(packet[16:20]) != s.config.Address || ComputeChecksum(packet[:headerSize], 0) != 0 {
		return
	}
	source, body := binary.BigEndian.Uint32(packet[12:]), packet[headerSize:totalSize]
	switch packet[9] {
	case protocolICMP:
		s.handleICMP(source, body)
	case protocolTCP:
		if received, ok := s.parseSegment(source, body); ok {
			s.handleSegment(&received)
		}
	}
}

func (s *Stack) handleICMP(source uint32, body []byte) {
	if len(body) < icmpHeaderSize || ipHeaderSize+len(body) > s.config.MTU ||
		body[0] != icmpEchoRequest || ComputeChecksum(body, 0) != 0 {
		return
	}
	reply := s.packet[ipHeaderSize:][:len(body)]
	copy(reply, body)
	reply[0], reply[2], reply[3] = icmpEchoReply, 0, 0
	binary.BigEndian.PutUint16(reply[2:], ComputeChecksum(reply, 0))
	s.sendPacket(source, protocolICMP, len(reply))
}

func (s *Stack) parseSegment(source uint32, body []byte) (segment, bool) {
	if len(body) < tcpHeaderSize {
		return segment{}, false
	}
	headerSize := int(body[12]>>4) * 4
	if headerSize < tcpHeaderSize || headerSize > len(body) || s.computeSegmentChecksum(source, body) != 0 {
		return segment{}, false
	}
	return segment{
		remote:         endpoint{address: source, port: binary.BigEndian.Uint16(body)},
		localPort:      binary.BigEndian.Uint16(body[2:]),
		sequence:       binary.BigEndian.Uint32(body[4:]),
		acknowledgment: binary.BigEndian.Uint32(body[8:]),
		flags:          body[13],
		window:         binary.BigEndian.Uint16(body[14:]),
		options:        body[tcpHeaderSize:headerSize],
		payload:        body[headerSize:],
	}, true
}

// findOption returns the value of the first option of the given kind and valueSize.
func findOption(options []byte, kind uint8, valueSize int) ([]byte, bool) {
	for len(options) >= 2 && options[0] != optionEnd {
		size := 1
		if options[0] != optionNoOperation {
			if size = int(options[1]); size < 2 || size > len(options) {
				break
			}
			if options[0] == kind && size == 2+valueSize {
				return options[2:size], true
			}
		}
		options = options[size:]
	}
	return nil, false
}

// getPayloadBuffer returns the part of s.packet that follows the headers of a segment without options.
func (s *Stack) getPayloadBuffer(size int) []byte {
	return s.packet[ipHeaderSize+tcpHeaderSize:][:size]
}

// sendSegment sends g, which has either options or a payload from getPayloadBuffer.
func (s *Stack) sendSegment(g *segment) {
	headerSize := tcpHeaderSize + len(g.options)
	body := s.packet[ipHeaderSize:][:headerSize+len(g.payload)]
	binary.BigEndian.PutUint16(body, g.localPort)
	binary.BigEndian.PutUint16(body[2:], g.remote.port)
	binary.BigEndian.PutUint32(body[4:], g.sequence)
	binary.BigEndian.PutUint32(body[8:], g.acknowledgment)
	body[12], body[13] = uint8(headerSize/4)<<4, g.flags
	binary.BigEndian.PutUint16(body[14:], g.window)
	clear(body[16:tcpHeaderSize])
	copy(body[tcpHeaderSize:], g.options)
	binary.BigEndian.PutUint16(body[16:], s.computeSegmentChecksum(g.remote.address, body))
	s.sendPacket(g.remote.address, protocolTCP, len(body))
}

// sendPacket adds the IP header to the bodySize bytes that follow it in s.packet.
func (s *Stack) sendPacket(destination uint32, protocol uint8, bodySize int) {
	packet := s.packet[:ipHeaderSize+bodySize]
	packet[0], packet[1] = 4<<4|ipHeaderSize/4, 0
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	binary.BigEndian.PutUint16(packet[4:], s.config.Identification)
	binary.BigEndian.PutUint16(packet[6:], ipDontFragment)
	packet[8], packet[9], packet[10], packet[11] = ipTimeToLive, protocol, 0, 0
	copy(packet[12:], s.config.Address[:])
	binary.BigEndian.PutUint32(packet[16:], destination)
	binary.BigEndian.PutUint16(packet[10:], ComputeChecksum(packet[:ipHeaderSize], 0))
	s.config.SendPacket(packet)
}

func (s *Stack) computeSegmentChecksum(remoteAddress uint32, body []byte) uint16 {
	localAddress := binary.BigEndian.Uint32(s.config.Address[:])
	return ComputeChecksum(body, uint64(localAddress)+uint64(remoteAddress)+protocolTCP+uint64(len(body)))
}

// ComputeChecksum returns the Internet checksum (RFC 1071) of data, starting from sum.
func ComputeChecksum(data []byte, sum uint64) uint16 {
	for ; len(data) >= 8; data = data[8:] {
		word := binary.BigEndian.Uint64(data)
		sum += word>>32 + word&0xffffffff
	}
	for index, value := range data {
		sum += uint64(value) << (8 * (1 - index&1))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
