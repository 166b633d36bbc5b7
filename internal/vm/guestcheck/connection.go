package guestcheck

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"time"

	"evac/internal/vm/guest/tcp"
)

const (
	ipHeaderSize  = 20
	tcpHeaderSize = 20
	protocolTCP   = 6

	flagFIN = 0x01
	flagSYN = 0x02
	flagRST = 0x04
	flagPSH = 0x08
	flagACK = 0x10

	retransmissionInterval = 500 * time.Millisecond
)

var errReset = errors.New("the connection was refused or reset")

// tcpHeader has the layout of RFC 9293, section 3.1.
type tcpHeader struct {
	SourcePort, DestinationPort     uint16
	Sequence, Acknowledgment        uint32
	DataOffset, Flags               uint8
	Window, Checksum, UrgentPointer uint16
}

// parseSegment verifies no checksum, because packet has crossed no network.
func parseSegment(packet []byte) (header tcpHeader, payload []byte, ok bool) {
	if len(packet) < ipHeaderSize || packet[9] != protocolTCP {
		return header, nil, false
	}
	segment := packet[min(int(packet[0]&0x0f)*4, len(packet)):]
	_, err := binary.Decode(segment, binary.BigEndian, &header)
	headerSize := int(header.DataOffset>>4) * 4
	if err != nil || headerSize < tcpHeaderSize || headerSize > len(segment) {
		return header, nil, false
	}
	return header, segment[headerSize:], true
}

// connection is a TCP client that sends at most one segment of data and accepts segments only in order.
type connection struct {
	ctx       context.Context
	deliver   func(packets [][]byte)
	input     <-chan []byte
	remote    netip.AddrPort
	localPort uint16

	isAccepted, isFinished bool
	// sequence is the first unacknowledged sequence number, and receiveNext the next expected one.
	sequence, receiveNext  uint32
	unacknowledged, unread []byte
}

func (c *connection) awaitAcceptance() (err error) {
	for c.sendPending(); !c.isAccepted && err == nil; {
		err = c.receiveSegment()
	}
	return err
}

// sendRequest needs a request within the default segment size of 536 bytes.
func (c *connection) sendRequest(request []byte) {
	c.unacknowledged = request
	c.sendPending()
}

func (c *connection) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		if c.isFinished {
			return 0, io.EOF
		} else if err := c.receiveSegment(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// receiveSegment handles one packet or one retransmission timeout.
func (c *connection) receiveSegment() error {
	select {
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	case <-time.After(retransmissionInterval):
		c.sendPending()
	case packet := <-c.input:
		if header, payload, ok := parseSegment(packet); ok && header.SourcePort == c.remote.Port() && header.DestinationPort == c.localPort {
			return c.handleSegment(header, payload)
		}
	}
	return nil
}

func (c *connection) handleSegment(header tcpHeader, payload []byte) error {
	acknowledgedCount := header.Acknowledgment - c.sequence
	switch {
	case header.Flags&flagRST != 0:
		return errReset
	case !c.isAccepted:
		if c.isAccepted = header.Flags&(flagSYN|flagACK) == flagSYN|flagACK && acknowledgedCount == 1; c.isAccepted {
			c.sequence, c.receiveNext = header.Acknowledgment, header.Sequence+1
		}
		return nil
	case acknowledgedCount <= uint32(len(c.unacknowledged)):
		c.sequence, c.unacknowledged = header.Acknowledgment, c.unacknowledged[acknowledgedCount:]
	}
	if header.Sequence == c.receiveNext {
		c.unread, c.isFinished = payload, header.Flags&flagFIN != 0
		c.receiveNext += uint32(len(payload))
	}
	if len(payload) > 0 {
		c.sendPending()
	}
	return nil
}

// sendPending sends the SYN, or an acknowledgment with the unacknowledged data.
func (c *connection) sendPending() {
	if c.isAccepted {
		c.sendSegment(flagACK|flagPSH, c.sequence, c.unacknowledged)
	} else {
		c.sendSegment(flagSYN, c.sequence, nil)
	}
}

func (c *connection) sendReset() {
	c.sendSegment(flagRST, c.sequence+uint32(len(c.unacknowledged)), nil)
}

func (c *connection) sendSegment(flags uint8, sequence uint32, payload []byte) {
	header := tcpHeader{SourcePort: c.localPort, DestinationPort: c.remote.Port(), Sequence: sequence, Acknowledgment: c.receiveNext, Flags: flags}
	c.deliver([][]byte{buildSegment(c.remote.Addr(), header, payload)})
}

// buildSegment returns a packet from the guest's router. It sets the offset, the window and the checksum of header.
func buildSegment(guestAddress netip.Addr, header tcpHeader, payload []byte) []byte {
	header.DataOffset, header.Window = tcpHeaderSize/4<<4, maxResponseBytes
	packet := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocolTCP, 0, 0}, localAddress, guestAddress.AsSlice())
	packet, _ = binary.Append(packet, binary.BigEndian, header) // It fails only for a type without a fixed size.
	packet = append(packet, payload...)
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet[:ipHeaderSize], 0))
	// The addresses of the pseudo-header directly precede the segment.
	binary.BigEndian.PutUint16(packet[ipHeaderSize+16:], tcp.ComputeChecksum(packet[12:], uint64(protocolTCP+len(packet)-ipHeaderSize)))
	return packet
}
