package supervisor

import (
	"fmt"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/format/wire"
)

// handoffTrailer is what the source's supervisor adds to the driver's device state.
type handoffTrailer struct {
	Disk diskrecord.Handoff `cbor:"1,keyasint,omitzero"`
	// PermitLifetime is how much longer a gateway that has not acknowledged the revocation may pass the source's packets.
	PermitLifetime time.Duration `cbor:"2,keyasint,omitempty"`
}

// appendTrailer returns what a migration sends as its device state:
//
//	the driver's device state | encoded handoffTrailer | length of that encoding (1 byte)
func appendTrailer(deviceState []byte, trailer handoffTrailer) []byte {
	encoded := wire.Encode(trailer)
	return append(append(deviceState, encoded...), byte(len(encoded)))
}

// cutTrailer reverses appendTrailer.
func cutTrailer(payload []byte) (deviceState []byte, trailer handoffTrailer, err error) {
	end := len(payload) - 1
	if end < 0 || int(payload[end]) > end {
		return nil, trailer, fmt.Errorf("the device state of %d bytes has no trailer", len(payload))
	}
	start := end - int(payload[end])
	trailer, err = wire.Decode[handoffTrailer](payload[start:end])
	return payload[:start], trailer, err
}
