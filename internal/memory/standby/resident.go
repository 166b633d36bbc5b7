package standby

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement"
	"evac/internal/memory"
)

// VerifiedBytesPerSecond is the expected rate at which a migration verifies an adopted copy.
const VerifiedBytesPerSecond = 12e9

const (
	// A copy counts as resident while at most 1 page in unpromotedDivisor is only in its file. The source
	// sends those pages to a target that has adopted the copy.
	unpromotedDivisor = 8
	// memoryPollInterval is about the time in which the kernel frees 20 MB.
	memoryPollInterval = 5 * time.Millisecond
)

// residency is the period for which a copy has memory. pageStore.mu guards it.
type residency struct {
	cache *placement.Cache
	// region is nil until the evicted caches have made room for it, and while isAdopted is set.
	region    *memory.Region
	isAdopted bool
	// pages holds the pages whose latest upload is in the region.
	pages *memory.Bitmap
}

// computeShare returns the part of this host's non-zero guest memory that belongs to the guest. The loads of
// one host run in parallel, so the larger the share, the more a load from a file prolongs the evacuation.
func (c *Copy) computeShare() float64 {
	totalBytes := int64(1)
	for _, listed := range c.manager.listCopies() {
		totalBytes += listed.guest.Region.GetProfile().NonZeroBytes
	}
	return float64(c.guest.Region.GetProfile().NonZeroBytes) / float64(totalBytes)
}

// isResident reports whether this host, as the target, would use the copy without a load.
func (s *pageStore) isResident() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isResidentLocked()
}

func (s *pageStore) isResidentLocked() bool {
	if s.resident == nil || s.resident.cache.IsEvicted() {
		return false
	}
	return s.inFile.GetCount()-s.inFile.CountCommon(s.resident.pages) <= s.resident.pages.GetCount()/unpromotedDivisor
}

// listByShare returns the held copies, highest share first.
func (m *Manager) listByShare() []*heldCopy {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Values(m.held), func(a, b *heldCopy) int { return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(a.VM, b.VM)) })
}

// requestMemory makes held resident if the ledger has room, or updates its priority.
func (m *Manager) requestMemory(held *heldCopy) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.config.FilesOnly || m.held[held.ID] != held {
		return
	}
	held.mu.Lock()
	defer held.mu.Unlock()
	if held.pin.isSet() {
		return
	}
	if held.resident != nil {
		held.resident.cache.SetPriority(held.share)
	} else if cache := m.config.Ledger.AcquireCache(held.VM, held.getSizeBytes(), held.share); cache != nil {
		resident := &residency{cache: cache, pages: memory.NewBitmap(held.PageCount)}
		held.resident = resident
		// Close empties m.held, so it cannot be waiting for tasks yet.
		m.tasks.Go(func() { m.runResidency(held, resident) })
	}
}

// runResidency creates the region, and frees it after the eviction of its cache.
func (m *Manager) runResidency(held *heldCopy, resident *residency) {
	cache := resident.cache
	err := waitUntil(m.ctx, func() bool { return cache.IsEvicted() || m.config.Ledger.GetExcessBytes() == 0 })
	if err == nil && !cache.IsEvicted() {
		held.mu.Lock()
		if resident.region, err = m.createRegion(held.Name, held.getSizeBytes()); err == nil {
			resident.region.KeepPageTables()
		}
		held.mu.Unlock()
	}
	if err != nil {
		m.config.Logger.Debug("no memory for a standby copy", "vm", held.Name, "error", err)
		cache.Evict()
	}
	<-cache.Evicted()
	if region := held.endResidency(); region != nil {
		region.Free(cache.SetRemainingBytes)
		m.regions.removeRegion(region)
	}
	cache.Release()
}

// endResidency returns the region, unless a guest has it.
func (s *pageStore) endResidency() *memory.Region {
	s.mu.Lock()
	defer s.mu.Unlock()
	resident := s.resident
	resident.pages.RemoveAll(s.inFile)
	s.addLostLocked(resident.pages)
	s.resident = nil
	return resident.region
}

// discardPages makes reads and writes fail, and frees the memory in the background.
func (s *pageStore) discardPages() {
	s.file.isDropped.Store(true)
	s.evictMemory()
}

func (s *pageStore) evictMemory() {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.resident != nil {
		s.resident.cache.Evict()
	}
}

// waitUntil polls isDone, and returns the cause of ctx if that ends first.
func waitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := workqueue.Sleep(ctx, memoryPollInterval); err != nil {
			return err
		}
	}
	return nil
}
