package replicastore

import (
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
