package qemu

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"evac/internal/vm/driver"
	"evac/internal/vm/guest/tcp"
)

// The guest's link has one other station, the router, which answers ARP for every address but the
// guest's and serves DHCP. Both MAC addresses are equal on all hosts, so a migration needs no
// announcement.
var (
	routerMAC     = [6]byte{0x02, 0xec, 169, 254, 0, 1}
	routerAddress = [4]byte{169, 254, 0, 1}
)

const (
	ethernetHeaderBytes = 14
	ipHeaderBytes       = 20
	udpHeaderBytes      = 8
	arpBytes            = 28

	etherTypeIPv4 = 0x0800
	etherTypeARP  = 0x0806
	// etherTypeFiller is reserved for local experiments; guests discard it.
	etherTypeFiller = 0x88b5

	protocolUDP    = 17
	dhcpServerPort = 67
	dhcpClientPort = 68
	// dhcpOptionsOffset follows the BOOTP header and the magic cookie.
	dhcpOptionsOffset = 240
	dhcpMinimumBytes  = 300

	dhcpDiscover = 1
	dhcpOffer    = 2
	dhcpRequest  = 3
	dhcpAck      = 5
	dhcpNak      = 6

	optionPad              = 0
	optionSubnetMask       = 1
	optionRouter           = 3
	optionDNSServers       = 6
	optionHostName         = 12
	optionMTU              = 26
	optionRequestedAddress = 50
	optionLeaseTime        = 51
	optionMessageType      = 53
	optionServerID         = 54
	optionClasslessRoutes  = 121
	optionEnd              = 255
)

var (
	// arpRequestPrefix is Ethernet, IPv4, their address lengths and the operation.
	arpRequestPrefix = []byte{0, 1, 8, 0, 6, 4, 0, 1}
	arpReplyPrefix   = []byte{0, 1, 8, 0, 6, 4, 0, 2}
	dhcpCookie       = []byte{99, 130, 83, 99}
	allOnes          = []byte{255, 255, 255, 255}
)

func getGuestMAC(address netip.Addr) net.HardwareAddr {
	return append([]byte{0x02, 0xec}, address.AsSlice()...)
}

// router translates between the guest's frames and IPv4 packets.
type router struct {
	guestName    string
	guestAddress []byte
	guestMAC     []byte
	// dnsServers holds 4 bytes for each server.
	dnsServers []byte
}

func newRouter(name string, address netip.Addr, dnsServers ...string) router {
	r := router{guestName: name, guestAddress: address.AsSlice(), guestMAC: getGuestMAC(address)}
	for _, server := range dnsServers {
		r.dnsServers = append(r.dnsServers, net.ParseIP(server).To4()...)
	}
	return r
}

func (r router) buildFrame(etherType uint16, payload []byte) []byte {
	return slices.Concat(r.guestMAC, routerMAC[:], []byte{byte(etherType >> 8), byte(etherType)}, payload)
}

// handleFrame returns the packet to forward, which is part of frame, or a frame for the guest,
// or neither.
func (r router) handleFrame(frame []byte) (packet, reply []byte) {
	if len(frame) < ethernetHeaderBytes+ipHeaderBytes {
		return nil, nil
	}
	payload := frame[ethernetHeaderBytes:]
	switch binary.BigEndian.Uint16(frame[12:]) {
	case etherTypeARP:
		return nil, r.answerARP(payload)
	case etherTypeIPv4:
		headerLength, totalLength := int(payload[0]&0xf)*4, int(binary.BigEndian.Uint16(payload[2:]))
		if payload[0]>>4 != 4 || headerLength < ipHeaderBytes || totalLength < headerLength || totalLength > min(len(payload), driver.MTU) {
			return nil, nil
		}
		packet = payload[:totalLength]
		if isDHCPRequest(packet, headerLength) {
			return nil, r.answerDHCP(packet[headerLength+udpHeaderBytes:])
		}
	}
	return packet, nil
}

func isIPv4OrARP(frame []byte) bool {
	return len(frame) >= ethernetHeaderBytes && slices.Contains([]uint16{etherTypeIPv4, etherTypeARP}, binary.BigEndian.Uint16(frame[12:]))
}

