package standby

import (
	"context"
	"slices"
	"sync"

	"evac/internal/memory"
)

// pacingMarginBytes is what guests can allocate between two checks and until a hold takes effect.
const pacingMarginBytes = 256 << 20

// regionSet holds the regions of a host's guests and copies. It is safe for concurrent use.
type regionSet struct {
	mu      sync.Mutex
	regions []*memory.Region
}

func (s *regionSet) addRegion(region *memory.Region) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.regions = append(s.regions, region)
}

func (s *regionSet) removeRegion(region *memory.Region) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.regions = slices.DeleteFunc(s.regions, func(listed *memory.Region) bool { return listed == region })
}

func (s *regionSet) sumAllocatedBytes() (allocatedBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, region := range s.regions {
		allocatedBytes += region.GetAllocatedBytes()
	}
	return allocatedBytes
}

func (m *Manager) createRegion(name string, sizeBytes int64) (*memory.Region, error) {
	region, err := m.config.NewRegion(name, sizeBytes)
	if err == nil {
		m.regions.addRegion(region)
	}
	return region, err
}

// PaceAllocation keeps a new guest from allocating faster than the kernel frees the copies that it has
// evicted. It calls hold whenever the host's memory is nearly full, and returns when enough is free for every
// guest, or ctx has ended.
func (m *Manager) PaceAllocation(ctx context.Context, hold func() (release func())) {
	ledger := m.config.Ledger
	limitBytes := ledger.GetMemoryLoad().CapacityBytes - pacingMarginBytes
	for waitUntil(ctx, func() bool { return ledger.GetExcessBytes() == 0 || m.regions.sumAllocatedBytes() > limitBytes }) == nil && ledger.GetExcessBytes() > 0 {
		release := hold()
		err := waitUntil(ctx, func() bool { return ledger.GetExcessBytes() == 0 || m.regions.sumAllocatedBytes() <= limitBytes })
		if release(); err != nil {
			return
		}
	}
}
