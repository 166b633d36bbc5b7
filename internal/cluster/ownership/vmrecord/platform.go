package vmrecord

import "fmt"

// tscToleranceDivisor gives the 250 ppm by which KVM lets a guest's TSC frequency differ from the host's.
const tscToleranceDivisor = 4000

// Platform is what a running guest has taken from the host that booted it, and needs from every later one.
// It is zero for a guest that runs anywhere.
type Platform struct {
	Accelerator string `cbor:"1,keyasint,omitempty"`
	// FirmwareBytes must match because the device state has the firmware's content, but cannot resize it.
	FirmwareBytes int64  `cbor:"2,keyasint,omitempty"`
	CPUVendor     string `cbor:"3,keyasint,omitempty"`
	TSCKilohertz  int64  `cbor:"4,keyasint,omitempty"`
}

// CanRunOn reports whether a guest of p can continue on host.
func (p Platform) CanRunOn(host Platform) bool {
	difference := max(p.TSCKilohertz-host.TSCKilohertz, host.TSCKilohertz-p.TSCKilohertz)
	host.TSCKilohertz = p.TSCKilohertz
	return p == Platform{} || p == host && difference <= p.TSCKilohertz/tscToleranceDivisor
}

func (p Platform) String() string {
	text := fmt.Sprintf("%s with firmware of %d bytes", p.Accelerator, p.FirmwareBytes)
	if p.CPUVendor != "" {
		text += fmt.Sprintf(" on %s at %d kHz", p.CPUVendor, p.TSCKilohertz)
	}
	return text
}
