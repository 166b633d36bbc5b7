package replicastore

import (
	"iter"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"
)

// extentHealth is what a replica has learned about its extents since the last replay. It is safe
// for concurrent use.
type extentHealth struct {
	damagedCount atomic.Int64

	mu sync.Mutex
	// damaged has the extents in which a block is, or is suspected to be, corrupt or unreadable.
	damaged bitset.BitSet
	// rebuilt has the extents that a rebuild has copied or verified under rebuiltGeneration.
	rebuilt           bitset.BitSet
	rebuiltGeneration uint64
	// equal has the extents that had the digest of a source under that generation, and no absent or damaged entry.
	equal bitset.BitSet
}

// reportDamage records that extent needs a repair.
func (r *Replica) reportDamage(extent int64) {
	h := &r.health
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.damaged.Test(uint(extent)) {
		return
	}
	h.damaged.Set(uint(extent))
	h.rebuilt.Clear(uint(extent))
	h.damagedCount.Add(1)
	r.engine.damagedExtentCount.Add(1)
	if notify := r.engine.config.OnDamage; notify != nil {
		notify()
	}
}

func (h *extentHealth) markIntact(extent int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.damaged.Test(uint(extent)) {
		h.damaged.Clear(uint(extent))
		h.damagedCount.Add(-1)
	}
}

// getRebuiltLocked forgets the extents of any other generation.
func (h *extentHealth) getRebuiltLocked(generation uint64) *bitset.BitSet {
	if generation != h.rebuiltGeneration {
		h.rebuilt, h.equal, h.rebuiltGeneration = bitset.BitSet{}, bitset.BitSet{}, generation
	}
	return &h.rebuilt
}

func (h *extentHealth) markRebuilt(generation uint64, extent int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.getRebuiltLocked(generation).Set(uint(extent))
}

func (h *extentHealth) isRebuilt(generation uint64, extent int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.getRebuiltLocked(generation).Test(uint(extent))
}

func (h *extentHealth) countRebuilt(generation uint64) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(h.getRebuiltLocked(generation).Count())
}

func (h *extentHealth) markEqual(generation uint64, extent int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.getRebuiltLocked(generation)
	h.equal.Set(uint(extent))
}

func (h *extentHealth) countRebuiltOrEqual(generation uint64) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(h.getRebuiltLocked(generation).UnionCardinality(&h.equal))
}

// selectRebuiltOrEqual returns those of extents that countRebuiltOrEqual counts.
func (h *extentHealth) selectRebuiltOrEqual(generation uint64, extents iter.Seq[int64]) map[int64]bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	selected := make(map[int64]bool)
	for extent := range extents {
		if generation == h.rebuiltGeneration && (h.rebuilt.Test(uint(extent)) || h.equal.Test(uint(extent))) {
			selected[extent] = true
		}
	}
	return selected
}

// GetDamagedExtentCount returns Status.DamagedExtentCount without waiting for a change.
func (r *Replica) GetDamagedExtentCount() int64 { return r.health.damagedCount.Load() }

// ListDamagedExtents returns the extents that Status.DamagedExtentCount counts, in ascending order.
func (r *Replica) ListDamagedExtents() (extents []int64) {
	r.health.mu.Lock()
	defer r.health.mu.Unlock()
	for extent := range r.health.damaged.EachSet() {
		extents = append(extents, int64(extent))
	}
	return extents
}

// GetDetectedDamageCount returns how often a replica has found a damaged extent.
func (e *Engine) GetDetectedDamageCount() int64 { return e.damagedExtentCount.Load() }
