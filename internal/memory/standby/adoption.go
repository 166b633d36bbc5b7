package standby

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory"
)

const (
	// maxMemoryDelay bounds a guest's wait for memory that a resident copy occupies. The kernel frees the rest,
	// which takes 0.4 s per GiB, while the guest runs; see PaceAllocation.
	maxMemoryDelay = 100 * time.Millisecond
	// maxReturnDelay bounds the wait for a copy that an aborted migration has adopted.
	maxReturnDelay = time.Second
)

// MemoryRequest describes a guest whose memory the ledger has allocated.
type MemoryRequest struct {
	VM        ids.VMID
	Name      string
	SizeBytes int64
	// CanAdopt is set if the migration engine will verify every page before the guest reads it.
	CanAdopt bool
}

// GuestMemory is the region of one guest. Its methods must not be called concurrently.
type GuestMemory struct {
	Region *memory.Region
	// IsAdopted is set if Region was a resident copy of the VM, and otherwise Region is zero.
	IsAdopted bool
	regions   *regionSet
	// held and resident are nil unless the copy gets Region back after an aborted migration.
	held     *heldCopy
	resident *residency
}

// ProvideMemory returns the VM's resident copy, or a new memfd, which thus never has another VM's bytes.
func (m *Manager) ProvideMemory(ctx context.Context, request MemoryRequest) (*GuestMemory, error) {
	for _, held := range m.listByShare() {
		if held.VM != request.VM {
			continue
		}
		if request.CanAdopt && held.getSizeBytes() == request.SizeBytes {
			held.waitUntilReturned(ctx)
			if adopted := held.adoptRegion(); adopted != nil {
				adopted.regions = &m.regions
				return adopted, nil
			}
		}
		held.evictMemory()
	}
	ctx, cancel := context.WithTimeout(ctx, maxMemoryDelay)
	defer cancel()
	_ = waitUntil(ctx, func() bool { return m.config.Ledger.GetExcessBytes() == 0 }) // See maxMemoryDelay.
	region, err := m.createRegion(request.Name, request.SizeBytes)
	if err != nil {
		return nil, err
	}
	return &GuestMemory{Region: region, regions: &m.regions}, nil
}

// waitUntilReturned gives the guest of an aborted migration the time to end.
func (s *pageStore) waitUntilReturned(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxReturnDelay)
	defer cancel()
	// After a timeout the file serves the migration.
	_ = waitUntil(ctx, func() bool {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return s.resident == nil || !s.resident.isAdopted
	})
}

// adoptRegion returns nil unless the copy is resident. No upload writes the region afterwards.
func (h *heldCopy) adoptRegion() *GuestMemory {
	h.mu.Lock()
	defer h.mu.Unlock()
	region := h.getRegionLocked()
	if region == nil || !h.isResidentLocked() {
		return nil
	}
	h.resident.region, h.resident.isAdopted = nil, true
	return &GuestMemory{Region: region, IsAdopted: true, held: h, resident: h.resident}
}

// KeepMemory follows the commit of the migration into guestMemory. An adopted copy ends with it.
func (m *Manager) KeepMemory(guestMemory *GuestMemory) {
	if guestMemory.held != nil {
		guestMemory.resident.cache.Release()
		m.dropCopy(guestMemory.held.ID, "its guest has adopted it")
		guestMemory.held, guestMemory.resident = nil, nil
	}
}

// Release returns when the memory is free or a resident copy again. The guest process must have ended.
func (g *GuestMemory) Release() {
	region := g.Region
	defer g.regions.removeRegion(region)
	if g.held != nil {
		detached, err := region.Detach()
		if err != nil {
			g.resident.cache.Release()
		} else {
			if g.regions.addRegion(detached); g.returnRegion(detached) {
				return
			}
			region = detached
			defer g.regions.removeRegion(detached)
		}
	}
	_ = region.Close()
	<-region.Released()
}

// returnRegion returns false if the copy has been dropped or evicted.
func (g *GuestMemory) returnRegion(region *memory.Region) bool {
	g.held.mu.Lock()
	defer g.held.mu.Unlock()
	if g.resident.cache.IsEvicted() {
		return false
	}
	g.resident.region, g.resident.isAdopted = region, false
	return true
}
