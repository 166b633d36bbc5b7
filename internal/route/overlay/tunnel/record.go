// Package tunnel is the UDP protocol between agents and gateways.
//
// A datagram is a channel byte followed by a packet of package datagram. The channel follows from the sending host, is not
// authenticated and only selects a receive queue. The plaintext is a header followed by records, so that the packets of
// all VMs between two nodes share a seal and a pass through the kernel and the network:
//
//	header: version (1) | requested interval in microseconds (2)                little-endian
//	record: kind (1) | VMID (8) | epoch (8) | payload length (2) | payload
//
// Records to one host are sent in order. Delivery is best effort.
//
// # Packing
//
// A node has one queue per peer, and empties it once per packing interval. The first record after an idle interval leaves
// at once, and so does a queue with a control record or with maxQueuedBytes. The interval is zero on a quiet node,
// and grows with its packet rate (see Packing). An agent also keeps to its gateway's interval. A receiver can in turn
// collect the packets of several peers (see Receiver.PostponePackets).
//
// A record with a payload of driver.MTU bytes fits PathMTU over IPv4 and IPv6. A queue that often fills such
// datagrams probes for a larger MTU, and keeps confirming it (see pathState).
//
// A gateway has a second socket, the fence socket, which receives a copy of each KindAnnounce and
// KindRedirect of a change of owner, each KindProbe, and no packets.
package tunnel

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/datagram"
	"evac/internal/vm/driver"
)

// PathMTU is the smallest MTU at which no datagram is fragmented. It is the default of GCP.
const PathMTU = 1460

const (
	formatVersion      = 2
	channelSize        = 1
	datagramHeaderSize = 1 + 2
	recordHeaderSize   = 1 + 8 + 8 + 2
	// packetOverheadSize covers the IPv6 and UDP headers, the channel and the seal.
	packetOverheadSize = 48 + channelSize + datagram.Overhead
	basePlaintextSize  = PathMTU - packetOverheadSize
	ipv4HeaderSize     = 20
)

func getMaxPlaintextSize(mtu int) int { return mtu - packetOverheadSize }

// Kind is the type of a record. Receivers ignore kinds that they do not know.
type Kind uint8

// The values are part of the wire format.
const (
	// KindToGuest carries an IPv4 packet from a gateway or a previous owner. Epoch is that of the
	// sender's route. The packet may have a SenderTag.
	KindToGuest Kind = iota + 1
	// KindFromGuest carries an IPv4 packet from the owner at Epoch to a gateway.
	KindFromGuest
	// KindAnnounce tells a gateway that the sender is the owner at Epoch.
	KindAnnounce
	// KindRedirect tells a gateway that the host in the payload (8 bytes) is the owner at Epoch.
	KindRedirect
	// KindRedirectAck answers KindRedirect with the same Epoch. It follows every packet that the
	// gateway sent to the receiver under an older route.
	KindRedirectAck
	// KindStale tells an agent that the gateway rejects the epochs below Epoch.
	KindStale
	// KindProbe goes to both sockets of a gateway, which thereby detects a blocked fence socket.
	KindProbe
	// KindEcho goes to a gateway, which returns it unchanged.
	KindEcho
	// KindPing is like KindEcho. Its Epoch is a sequence number, with which the sender measures the round trip.
	KindPing

	// The next kinds concern permits: a gateway passes no KindFromGuest without a Permit.

	// KindClock has a gateway's clock, in nanoseconds, as its Epoch.
	KindClock
	// KindPermit carries a Permit from the owner at Epoch to a gateway.
	KindPermit
	// KindPermitChange is a KindPermit that the gateway acknowledges.
	KindPermitChange
	// KindPermitAck returns the Permit of a KindPermitChange, once those with a lower sequence are void.
	KindPermitAck
	// KindPermitRequest tells the owner at Epoch that the gateway holds its packets for lack of a Permit.
	KindPermitRequest

	// A Receiver handles the next two kinds itself. Their Epoch is the number of a round, and their payload begins with an MTU (2 bytes).

	// kindPathProbe is padded to that MTU, unless it is PathMTU.
	kindPathProbe
	kindPathAck

	// KindServiceProbe goes from a gateway to an agent, which returns it unchanged.
	KindServiceProbe

	// KindInputLimit asks a gateway to limit the KindToGuest of the VM that it sends to this host; see NewInputLimit.
	KindInputLimit
)

