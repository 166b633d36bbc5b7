package supervisor

import (
	"fmt"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

// appendDiskHandoff returns what a migration sends as its device state:
//
//	the driver's device state | encoded diskrecord.Handoff | length of that encoding (1 byte)
func appendDiskHandoff(deviceState []byte, handoff diskrecord.Handoff) []byte {
	encoded := wire.Encode(handoff)
	return append(append(deviceState, encoded...), byte(len(encoded)))
}

// cutDiskHandoff reverses appendDiskHandoff.
func cutDiskHandoff(payload []byte) (deviceState []byte, handoff diskrecord.Handoff, err error) {
	end := len(payload) - 1
	if end < 0 || int(payload[end]) > end {
		return nil, handoff, fmt.Errorf("the device state of %d bytes has no disk handoff", len(payload))
	}
	start := end - int(payload[end])
	handoff, err = wire.Decode[diskrecord.Handoff](payload[start:end])
	return payload[:start], handoff, err
}