func isDHCPRequest(packet []byte, headerLength int) bool {
	destination, isFragment := packet[16:20], binary.BigEndian.Uint16(packet[6:])&0x3fff != 0
	return packet[9] == protocolUDP && !isFragment && len(packet) >= headerLength+udpHeaderBytes &&
		binary.BigEndian.Uint16(packet[headerLength+2:]) == dhcpServerPort &&
		(bytes.Equal(destination, allOnes) || bytes.Equal(destination, routerAddress[:]))
}

func (r router) answerARP(request []byte) []byte {
	if len(request) < arpBytes || !bytes.HasPrefix(request, arpRequestPrefix) {
		return nil
	}
	sender, targetAddress := request[8:18], request[24:28]
	// An answer for the guest's own address would fail its duplicate address detection.
	if bytes.Equal(targetAddress, r.guestAddress) {
		return nil
	}
	return r.buildFrame(etherTypeARP, slices.Concat(arpReplyPrefix, routerMAC[:], targetAddress, sender))
}

func findDHCPOption(options []byte, code byte) []byte {
	for len(options) >= 2 && options[0] != optionEnd {
		if options[0] == optionPad {
			options = options[1:]
			continue
		}
		end := 2 + int(options[1])
		if end > len(options) {
			break
		}
		if options[0] == code {
			return options[2:end]
		}
		options = options[end:]
	}
	return nil
}

func encodeDHCPOption(code byte, value ...byte) []byte {
	return append([]byte{code, byte(len(value))}, value...)
}

// answerDHCP leases the guest's address as a /32, without expiry.
func (r router) answerDHCP(request []byte) []byte {
	if len(request) < dhcpOptionsOffset || !bytes.Equal(request[236:dhcpOptionsOffset], dhcpCookie) {
		return nil
	}
	var replyType byte
	requestType, requestedAddress := findDHCPOption(request[dhcpOptionsOffset:], optionMessageType), findDHCPOption(request[dhcpOptionsOffset:], optionRequestedAddress)
	switch {
	case bytes.Equal(requestType, []byte{dhcpDiscover}):
		replyType = dhcpOffer
	case !bytes.Equal(requestType, []byte{dhcpRequest}):
		return nil
	case requestedAddress != nil && !bytes.Equal(requestedAddress, r.guestAddress):
		replyType = dhcpNak
	default:
		replyType = dhcpAck
	}
	// The transaction ID, the flags and the client's addresses are those of the request.
	reply := slices.Concat(request[:44], make([]byte, 192), dhcpCookie,
		encodeDHCPOption(optionMessageType, replyType), encodeDHCPOption(optionServerID, routerAddress[:]...))
	reply[0] = 2 // BOOTREPLY
	if replyType != dhcpNak {
		copy(reply[16:], r.guestAddress)
		// The routes are a link route to the router, and the default route through it.
		routes := slices.Concat([]byte{32}, routerAddress[:], make([]byte, 4), []byte{0}, routerAddress[:])
		reply = slices.Concat(reply, encodeDHCPOption(optionLeaseTime, allOnes...), encodeDHCPOption(optionSubnetMask, allOnes...),
			encodeDHCPOption(optionRouter, routerAddress[:]...), encodeDHCPOption(optionClasslessRoutes, routes...),
			encodeDHCPOption(optionMTU, driver.MTU>>8, driver.MTU&0xff), encodeDHCPOption(optionHostName, []byte(r.guestName)...))
		if len(r.dnsServers) > 0 {
			reply = append(reply, encodeDHCPOption(optionDNSServers, r.dnsServers...)...)
		}
	}
	reply = append(reply, optionEnd)
	reply = append(reply, make([]byte, max(0, dhcpMinimumBytes-len(reply)))...)
	return r.buildFrame(etherTypeIPv4, buildDHCPPacket(reply))
}

// buildDHCPPacket returns a broadcast from the router, without the optional UDP checksum.
func buildDHCPPacket(payload []byte) []byte {
	packet := slices.Concat([]byte{0x45, 0, 0, 0, 0, 0, 0, 0, 64, protocolUDP, 0, 0}, routerAddress[:], allOnes,
		[]byte{0, dhcpServerPort, 0, dhcpClientPort, 0, 0, 0, 0}, payload)
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	binary.BigEndian.PutUint16(packet[ipHeaderBytes+4:], uint16(len(packet)-ipHeaderBytes))
	binary.BigEndian.PutUint16(packet[10:], tcp.ComputeChecksum(packet[:ipHeaderBytes], 0))
	return packet
}
