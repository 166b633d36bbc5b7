package placement

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// ReservationTTL is how long a reservation lasts unless it is renewed or acquired.
const ReservationTTL = 10 * time.Second

// startFailureTTL is how long a host is the last choice for a VM whose guest it could not start.
const startFailureTTL = 10 * time.Minute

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
	// Displaced is true for a VM that is leaving or has lost a host. It may use the evacuation reserve.
	Displaced bool
	// ReplacedVM, if set, ends before VM starts, and may be VM itself. A reservation may count on its allocation.
	ReplacedVM ids.VMID  `cbor:",omitempty"`
	CPU        CPUDemand `cbor:"200,keyasint,omitzero"`
	// AllowsColocation admits the VM beside another one of its anti-affinity group.
	AllowsColocation bool `cbor:",omitempty"`
	// AllowsPreemption lets the VM take the memory of reservations with a lower priority.
	AllowsPreemption bool `cbor:",omitempty"`
	// AllowsRelocation lets a search that finds no room ask a host to move smaller VMs away. Only the
	// searching host uses it.
	AllowsRelocation bool `cbor:"-"`
	// PreemptsMigrations lets a search cancel evacuations of lower priorities if a relocation is impossible
	// too. Only the searching host uses it.
	PreemptsMigrations bool `cbor:"-"`
	// SuspendsVMs extends that to the suspension of running VMs of lower priorities.
	SuspendsVMs bool `cbor:"500,keyasint,omitempty"`
	// MaxWaitTime, unless it is zero, is the time after which their memory would come too late for the VM.
	MaxWaitTime time.Duration `cbor:"503,keyasint,omitempty"`
	// TimeToDeadline is that of the VM's leaving host, or zero.
	TimeToDeadline time.Duration `cbor:"501,keyasint,omitempty"`
	// IsUrgent lets the VM take the memory of reservations that have no higher priority and minDeadlineGap more time, and
	// wait for room behind other VMs.
	IsUrgent bool `cbor:"502,keyasint,omitempty"`
	// LinkDeadline is when the host's downlink must be free for the VM to arrive in time, or zero. Only the
	// searching host uses it.
	LinkDeadline time.Time `cbor:"-"`
	// Driver starts the guest. AvoidedHost names a host whose failure has just ended it. Only the searching host uses them.
	Driver      string `cbor:"-"`
	AvoidedHost string `cbor:"-"`
	// Zones are preferred, or required with NeedsZones. Without them, a VM of an anti-affinity group prefers
	// the zone of the host named LastHost. Only the searching host uses them.
	Zones      []string `cbor:"-"`
	NeedsZones bool     `cbor:"-"`
	LastHost   string   `cbor:"-"`
	// Address selects the home zone, which applies if the fields above prefer none. Only the searching host uses it.
	Address netip.Addr `cbor:"-"`
	// IsNew makes the search ask the hosts of Placer.OpenConnections first. Only the searching host uses it.
	IsNew bool `cbor:"-"`
}

// minDeadlineGap is the time in which a VM that loses its reservation finds another host and receives its pages there.
const minDeadlineGap = 10 * time.Second

func (d Demand) mayPreempt(reserved Demand) bool {
	return d.AllowsPreemption && reserved.Priority < d.Priority ||
		d.IsUrgent && reserved.Priority <= d.Priority && reserved.TimeToDeadline >= d.TimeToDeadline+minDeadlineGap
}

type reservation struct {
	demand Demand
	expiry time.Time
}

// Ledger is the only authority on one host's memory. The sum of its reservations, allocations and
// caches never exceeds its capacity.
type Ledger struct {
	capacityBytes int64
	reserveBytes  int64
	cpuCapacity   int
	getPlatform   func() *vmrecord.HostPlatform

	mu               sync.Mutex
	closedReason     string
	guestCPUFraction float64
	reservations     map[ids.VMID]reservation
	allocations      map[*Demand]struct{}
	caches           []*Cache
	// awaited holds the demands of AwaitDemand in the order of MemoryLoad.Awaited, and expired ones.
	awaited []reservation
	// startFailures holds the expiry of each RecordStartFailure.
	startFailures map[ids.VMID]time.Time
}

// NewLedger returns an empty ledger that keeps reserveFraction of capacityBytes for displaced VMs.
func NewLedger(capacityBytes int64, reserveFraction float64) *Ledger {
	return &Ledger{
		capacityBytes: capacityBytes,
		reserveBytes:  int64(float64(capacityBytes) * reserveFraction),
		reservations:  map[ids.VMID]reservation{},
		allocations:   map[*Demand]struct{}{},
		startFailures: map[ids.VMID]time.Time{},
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
	l.stopAwaitingLocked(demand.VM)
	if demand.AllowsPreemption || demand.IsUrgent {
		l.preemptReservationsLocked(demand)
	}
	l.evictCachesLocked()
	return nil, nil
}

// preemptReservationsLocked removes reservations that demand may preempt, lowest priority and then largest first, until the
// rest fit. Their holders find out when they renew or acquire them.
func (l *Ledger) preemptReservationsLocked(demand Demand) {
	load := l.getMemoryLoadLocked()
	slices.SortFunc(load.Reservations, func(a, b Demand) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.MemoryBytes, a.MemoryBytes))
	})
	for _, preempted := range load.Reservations {
		if load.UsedBytes <= l.capacityBytes {
			return
		}
		if preempted.VM != demand.VM && demand.mayPreempt(preempted) {
			delete(l.reservations, preempted.VM)
			load.UsedBytes -= preempted.MemoryBytes
		}
	}
}

