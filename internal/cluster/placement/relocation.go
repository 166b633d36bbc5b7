package placement

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// The free memory of a fleet can be too fragmented for a large displaced VM. One host then moves smaller
// VMs away, and keeps its free memory for the large one meanwhile.

// ErrMakingRoom is the result of a search that should be repeated soon.
var ErrMakingRoom = errors.New("a host is moving smaller VMs away to make room")

// ErrRelocationPossible accompanies ErrNoCapacity if a host could move smaller VMs away, but does not do so yet,
// for example because they are still arriving there.
var ErrRelocationPossible = errors.New("a host may later move smaller VMs away")

// MakeRoomMethod succeeds if the host will have room for the demand once its migrations have ended.
var MakeRoomMethod = transport.Method[Demand, struct{}]{Name: "placement.make-room", Class: linksched.ClassControl}

// RequestRoomOn reports whether host lacks only memory for demand, and will have that once its migrations have ended.
func (p *Placer) RequestRoomOn(ctx context.Context, host ids.HostID, demand Demand) bool {
	lacksOnlyMemory := func(candidate Candidate) bool {
		load := candidate.Load
		return load.CanRun(demand) && !load.Memory.hasGroupConflict(demand) && load.Memory.checkMemory(demand) != nil
	}
	return slices.ContainsFunc(p.FetchLoads(ctx, []membership.Member{{ID: host}}, lacksOnlyMemory), lacksOnlyMemory) && p.callMakeRoom(ctx, host, demand) == nil
}

func (p *Placer) callMakeRoom(ctx context.Context, host ids.HostID, demand Demand) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := MakeRoomMethod.Call(ctx, p.Transport, host, demand)
	if err == nil {
		p.replaceHold(ctx, demand.VM, host, true)
	}
	return err
}

// AwaitDemand keeps the memory that is or becomes free for demand, until its reservation or for
// ReservationTTL, and ends the waits of lower priorities. It fails if the host is closed or, unless demand is urgent, awaits
// another VM of at least the same priority.
func (l *Ledger) AwaitDemand(demand Demand) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closedReason != "" || l.getMemoryLoadLocked().isAwaitingOther(demand) && !demand.IsUrgent {
		return false
	}
	added := reservation{demand: demand, expiry: time.Now().Add(ReservationTTL)}
	if index := slices.IndexFunc(l.awaited, func(other reservation) bool {
		return other.demand.VM == demand.VM && other.demand.Priority == demand.Priority
	}); index >= 0 {
		l.awaited[index] = added
		return true
	}
	l.awaited = append(slices.DeleteFunc(l.awaited, func(other reservation) bool {
		return other.demand.VM == demand.VM || other.demand.Priority < demand.Priority
	}), added)
	return true
}

func (l *Ledger) stopAwaitingLocked(vm ids.VMID) {
	l.awaited = slices.DeleteFunc(l.awaited, func(awaited reservation) bool { return awaited.demand.VM == vm })
}

func (l MemoryLoad) isAwaiting(vm ids.VMID) bool {
	return slices.ContainsFunc(l.Awaited, func(awaited Demand) bool { return awaited.VM == vm })
}

func (l MemoryLoad) isAwaitingOther(demand Demand) bool {
	return l.SumPrecedingAwaitedBytes(demand) > 0
}

// SumPrecedingAwaitedBytes returns the memory of the awaited VMs that get room before demand.
func (l MemoryLoad) SumPrecedingAwaitedBytes(demand Demand) (byteCount int64) {
	for _, awaited := range l.Awaited {
		if awaited.VM == demand.VM || awaited.Priority < demand.Priority && demand.Displaced {
			break
		}
		byteCount += awaited.MemoryBytes
	}
	return byteCount
}

// SelectRelocated chooses VMs whose sizes sum to at least missingBytes, and reports whether there are enough.
// Each is smaller than limitBytes, so that a relocation never needs another. tryPlace finds room for the
// VM at an index of sizes. Few VMs move: the smallest that suffices, or else the largest.
func SelectRelocated(sizes []int64, missingBytes, limitBytes int64, tryPlace func(index int) bool) bool {
	isSelected := make([]bool, len(sizes))
	for missingBytes > 0 {
		best := -1
		for index, size := range sizes {
			if !isSelected[index] && size < limitBytes &&
				(best < 0 || cmp.Or(cmp.Compare(min(size, missingBytes), min(sizes[best], missingBytes)), cmp.Compare(sizes[best], size)) > 0) {
				best = index
			}
		}
		switch {
		case best < 0:
			return false
		case tryPlace(best):
			isSelected[best], missingBytes = true, missingBytes-sizes[best]
		default:
			limitBytes = sizes[best]
		}
	}
	return true
}

// canMakeRoomLater is canMakeRoom for the time at which the VMs with reservations on host have arrived.
func (s *memorySearch) canMakeRoomLater(host Candidate) bool {
	load := &host.Load.Memory
	load.AllocationSizes, load.Awaited = slices.Clone(load.AllocationSizes), nil
	for _, reserved := range load.Reservations {
		load.AllocationSizes = append(load.AllocationSizes, reserved.MemoryBytes)
	}
	return load.GetAvailableBytes(true) < s.demand.MemoryBytes && s.canMakeRoom(host)
}

// canMakeRoom reports whether the loads show room elsewhere for enough VMs of host.
func (s *memorySearch) canMakeRoom(host Candidate) bool {
	load := host.Load.Memory
	var freeSizes []int64
	for _, other := range s.asked {
		if other.ID != host.ID && other.Load.Memory.ClosedReason == "" {
			freeSizes = append(freeSizes, other.Load.Memory.GetAvailableBytes(true))
		}
	}
	missingBytes := s.demand.MemoryBytes - load.GetAvailableBytes(true)
	return load.ClosedReason == "" && !load.isAwaitingOther(s.demand) &&
		SelectRelocated(load.AllocationSizes, missingBytes, s.demand.MemoryBytes, func(index int) bool {
			freeIndex := slices.IndexFunc(freeSizes, func(freeBytes int64) bool { return freeBytes >= load.AllocationSizes[index] })
			if freeIndex >= 0 {
				freeSizes[freeIndex] -= load.AllocationSizes[index]
			}
			return freeIndex >= 0
		})
}

// requestRoom reports whether a host is making room. It prefers the one that has begun, and then the
// one that has to move the least memory.
func (s *memorySearch) requestRoom(ctx context.Context) bool {
	getFreeBytes := func(host Candidate) int64 {
		if host.Load.Memory.isAwaiting(s.demand.VM) {
			return s.demand.MemoryBytes
		}
		return host.Load.Memory.GetAvailableBytes(true)
	}
	slices.SortStableFunc(s.asked, func(a, b Candidate) int { return cmp.Compare(getFreeBytes(b), getFreeBytes(a)) })
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return slices.ContainsFunc(s.asked, func(host Candidate) bool {
		if ctx.Err() != nil || !host.Load.Memory.isAwaiting(s.demand.VM) && !s.canMakeRoom(host) {
			return false
		}
		return s.placer.callMakeRoom(ctx, host.ID, s.demand) == nil
	})
}
