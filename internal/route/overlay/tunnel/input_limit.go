package tunnel

import (
	"encoding/binary"
	"time"

	"evac/internal/base/ids"
)

// InputLimitLifetime is how long a gateway applies a KindInputLimit.
const InputLimitLifetime = 2 * time.Second

// NewInputLimit returns a KindInputLimit record. bytesPerSecond counts EstimateWireBytes.
func NewInputLimit(vm ids.VMID, bytesPerSecond int64) Record {
	return Record{Kind: KindInputLimit, VM: vm, Payload: binary.LittleEndian.AppendUint64(nil, uint64(bytesPerSecond))}
}

// GetInputLimit returns the rate in a KindInputLimit record.
func (r Record) GetInputLimit() (bytesPerSecond int64, isValid bool) {
	if len(r.Payload) < 8 {
		return 0, false
	}
	bytesPerSecond = int64(binary.LittleEndian.Uint64(r.Payload))
	return bytesPerSecond, bytesPerSecond > 0
}

// EstimateWireBytes returns the bytes of a link that a guest's packet takes in a datagram of its own.
func EstimateWireBytes(packet []byte) int {
	return len(packet) + recordHeaderSize + datagramHeaderSize + packetOverheadSize
}
