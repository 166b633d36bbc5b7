package blockstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// damageReportInterval is the shortest time between two reports about one disk.
	damageReportInterval = 10 * time.Minute
	// repairStepTimeout returns the worker to its other duties during a long repair.
	repairStepTimeout = 20 * time.Second
	// repairRank is that of a third copy, which is what a damaged extent lacks.
	repairRank = minStableReplicaCount
	// minRepairBackoff is the first delay after a repair that achieved nothing.
	minRepairBackoff = time.Second
	// damagedScrubBytesPerSecond reads 100 GB in six minutes.
	damagedScrubBytesPerSecond = 256 << 20
)

// repairOffer names a replica that has left the set.
type repairOffer struct {
	Disk       ids.VMID   `cbor:"1,keyasint"`
	Generation uint64     `cbor:"2,keyasint"`
	Source     ids.HostID `cbor:"3,keyasint"`
}

// offerRepairMethod makes the called host repair what it can from the offered replica.
var offerRepairMethod = transport.Method[repairOffer, struct{}]{Name: "disk.v2.offer_repair", Class: linksched.ClassControl}

// damageMonitor is safe for concurrent use.
type damageMonitor struct {
	// outdatedExtentCount counts the extents in which only a comparison with a peer found damage.
	outdatedExtentCount atomic.Int64
	// scrubLock is held by the scrub that follows a repair.
	scrubLock chan struct{}

	mu          sync.Mutex
	reportTimes map[ids.VMID]time.Time
}

// repairState delays the repetition of a repair until the damage changes.
type repairState struct {
	backoff     backoff
	extentCount int64
}

// dispatchDamage reports the damaged replicas and wakes their workers after each notification of found.
func (s *Store) dispatchDamage(found workqueue.Signal) {
	for found.Wait(s.ctx, 0) {
		for _, replica := range s.engine.ListReplicas() {
			if extentCount := replica.GetDamagedExtentCount(); extentCount > 0 {
				s.reportDamage(replica.GetDisk(), extentCount)
				if worker := s.getWorker(replica.GetDisk()); worker != nil {
					worker.wake.Notify()
				}
			}
		}
	}
}

func (s *Store) reportDamage(disk ids.VMID, extentCount int64) {
	if !s.damage.claimReport(disk) {
		return
	}
	s.config.Logger.Error("disk replica is damaged", "disk", disk, "extents", extentCount)
	if report := s.config.ReportDamage; report != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.startGoroutineLocked(func() { report(s.ctx, disk, extentCount) })
	}
}

func (m *damageMonitor) claimReport(disk ids.VMID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.reportTimes, func(_ ids.VMID, reportTime time.Time) bool { return time.Since(reportTime) >= damageReportInterval })
	if _, isRecent := m.reportTimes[disk]; isRecent {
		return false
	}
	if m.reportTimes == nil {
		m.reportTimes = make(map[ids.VMID]time.Time)
	}
	m.reportTimes[disk] = time.Now()
	return true
}

// repairCorruptBlocks copies the damaged blocks of a complete replica from the other complete ones,
// and reports whether none is left.
func (w *replicaWorker) repairCorruptBlocks(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) bool {
	s, extentCount := w.store, replica.GetDamagedExtentCount()
	if extentCount != w.repair.extentCount {
		w.repair = repairState{extentCount: extentCount}
	}
	if extentCount == 0 || w.repair.backoff.isActive() {
		return extentCount == 0
	}
	s.reportDamage(w.disk, extentCount)
	ctx, cancel := context.WithTimeout(ctx, repairStepTimeout)
	defer cancel()
	result := s.surveyReplicas(ctx, w.disk, record, diskrecord.Version{})
	var sources []copySource
	for _, host := range subtractHosts(result.current, s.host) {
		sources = append(sources, copySource{host, result.statuses[host].Generation})
	}
	_, err := w.repairExtents(ctx, replica, sources)
	remainingCount := replica.GetDamagedExtentCount()
	if remainingCount == 0 {
		s.config.Logger.Info("repaired disk replica", "disk", w.disk, "extents", extentCount)
		w.repair = repairState{}
		w.startScrub(replica)
		return true
	}
	s.config.Logger.Warn("disk replica is not fully repaired", "disk", w.disk, "extents", remainingCount, "error", err)
	w.repair.backoff = w.repair.backoff.extend(minRepairBackoff)
	return false
}

// startScrub reads the rest of a repaired replica, because a read finds only one extent of a zeroed or
// outdated file. It does so once per defaultScrubInterval, and for one replica of the host at a time.
func (w *replicaWorker) startScrub(replica *replicastore.Replica) {
	if time.Since(w.scrubTime) < defaultScrubInterval {
		return
	}
	w.scrubTime = time.Now()
	s := w.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		s.damage.scrubLock <- struct{}{}
		defer func() { <-s.damage.scrubLock }()
		s.scrubReplica(replica, damagedScrubBytesPerSecond)
	})
}

// repairExtents reports whether every source has supplied all that it can.
func (w *replicaWorker) repairExtents(ctx context.Context, replica *replicastore.Replica, sources []copySource) (isExhausted bool, err error) {
	var extents []replicastore.PendingExtent
	for _, extent := range replica.ListDamagedExtents() {
		extents = append(extents, replicastore.PendingExtent{Extent: extent})
		if len(sources) == 0 && ctx.Err() == nil {
			// The guest may have overwritten the damage. A copy would inspect the extent too.
			if _, err := replica.InspectExtent(extent, diskrecord.Stamp{}); err != nil {
				return false, err
			}
		}
	}
	copier := &extentCopy{worker: w, replica: replica, sources: sources, rank: repairRank}
	err = copier.copyExtents(ctx, extents)
	return err == nil || errors.Is(err, replicastore.ErrIncomplete) && copier.queue.isExhausted(copier.getAllSources()), err
}

// offerRepair reports whether the damaged replica on host lacks no block that the one on source could supply.
func (s *Store) offerRepair(ctx context.Context, disk ids.VMID, source, host ids.HostID) bool {
	status, err := callHost(ctx, s, sealMethod, source, sealRequest{Disk: disk})
	if err == nil && !status.Rebuilding { // A partial copy is no source.
		_, err = callHost(ctx, s, offerRepairMethod, host, repairOffer{Disk: disk, Generation: status.Generation, Source: source})
	}
	return err == nil
}

func (s *Store) handleOfferRepair(ctx context.Context, _ ids.HostID, request repairOffer) (struct{}, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return struct{}{}, err
	}
	worker := s.getWorker(request.Disk)
	if worker == nil {
		return struct{}{}, fmt.Errorf("disk %s: %w", request.Disk, replicastore.ErrNotFound)
	}
	if isExhausted, err := worker.repairExtents(ctx, replica, []copySource{{request.Source, request.Generation}}); !isExhausted {
		return struct{}{}, err
	}
	return struct{}{}, nil
}
