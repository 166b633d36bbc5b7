package placement

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/base/units"
)

// MemoryLoad is a snapshot of a Ledger.
type MemoryLoad struct {
	CapacityBytes int64
	ReserveBytes  int64
	UsedBytes     int64
	// BytesByPriority divides UsedBytes.
	BytesByPriority map[int32]int64 `cbor:",omitempty"`
	// AntiAffinityGroups holds the VMs of each group that have an allocation or a reservation.
	AntiAffinityGroups map[string][]ids.VMID `cbor:",omitempty"`
	// Reservations is the part of UsedBytes that no guest has acquired.
	Reservations []Demand `cbor:",omitempty"`
	// FailedVMs holds the VMs of recent calls of Ledger.RecordStartFailure.
	FailedVMs []ids.VMID `cbor:",omitempty"`
	// ClosedReason is not empty if the host accepts nothing new.
	ClosedReason string `cbor:",omitempty"`
	// AllocationSizes holds the memory of each guest.
	AllocationSizes []int64 `cbor:"1,keyasint,omitempty"`
	// Awaited holds the VMs for which the host is making room, in the order in which they get it. No priority exceeds an earlier one.
	Awaited []Demand `cbor:"3,keyasint,omitempty"`
	// CachedBytes is the memory outside UsedBytes that resident standby copies occupy until a VM needs it.
	CachedBytes int64   `cbor:"10,keyasint,omitempty"`
	CPU         CPULoad `cbor:"200,keyasint,omitzero"`
}

func (l *MemoryLoad) addDemand(demand Demand) {
	l.UsedBytes += demand.MemoryBytes
	l.CPU.UsedCount += demand.CPU.Count
	l.BytesByPriority[demand.Priority] += demand.MemoryBytes
	if demand.AntiAffinityGroup == "" {
		return
	}
	if l.AntiAffinityGroups == nil {
		l.AntiAffinityGroups = map[string][]ids.VMID{}
	}
	l.AntiAffinityGroups[demand.AntiAffinityGroup] = append(l.AntiAffinityGroups[demand.AntiAffinityGroup], demand.VM)
}

// GetAvailableBytes returns the memory that a displaced or a new VM may use.
func (l MemoryLoad) GetAvailableBytes(displaced bool) int64 {
	available := l.CapacityBytes - l.UsedBytes
	if !displaced {
		available -= l.ReserveBytes
	}
	return max(available, 0)
}

// GetObtainableBytes is GetAvailableBytes plus the reservations that demand owns or may preempt, less the
// room that is being made for other VMs.
func (l MemoryLoad) GetObtainableBytes(demand Demand) int64 {
	l.UsedBytes += l.SumPrecedingAwaitedBytes(demand)
	for _, reserved := range l.Reservations {
		if reserved.VM == demand.VM || demand.mayPreempt(reserved) {
			l.UsedBytes -= reserved.MemoryBytes
		}
	}
	return l.GetAvailableBytes(demand.Displaced)
}

func (l MemoryLoad) hasReservation(vm ids.VMID) bool {
	return slices.ContainsFunc(l.Reservations, func(reserved Demand) bool { return reserved.VM == vm })
}

func (l MemoryLoad) hasLowerPriority(priority int32) bool {
	for other := range l.BytesByPriority {
		if other < priority {
			return true
		}
	}
	return false
}

// hasGroupConflict reports whether another VM of the anti-affinity group of demand is on the host.
func (l MemoryLoad) hasGroupConflict(demand Demand) bool {
	return slices.ContainsFunc(l.AntiAffinityGroups[demand.AntiAffinityGroup], func(vm ids.VMID) bool { return vm != demand.VM })
}

func (l MemoryLoad) checkMemory(demand Demand) error {
	if available := l.GetObtainableBytes(demand); demand.MemoryBytes > available {
		return fmt.Errorf("%w: memory: %s needed, %s available", ErrNoCapacity,
			units.FormatBytes(demand.MemoryBytes), units.FormatBytes(available))
	}
	return nil
}

func (l MemoryLoad) checkDemand(demand Demand) error {
	if l.ClosedReason != "" {
		return fmt.Errorf("%w: the host is %s", ErrNoCapacity, l.ClosedReason)
	}
	if err := l.checkMemory(demand); err != nil {
		return err
	}
	if !demand.AllowsColocation && l.hasGroupConflict(demand) {
		return fmt.Errorf("%w: the host runs a VM of anti-affinity group %s", ErrNoCapacity, demand.AntiAffinityGroup)
	}
	return l.checkCPUs(demand)
}
