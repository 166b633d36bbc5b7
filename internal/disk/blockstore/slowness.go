package blockstore

import (
	"sync"
	"time"

	"evac/internal/base/slidingwindow"
)

// A late replica is replaced because another host is expected to be faster. When all disks are slow
// that is false: each replacement adds a rebuild and a deletion to their load, and causes the next
// one. The wait for a late replica therefore grows with the recent wait for the fastest one.
const (
	// slownessFactor is the ratio of the two waits.
	slownessFactor = 20
	// slownessLifetime is how long a slow round counts, and the longest wait.
	slownessLifetime = time.Minute
)

// slownessMeter covers the rounds of all devices of a host. It is safe for concurrent use.
type slownessMeter struct {
	mu         sync.Mutex
	tickCounts slidingwindow.Peak
}

// recordRound takes the ticks until the first acknowledgement of a round.
func (m *slownessMeter) recordRound(tickCount int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tickCounts.AdvancePeriod(slownessLifetime / 2)
	m.tickCounts.Current = max(m.tickCounts.Current, tickCount)
}

// extendTickLimit returns limit, or more if even the fastest replicas have been slow.
func (m *slownessMeter) extendTickLimit(limit int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tickCounts.AdvancePeriod(slownessLifetime / 2)
	return max(limit, min(slownessFactor*m.tickCounts.GetMax(), int(slownessLifetime/roundTickInterval)))
}
