package blockstore

import (
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/format/version"
)

// A takeover that reaches only backed replicas discards the batches that the full ones alone had in flight. Before cluster
// version 3, the earlier values of those blocks then exist only in the checkpoint. If that loses them, the device writes the
// discarded values again, except to the blocks that the guest has read or written since. See journal/disks/discarded-writes.md.

// discardedWritesInterval is the period at which a device without a full replica reads the state of the checkpoint.
const discardedWritesInterval = 2 * time.Second

// accessSet has the blocks that the guest has read or written since the attachment. Its mu precedes that of the device.
type accessSet struct {
	mu sync.Mutex
	// words has one bit per block, or is nil if no discarded write can be needed.
	words []uint64
	// phase counts the starts and the ends of repeated writes, so it is odd during one.
	phase uint64
}

func (a *accessSet) getPhase() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.phase
}

func (a *accessSet) addBlocksLocked(first, count int64) {
	for end := first + count; a.words != nil && first < end; first += 64 - first%64 {
		a.words[first/64] |= ^uint64(0) >> max(64-(end-first), 0) << (first % 64)
	}
}

// addRead takes a read that began in phase. It reports false if a repeated write may have overlapped it.
func (a *accessSet) addRead(first, count int64, phase uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if phase != a.phase || phase%2 == 1 {
		return false
	}
	a.addBlocksLocked(first, count)
	return true
}

func (a *accessSet) addWritesLocked(writes []pendingWrite) {
	for _, write := range writes {
		a.addBlocksLocked(write.first, write.count)
	}
}

// watchDiscardedWrites follows an attachment that has chosen head, and precedes the guest's first request.
func (d *Device) watchDiscardedWrites(head diskrecord.Stamp) {
	s, accessed := d.store, &d.accessed
	hasUndoLogs := s.config.Transport.GetVersions().IsEnabled(version.V3)
	if record, _ := d.getState(); hasUndoLogs || len(record.ListFullHosts()) > 0 || len(record.FormerHosts) == 0 {
		return
	}
	accessed.mu.Lock()
	accessed.words = make([]uint64, (d.sizeBytes/blockSize+63)/64)
	d.mu.Lock()
	accessed.addWritesLocked(d.writes)
	d.mu.Unlock()
	accessed.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		defer func() {
			accessed.mu.Lock()
			defer accessed.mu.Unlock()
			accessed.words = nil
		}()
		for workqueue.Sleep(d.ctx, discardedWritesInterval) == nil {
			record, err := s.readRecord(d.ctx, d.disk)
			if err == nil && len(record.ListFullHosts()) > 0 {
				return
			}
			for _, host := range record.FormerHosts {
				if err == nil && record.Checkpoints.NeedsRewrite {
					d.repeatDiscardedWrites(record, host, head)
				}
			}
		}
	})
}

// repeatDiscardedWrites takes the changes after head from the former replica on host.
func (d *Device) repeatDiscardedWrites(record diskrecord.Record, host ids.HostID, head diskrecord.Stamp) {
	batch, status, err := d.store.fetchChanges(d.ctx, host, changesRequest{Disk: d.disk, After: head})
	if err != nil || !status.First.IsZero() || batch.Previous != head || !replicastore.IsSameWriter(head, batch.Stamp) {
		return
	}
	// Blocks take effect after ranges, so they are repeated first.
	for _, block := range batch.Blocks {
		d.repeatWrite(record, pendingWrite{first: block.Index, count: 1, data: block.Data})
	}
	for _, changed := range batch.Ranges {
		for index := changed.First; !changed.Corrupt && index < changed.First+changed.Count && d.ctx.Err() == nil; index++ {
			d.repeatWrite(record, pendingWrite{first: index, count: 1})
		}
	}
}

// repeatWrite writes one block if every complete replica answers that it cannot supply it, and the guest has not accessed it.
func (d *Device) repeatWrite(record diskrecord.Record, write pendingWrite) {
	a := &d.accessed
	isAccessedLocked := func() bool {
		return write.first >= d.sizeBytes/blockSize || a.words[write.first/64]>>(write.first%64)&1 == 1
	}
	a.mu.Lock()
	isAccessed := isAccessedLocked()
	a.mu.Unlock()
	if _, acknowledged := d.getState(); isAccessed || slices.ContainsFunc(record.ListCompleteHosts(), func(host ids.HostID) bool {
		blocks, ok := d.readReplica(d.ctx, host, readRequest{Disk: d.disk, First: write.first, Count: 1}, acknowledged)
		return !ok || blocks[0].IsIntact()
	}) {
		return
	}
	a.mu.Lock()
	if isAccessedLocked() {
		a.mu.Unlock()
		return
	}
	a.phase++
	// A write of the guest that is queued later prevails, even in the same batch.
	writes := d.enqueueWritesLocked(d.ctx, write)
	a.mu.Unlock()
	if d.waitForWrites(d.ctx, writes) == nil {
		d.store.config.Logger.Warn("repeated an unacknowledged write, because the object store has lost the earlier value", "disk", d.disk, "block", write.first)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.phase++
}
