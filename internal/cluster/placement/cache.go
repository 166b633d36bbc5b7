package placement

import (
	"cmp"
	"slices"

	"evac/internal/base/ids"
)

// displacementFactor is how many times higher a new cache's priority must be to evict another cache.
// It keeps caches of similar priority from evicting each other in turn.
const displacementFactor = 2

// Cache is memory that holds a copy of one VM for as long as no other VM needs it. It is no part of
// MemoryLoad.UsedBytes, so it never causes a refusal: the Ledger evicts caches until they fit beside its
// reservations and allocations. A reservation or an allocation of the same VM covers the cache, because
// that VM takes the memory over. The methods are safe for concurrent use.
type Cache struct {
	ledger  *Ledger
	vm      ids.VMID
	evicted chan struct{}

	// Ledger.mu guards the rest.
	sizeBytes int64
	priority  float64
	isEvicted bool
}

// AcquireCache returns nil if sizeBytes do not fit, even in place of caches of much lower priority.
func (l *Ledger) AcquireCache(vm ids.VMID, sizeBytes int64, priority float64) *Cache {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.admitCacheLocked(vm, sizeBytes, priority) {
		return nil
	}
	cache := &Cache{ledger: l, vm: vm, evicted: make(chan struct{}), sizeBytes: sizeBytes, priority: priority}
	l.caches = append(l.caches, cache)
	l.evictCachesLocked()
	return cache
}

// CanAcquireCache reports whether AcquireCache would succeed.
func (l *Ledger) CanAcquireCache(vm ids.VMID, sizeBytes int64, priority float64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.admitCacheLocked(vm, sizeBytes, priority)
}

func (l *Ledger) admitCacheLocked(vm ids.VMID, sizeBytes int64, priority float64) bool {
	idleBytes := l.getIdleBytesLocked()
	for _, cache := range l.listEvictableLocked() {
		if cache.priority*displacementFactor < priority {
			idleBytes += cache.sizeBytes
		}
	}
	// An allocation that precedes the cache has other memory, and one allocation covers only one cache.
	hasCache := slices.ContainsFunc(l.caches, func(cache *Cache) bool { return cache.vm == vm && !cache.isEvicted })
	return l.closedReason == "" && sizeBytes <= idleBytes && !hasCache && !l.hasDemandLocked(vm)
}

func (l *Ledger) hasDemandLocked(vm ids.VMID) bool {
	for allocation := range l.allocations {
		if allocation.VM == vm {
			return true
		}
	}
	_, isReserved := l.reservations[vm]
	return isReserved
}

// listEvictableLocked returns the caches that are neither evicted nor covered.
func (l *Ledger) listEvictableLocked() []*Cache {
	return slices.DeleteFunc(slices.Clone(l.caches), func(cache *Cache) bool { return cache.isEvicted || l.hasDemandLocked(cache.vm) })
}

// getIdleBytesLocked returns the memory that is left beside the reservations, allocations and evictable caches.
func (l *Ledger) getIdleBytesLocked() int64 {
	load := l.getMemoryLoadLocked()
	return l.capacityBytes - load.UsedBytes - load.CachedBytes
}

// evictCachesLocked keeps each cache that fits, highest priority first, and evicts the others.
func (l *Ledger) evictCachesLocked() {
	idleBytes := l.capacityBytes - l.getMemoryLoadLocked().UsedBytes
	evictable := l.listEvictableLocked()
	slices.SortStableFunc(evictable, func(a, b *Cache) int { return cmp.Compare(b.priority, a.priority) })
	for _, cache := range evictable {
		if cache.sizeBytes <= idleBytes {
			idleBytes -= cache.sizeBytes
		} else {
			cache.evictLocked()
		}
	}
}

// GetExcessBytes returns how much memory evicted caches must still free before every reservation,
// allocation and other cache can be written in full.
func (l *Ledger) GetExcessBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	idleBytes := l.getIdleBytesLocked()
	for _, cache := range l.caches {
		if cache.isEvicted {
			idleBytes -= cache.sizeBytes
		}
	}
	return max(-idleBytes, 0)
}

// Evicted is closed when the holder must free the memory and then call Release.
func (c *Cache) Evicted() <-chan struct{} { return c.evicted }

// Evict closes Evicted, unless it is closed.
func (c *Cache) Evict() {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.evictLocked()
}

func (c *Cache) evictLocked() {
	if !c.isEvicted {
		c.isEvicted = true
		close(c.evicted)
	}
}

// IsEvicted reports whether Evicted is closed.
func (c *Cache) IsEvicted() bool {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	return c.isEvicted
}

// SetPriority applies to later evictions.
func (c *Cache) SetPriority(priority float64) {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.priority = priority
}

// SetRemainingBytes records how much of an evicted cache has not been freed yet.
func (c *Cache) SetRemainingBytes(remainingBytes int64) {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.sizeBytes = remainingBytes
}

// Release evicts and removes a cache whose memory is free, or now belongs to an allocation.
func (c *Cache) Release() {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.evictLocked()
	c.ledger.caches = slices.DeleteFunc(c.ledger.caches, func(listed *Cache) bool { return listed == c })
}
