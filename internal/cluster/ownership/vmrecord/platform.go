package vmrecord

import (
	"cmp"
	"fmt"
	"strconv"
)

// DefaultCPUModel is the oldest one that current distributions run on, with hardware AES.
const DefaultCPUModel = "x86-64-v2-aes"

// AcceleratorTCG is the Platform.Accelerator of software emulation.
const AcceleratorTCG = "tcg"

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

// HostPlatform is what a host offers to guests of the qemu driver.
type HostPlatform struct {
	Platform    Platform `cbor:"1,keyasint"`
	QEMUVersion string   `cbor:"2,keyasint,omitempty"`
	CPUModels   []string `cbor:"3,keyasint,omitempty"`
}

// GetCPUs returns the virtual CPUs that the options of the qemu driver select. Other drivers have none.
func (s Spec) GetCPUs() (count int, model string) {
	if s.Driver != "qemu" {
		return 0, ""
	}
	count, _ = strconv.Atoi(s.DriverOptions["cpus"]) // The driver has validated it.
	return max(count, 1), cmp.Or(s.DriverOptions["cpu_model"], DefaultCPUModel)
}
