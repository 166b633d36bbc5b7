package replicastore

import (
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

// copySummary is an immutable description of a copy after its last applied record. A replica's mu is held during writes in
// place, which a stalled volume never ends, so whatever only describes the copy reads this instead.
type copySummary struct {
	coverage                     coverage.Coverage
	pending                      []*pendingEntry
	lineage                      Lineage
	lastMember                   ids.Incarnation
	mayLackEntries, isRolledBack bool
	dataBlockCount               int64
	latestStamp                  diskrecord.Stamp
	tail                         tailMeter
}

// stateMutex is the mu of a replica. Each Unlock publishes the summary of its copy.
type stateMutex struct {
	sync.RWMutex
	replica *Replica
}

func (m *stateMutex) Unlock() {
	if c := m.replica.copy.Load(); c != nil {
		c.publishSummaryLocked()
	}
	m.RWMutex.Unlock()
}

// publishSummaryLocked requires the replica's mu, or that no other goroutine has the replica.
func (c *Copy) publishSummaryLocked() {
	r := c.replica
	c.summary.Store(&copySummary{
		coverage: c.coverage, pending: c.pending, lineage: r.state.Lineage, lastMember: c.lastMember, mayLackEntries: c.mayLackEntries,
		isRolledBack: c.isRolledBack, dataBlockCount: r.table.dataBlockCount, latestStamp: r.table.latestStamp, tail: r.tail,
	})
}

// getSummary waits only for the first record of a new copy.
func (c *Copy) getSummary() *copySummary {
	if c.summary.Load() == nil {
		c.replica.mu.Lock()
		defer c.replica.mu.Unlock()
		c.publishSummaryLocked()
	}
	return c.summary.Load()
}

// GetStatus returns the status after the applied changes, which are durable. It does not wait for the storage.
func (c *Copy) GetStatus() (CopyStatus, error) {
	r, summary := c.replica, c.getSummary()
	status := CopyStatus{
		Incarnation: c.incarnation, Coverage: summary.coverage, SizeBytes: r.GetSizeBytes(), StoredBytes: summary.dataBlockCount * BlockSize,
		DamagedExtentCount: r.GetDamagedExtentCount(), IsReadOnly: r.journal.isReadOnly, MayLackEntries: summary.mayLackEntries,
		Lineage: summary.lineage, LastValue: summary.latestStamp, LastMember: summary.lastMember, IsRolledBack: summary.isRolledBack,
	}
	for _, pending := range summary.pending {
		status.Pending = append(status.Pending, pending.Interval)
	}
	return status, r.getError()
}
