package placement

import (
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/format/wire"
)

// ReservationTTL is how long a reservation lasts unless it is renewed or acquired.
const ReservationTTL = 10 * time.Second

// DefaultReserveFraction is the part of a host's memory that new VMs cannot use.
const DefaultReserveFraction = 0.15

// ErrNoCapacity is the class of refusals. The message says what ran short.
var ErrNoCapacity = wire.NewError("no_capacity", "insufficient capacity")

// Demand is what a VM needs from a host.
type Demand struct {
	VM                ids.VMID
	MemoryBytes       int64
	Priority          int32
	AntiAffinityGroup string
	// Displaced is true for a VM that is leaving or has lost a host. It may use the evacuation
	// reserve, and anti-affinity yields if no other host has room.
	Displaced bool
}

type reservation struct {
	demand Demand
	expiry time.Time
}

// Ledger is the only authority on one host's memory. The sum of its reservations and allocations
// never exceeds its capacity.
type Ledger struct {
	capacityBytes int64
	reserveBytes  int64

	mu           sync.Mutex
	closedReason string
	reservations map[ids.VMID]reservation
	allocations  map[*Demand]struct{}
}

// NewLedger returns an empty ledger that keeps reserveFraction of capacityBytes for displaced VMs.
func NewLedger(capacityBytes int64, reserveFraction float64) *Ledger {
	return &Ledger{
		capacityBytes: capacityBytes,
		reserveBytes:  int64(float64(capacityBytes) * reserveFraction),
		reservations:  map[ids.VMID]reservation{},
		allocations:   map[*Demand]struct{}{},
	}
}

// SetClosed makes the ledger drop its reservations and refuse all demands with the given
// reason. An empty reason opens it again.
func (l *Ledger) SetClosed(reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closedReason = reason
	if reason != "" {
		clear(l.reservations)
	}
}

// Reserve creates or renews the reservation of demand.VM.
func (l *Ledger) Reserve(demand Demand) error {
	_, err := l.reserveUnlessFuller(demand, nil)
	return err
}

// reserveUnlessFuller returns the load, and reserves nothing, if it exceeds seenUsedBytes.
func (l *Ledger) reserveUnlessFuller(demand Demand, seenUsedBytes *int64) (*MemoryLoad, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.admitLocked(demand); err != nil {
		return nil, err
	}
	if load := l.getMemoryLoadLocked(); seenUsedBytes != nil && load.UsedBytes > *seenUsedBytes {
		return &load, nil
	}
	l.reservations[demand.VM] = reservation{demand: demand, expiry: time.Now().Add(ReservationTTL)}
	return nil, nil
}

// Cancel removes the reservation of vm, if there is one.
func (l *Ledger) Cancel(vm ids.VMID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.reservations, vm)
}

// Acquire allocates memory, from the VM's reservation if it has one. The caller calls release
// when the memory has been freed.
func (l *Ledger) Acquire(demand Demand) (release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.admitLocked(demand); err != nil {
		return nil, err
	}
	delete(l.reservations, demand.VM)
	l.allocations[&demand] = struct{}{}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.allocations, &demand)
	}, nil
}

// IsExpectingDisplacedVM reports whether a displaced VM has a reservation.
func (l *Ledger) IsExpectingDisplacedVM() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, reservation := range l.reservations {
		if reservation.demand.Displaced && time.Now().Before(reservation.expiry) {
			return true
		}
	}
	return false
}

// GetMemoryLoad returns the ledger's current state.
func (l *Ledger) GetMemoryLoad() MemoryLoad {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.getMemoryLoadLocked()
}

func (l *Ledger) admitLocked(demand Demand) error {
	load := l.getMemoryLoadLocked()
	if existing, ok := l.reservations[demand.VM]; ok && existing.demand.MemoryBytes >= demand.MemoryBytes {
		return nil
	}
	return load.checkDemand(demand)
}

func (l *Ledger) getMemoryLoadLocked() MemoryLoad {
	load := MemoryLoad{CapacityBytes: l.capacityBytes, ReserveBytes: l.reserveBytes, ClosedReason: l.closedReason, BytesByPriority: map[int32]int64{}}
	for demand := range l.allocations {
		load.addDemand(*demand)
	}
	now := time.Now()
	for vm, reservation := range l.reservations {
		if now.After(reservation.expiry) {
			delete(l.reservations, vm)
			continue
		}
		load.addDemand(reservation.demand)
	}
	return load
}

// MemoryLoad is a snapshot of a Ledger.
type MemoryLoad struct {
	CapacityBytes int64
	ReserveBytes  int64
	UsedBytes     int64
	// BytesByPriority divides UsedBytes.
	BytesByPriority    map[int32]int64 `cbor:",omitempty"`
	AntiAffinityGroups map[string]bool `cbor:",omitempty"`
	// ClosedReason is not empty if the host accepts nothing new.
	ClosedReason string `cbor:",omitempty"`
}

func (l *MemoryLoad) addDemand(demand Demand) {
	l.UsedBytes += demand.MemoryBytes
	l.BytesByPriority[demand.Priority] += demand.MemoryBytes
	if demand.AntiAffinityGroup == "" {
		return
	}
	if l.AntiAffinityGroups == nil {
		l.AntiAffinityGroups = map[string]bool{}
	}
	l.AntiAffinityGroups[demand.AntiAffinityGroup] = true
}

// GetAvailableBytes returns the memory that a displaced or a new VM may use.
func (l MemoryLoad) GetAvailableBytes(displaced bool) int64 {
	available := l.CapacityBytes - l.UsedBytes
	if !displaced {
		available -= l.ReserveBytes
	}
	return max(available, 0)
}

func (l MemoryLoad) checkDemand(demand Demand) error {
	if l.ClosedReason != "" {
		return fmt.Errorf("%w: the host is %s", ErrNoCapacity, l.ClosedReason)
	}
	if available := l.GetAvailableBytes(demand.Displaced); demand.MemoryBytes > available {
		return fmt.Errorf("%w: memory: %s needed, %s available", ErrNoCapacity,
			units.FormatBytes(demand.MemoryBytes), units.FormatBytes(available))
	}
	if !demand.Displaced && l.AntiAffinityGroups[demand.AntiAffinityGroup] {
		return fmt.Errorf("%w: the host runs a VM of anti-affinity group %s", ErrNoCapacity, demand.AntiAffinityGroup)
	}
	return nil
}