// Cancel removes the reservation of vm, if there is one.
func (l *Ledger) Cancel(vm ids.VMID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.reservations, vm)
	l.stopAwaitingLocked(vm)
}

// Acquire allocates memory, from the VM's reservation if it has one. The caller calls release
// when the memory has been freed.
func (l *Ledger) Acquire(demand Demand) (release func(), err error) {
	demand.AllowsPreemption = false
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.admitLocked(demand); err != nil {
		return nil, err
	}
	return l.allocateLocked(demand), nil
}

// AcquireExisting is Acquire for a guest that already runs on the host. A refusal kills that guest, so it
// applies no rule of placement but the capacity.
func (l *Ledger) AcquireExisting(demand Demand) (release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.getMemoryLoadLocked().checkMemory(demand); err != nil {
		return nil, err
	}
	return l.allocateLocked(demand), nil
}

func (l *Ledger) allocateLocked(demand Demand) (release func()) {
	delete(l.reservations, demand.VM)
	l.allocations[&demand] = struct{}{}
	l.evictCachesLocked()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.allocations, &demand)
	}
}

// UpdateAllocations gives the allocations of demand.VM the priority and the anti-affinity group of demand.
func (l *Ledger) UpdateAllocations(demand Demand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for allocation := range l.allocations {
		if allocation.VM == demand.VM {
			allocation.Priority, allocation.AntiAffinityGroup = demand.Priority, demand.AntiAffinityGroup
		}
	}
}

// RecordStartFailure makes this host the last choice for vm, whose guest it could not start or load.
func (l *Ledger) RecordStartFailure(vm ids.VMID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.startFailures[vm] = time.Now().Add(startFailureTTL)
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

// subtractReplacedLocked returns what demand needs beyond the allocation of the VM that it replaces.
func (l *Ledger) subtractReplacedLocked(demand Demand) Demand {
	if demand.ReplacedVM == 0 {
		return demand
	}
	for allocation := range l.allocations {
		if allocation.VM == demand.ReplacedVM {
			demand.MemoryBytes = max(demand.MemoryBytes-allocation.MemoryBytes, 0)
			demand.CPU.Count = max(demand.CPU.Count-allocation.CPU.Count, 0)
			if demand.AntiAffinityGroup == allocation.AntiAffinityGroup {
				demand.AntiAffinityGroup = ""
			}
		}
	}
	return demand
}

func (l *Ledger) admitLocked(demand Demand) error {
	demand = l.subtractReplacedLocked(demand)
	load := l.getMemoryLoadLocked()
	existing, ok := l.reservations[demand.VM]
	if reserved := l.subtractReplacedLocked(existing.demand); ok && reserved.MemoryBytes >= demand.MemoryBytes && reserved.AntiAffinityGroup == demand.AntiAffinityGroup {
		return load.checkCPUs(demand)
	}
	return load.checkDemand(demand)
}

func (l *Ledger) getMemoryLoadLocked() MemoryLoad {
	load := MemoryLoad{CapacityBytes: l.capacityBytes, ReserveBytes: l.reserveBytes, ClosedReason: l.closedReason, BytesByPriority: map[int32]int64{}}
	if load.CPU.Capacity, load.CPU.GuestFraction = l.cpuCapacity, l.guestCPUFraction; l.getPlatform != nil {
		load.CPU.Host = l.getPlatform()
	}
	for demand := range l.allocations {
		load.addDemand(*demand)
		load.AllocationSizes = append(load.AllocationSizes, demand.MemoryBytes)
	}
	now := time.Now()
	for vm, reservation := range l.reservations {
		if now.After(reservation.expiry) {
			delete(l.reservations, vm)
			continue
		}
		counted := l.subtractReplacedLocked(reservation.demand)
		counted.TimeToDeadline = max(counted.TimeToDeadline-ReservationTTL+reservation.expiry.Sub(now), 0)
		load.addDemand(counted)
		load.Reservations = append(load.Reservations, counted)
	}
	for _, cache := range l.listEvictableLocked() {
		load.CachedBytes += cache.sizeBytes
	}
	l.awaited = slices.DeleteFunc(l.awaited, func(awaited reservation) bool { return !now.Before(awaited.expiry) })
	for _, awaited := range l.awaited {
		load.Awaited = append(load.Awaited, awaited.demand)
	}
	maps.DeleteFunc(l.startFailures, func(_ ids.VMID, expiry time.Time) bool { return now.After(expiry) })
	load.FailedVMs = slices.Collect(maps.Keys(l.startFailures))
	return load
}