// Record is one message.
type Record struct {
	Kind    Kind
	VM      ids.VMID
	Epoch   ids.Epoch
	Payload []byte
}

// NewRedirect returns a KindRedirect record.
func NewRedirect(vm ids.VMID, owner ids.HostID, epoch ids.Epoch) Record {
	return Record{Kind: KindRedirect, VM: vm, Epoch: epoch, Payload: binary.LittleEndian.AppendUint64(nil, uint64(owner))}
}

// GetRedirectOwner returns the new owner in a KindRedirect record.
func (r Record) GetRedirectOwner() (ids.HostID, bool) {
	if len(r.Payload) < 8 {
		return 0, false
	}
	return ids.HostID(binary.LittleEndian.Uint64(r.Payload)), true
}

func appendDatagramHeader(plaintext []byte) []byte { return append(plaintext, formatVersion, 0, 0) }

func setRequestedInterval(plaintext []byte, interval time.Duration) {
	binary.LittleEndian.PutUint16(plaintext[1:], uint16(min(interval, MaxInterval).Microseconds()))
}

// getRequestedInterval takes a plaintext that decodeMessages accepts.
func getRequestedInterval(plaintext []byte) time.Duration {
	return min(time.Duration(binary.LittleEndian.Uint16(plaintext[1:]))*time.Microsecond, MaxInterval)
}

func appendRecord(plaintext []byte, record Record) []byte {
	plaintext = append(plaintext, byte(record.Kind))
	plaintext = binary.LittleEndian.AppendUint64(plaintext, uint64(record.VM))
	plaintext = binary.LittleEndian.AppendUint64(plaintext, uint64(record.Epoch))
	plaintext = binary.LittleEndian.AppendUint16(plaintext, uint16(len(record.Payload)))
	return append(plaintext, record.Payload...)
}

// Message is a received record.
type Message struct {
	From ids.HostID
	// ArrivalTime is when the kernel received the datagram, on a fence socket.
	ArrivalTime time.Time
	Record
}

// decodeMessages appends the records of plaintext, whose payloads alias it, or none on an error.
func decodeMessages(messages []Message, from ids.HostID, arrivalTime time.Time, plaintext []byte) ([]Message, error) {
	if len(plaintext) < datagramHeaderSize || plaintext[0] != formatVersion {
		return messages, fmt.Errorf("datagram of %d bytes does not start with a header of format version %d", len(plaintext), formatVersion)
	}
	initialCount := len(messages)
	for rest := plaintext[datagramHeaderSize:]; len(rest) > 0; {
		if len(rest) < recordHeaderSize {
			return messages[:initialCount], fmt.Errorf("record header has %d bytes, expected %d", len(rest), recordHeaderSize)
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint16(rest[17:]))
		if end > len(rest) {
			return messages[:initialCount], fmt.Errorf("record has %d bytes, expected %d", len(rest), end)
		}
		messages = append(messages, Message{from, arrivalTime, Record{
			Kind:    Kind(rest[0]),
			VM:      ids.VMID(binary.LittleEndian.Uint64(rest[1:])),
			Epoch:   ids.Epoch(binary.LittleEndian.Uint64(rest[9:])),
			Payload: rest[recordHeaderSize:end:end],
		}})
		rest = rest[end:]
	}
	return messages, nil
}

// ParseAddresses returns the addresses of an IPv4 packet of at most driver.MTU bytes.
func ParseAddresses(packet []byte) (source, destination netip.Addr, ok bool) {
	if len(packet) < ipv4HeaderSize || len(packet) > driver.MTU || packet[0]>>4 != 4 {
		return netip.Addr{}, netip.Addr{}, false
	}
	return netip.AddrFrom4([4]byte(packet[12:])), netip.AddrFrom4([4]byte(packet[16:])), true
}
