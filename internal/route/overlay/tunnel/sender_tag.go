package tunnel

import (
	"encoding/binary"
	"net/netip"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
)

// A gateway tags each packet from one guest to another. A datagram has no room for another field,
// so a tagged packet has taggedVersion as its IP version, and the SenderTag in place of its destination address.
const taggedVersion = 15

// maxEpochDistance is the largest difference between two epochs that their tags order.
const maxEpochDistance = 1024

// SenderTag is the sum of an instance's epoch and a hash of its VM. The tags of two VMs are therefore
// ordered with a probability of only 2^-22.
type SenderTag uint32

// IsBefore reports whether t is from an earlier epoch of the VM of other.
func (t SenderTag) IsBefore(other SenderTag) bool { return t != other && other-t <= maxEpochDistance }

// AddSenderTag modifies a packet that ParseAddresses accepts.
func AddSenderTag(packet []byte, vm ids.VMID, epoch ids.Epoch) {
	packet[0] = taggedVersion<<4 | packet[0]&0x0f
	binary.LittleEndian.PutUint32(packet[16:], uint32(xxh3.HashSeed(nil, uint64(vm))+uint64(epoch)))
}

// HasSenderTag reports whether packet is a result of AddSenderTag.
func HasSenderTag(packet []byte) bool {
	return len(packet) >= ipv4HeaderSize && packet[0]>>4 == taggedVersion
}

// GetSenderTag takes a result of AddSenderTag.
func GetSenderTag(packet []byte) SenderTag { return SenderTag(binary.LittleEndian.Uint32(packet[16:])) }

// RemoveSenderTag restores the packet to destination from a result of AddSenderTag.
func RemoveSenderTag(packet []byte, destination netip.Addr) SenderTag {
	tag, address := GetSenderTag(packet), destination.As4()
	packet[0] = 4<<4 | packet[0]&0x0f
	copy(packet[16:], address[:])
	return tag
}
