package placement

import (
	"fmt"
	"slices"

	"evac/internal/cluster/ownership/vmrecord"
)

// DefaultCPUOvercommit is the number of virtual CPUs per CPU of a host up to which it accepts new VMs.
const DefaultCPUOvercommit = 8

// maxGuestCPUFraction is the part of a host's CPU time that its guests may use before it refuses new ones.
// The agent needs the rest for an evacuation.
const maxGuestCPUFraction = 0.75

// CPUDemand is what a guest with virtual CPUs needs from a host. It is zero for other guests.
type CPUDemand struct {
	Count int    `cbor:"1,keyasint,omitempty"`
	Model string `cbor:"2,keyasint,omitempty"`
	// Platform is zero unless the guest already runs.
	Platform vmrecord.Platform `cbor:"3,keyasint,omitzero"`
	// MustFit is set for a new VM. Any other only prefers a host with free CPUs, because it is better slow than down.
	MustFit bool `cbor:"4,keyasint,omitempty"`
}

// GetCPUDemand returns the demand of the guest that record has or will have next.
func GetCPUDemand(record vmrecord.Record) CPUDemand {
	count, model := record.Spec.GetCPUs()
	return CPUDemand{Count: count, Model: model, Platform: record.Platform}
}

// CPULoad describes the virtual CPUs of a host.
type CPULoad struct {
	// Capacity is zero for no limit.
	Capacity  int `cbor:"1,keyasint,omitempty"`
	UsedCount int `cbor:"2,keyasint,omitempty"`
	// Host is nil while the host cannot run QEMU, or has not tried yet.
	Host *vmrecord.HostPlatform `cbor:"3,keyasint,omitempty"`
	// GuestFraction is the part of the host's CPU time that its guests have used in the last minutes.
	GuestFraction float64 `cbor:"4,keyasint,omitempty"`
}

// SetCPUs precedes the ledger's first use. getPlatform must not block.
func (l *Ledger) SetCPUs(capacity int, getPlatform func() *vmrecord.HostPlatform) {
	l.cpuCapacity, l.getPlatform = capacity, getPlatform
}

// SetGuestCPUFraction sets CPULoad.GuestFraction.
func (l *Ledger) SetGuestCPUFraction(fraction float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guestCPUFraction = fraction
}

func (l MemoryLoad) lacksCPUs(demand Demand) bool {
	return l.lacksCPUTime(demand) || l.exceedsOvercommit(demand)
}

func (l MemoryLoad) lacksCPUTime(demand Demand) bool {
	return demand.CPU.Count > 0 && l.CPU.GuestFraction > maxGuestCPUFraction
}

func (l MemoryLoad) exceedsOvercommit(demand Demand) bool {
	usedCount := l.CPU.UsedCount
	for _, reserved := range l.Reservations {
		if reserved.VM == demand.VM {
			usedCount -= reserved.CPU.Count
		}
	}
	return l.CPU.Capacity > 0 && demand.CPU.Count > 0 && usedCount+demand.CPU.Count > l.CPU.Capacity
}

// checkCPUs accepts a host that does not know its platform yet. Its supervisor compares them before a guest arrives.
func (l MemoryLoad) checkCPUs(demand Demand) error {
	switch cpu, host := demand.CPU, l.CPU.Host; {
	case host != nil && !cpu.Platform.CanRunOn(host.Platform):
		return fmt.Errorf("%w: platform: the guest runs under %v, and the host has %v", ErrNoCapacity, cpu.Platform, host.Platform)
	case host != nil && cpu.Model != "" && !slices.Contains(host.CPUModels, cpu.Model):
		return fmt.Errorf("%w: platform: CPU model %s needed, and the host has %v", ErrNoCapacity, cpu.Model, host.CPUModels)
	case cpu.MustFit && l.lacksCPUTime(demand):
		return fmt.Errorf("%w: CPUs: the host's guests use %.0f%% of its CPU time, and an evacuation needs all above %.0f%%; add hosts", ErrNoCapacity, 100*l.CPU.GuestFraction, 100*maxGuestCPUFraction)
	case cpu.MustFit && l.exceedsOvercommit(demand):
		return fmt.Errorf("%w: CPUs: %d needed, and %d of the host's %d are used; add hosts or raise --cpu-overcommit", ErrNoCapacity, cpu.Count, l.CPU.UsedCount, l.CPU.Capacity)
	}
	return nil
}
