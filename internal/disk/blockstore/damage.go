package blockstore

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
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
	// latest is that of the last attempt's survey.
	latest diskrecord.Stamp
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

// repairCorruptBlocks copies the damaged blocks of a complete replica from the other complete ones or
// the checkpoint, and reports whether none is left.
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
	limits := computeProgressLimits(result.statuses, result.statuses[s.host])
	err := (&extentCopy{worker: w, replica: replica, sources: sources, progressLimits: limits, rank: repairRank}).repairExtents(ctx)
	if record.Checkpoints.Latest.Version > 0 && !errors.Is(err, errSourceBusy) {
		err = errors.Join(err, w.fillFromStore(ctx, replica, replica.ListDamagedExtents()))
	}
	err = errors.Join(err, replica.RepairFromUndoLog(ctx), replica.RepairFromFormerImage(ctx, nil))
	remainingCount := replica.GetDamagedExtentCount()
	if remainingCount == 0 {
		replica.ReleaseFormerImage()
		s.config.Logger.Info("repaired disk replica", "disk", w.disk, "extents", extentCount)
		w.repair = repairState{}
		w.startScrub(replica)
		return true
	}
	s.config.Logger.Warn("disk replica is not fully repaired", "disk", w.disk, "extents", remainingCount, "error", err)
	// A writer would have advanced a replica since the last attempt.
	if w.repair.backoff.delay > minRepairBackoff && w.repair.latest == result.latest && !errors.Is(err, errSourceBusy) && result.isIrreparable(s.host) {
		w.replaceDivergedReplica(replica)
	}
	w.repair.backoff, w.repair.latest = w.repair.backoff.extend(minRepairBackoff, maxBackoff), result.latest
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

// repairExtents copies the damaged extents. It starts at a random one, so that irreparable extents do not use up the timeout of every attempt.
func (c *extentCopy) repairExtents(ctx context.Context) error {
	var extents []replicastore.PendingExtent
	for _, extent := range c.replica.ListDamagedExtents() {
		extents = append(extents, replicastore.PendingExtent{Extent: extent})
		if len(c.sources) == 0 && ctx.Err() == nil {
			// The guest may have overwritten the damage. A copy would inspect the extent too.
			if _, err := c.replica.InspectExtent(extent, diskrecord.Stamp{}); err != nil {
				return err
			}
		}
	}
	start := rand.IntN(max(len(extents), 1))
	return c.copyExtents(ctx, slices.Concat(extents[start:], extents[:start]))
}

// listUndamagedHosts returns the trusted replicas without known damage.
func (s survey) listUndamagedHosts() []ids.HostID {
	return filterHosts(s.trusted, func(host ids.HostID) bool { return s.statuses[host].DamagedExtentCount == 0 })
}

// isIrreparable reports whether the replica on host is damaged and differs by a batch from two undamaged ones.
// That batch may have written its corrupt blocks, so no repair succeeds until a writer aligns the replicas.
func (s survey) isIrreparable(host ids.HostID) bool {
	others := filterHosts(s.listUndamagedHosts(), func(other ids.HostID) bool {
		return !s.statuses[other].IsReadOnly && s.statuses[other].Progress != s.statuses[host].Progress
	})
	return s.statuses[host].DamagedExtentCount > 0 && len(others) >= diskrecord.MinCopyCount
}

// excludeDamagedHosts compares the replicas other than those on hosts. A trusted one stays trusted. The witness
// of a lagging one proves nothing, because it may have been rolled back with the replica.
func (s survey) excludeDamagedHosts(record diskrecord.Record, hosts ...ids.HostID) survey {
	statuses := make(map[ids.HostID]replicastore.Status)
	for host, status := range s.statuses {
		if !slices.Contains(hosts, host) {
			status.Verified = status.Verified || slices.Contains(s.trusted, host)
			statuses[host] = status
		}
		if slices.Contains(record.ListCompleteHosts(), host) && !slices.Contains(s.current, host) {
			delete(statuses, host) // The evidence against it may have come from hosts.
		}
	}
	return compareReplicas(record, statuses, s.missing)
}

// listLaggingHosts returns the current replicas that are not trusted, most advanced first.
func (s survey) listLaggingHosts() []ids.HostID { return subtractHosts(s.current, s.trusted...) }

// corruptsLaggingReplica reports whether the merged batch would replace a value that an operator can still trust.
func (s survey) corruptsLaggingReplica(batch replicastore.Batch) bool {
	return slices.ContainsFunc(s.listLaggingHosts(), func(host ids.HostID) bool { return batch.SpreadsCorruption(s.statuses[host].Progress) })
}

// hasOnlyCorruptHeads reports whether every head that a takeover could choose would corrupt a lagging replica.
// That replica may have been rolled back, or have the last copy of those blocks. Only an operator can tell.
func (s *Store) hasOnlyCorruptHeads(ctx context.Context, disk ids.VMID, record diskrecord.Record, surveyed survey) bool {
	for result, hasCorruptHead := surveyed, false; ; hasCorruptHead = true {
		source, hasSource := result.findHeadSource()
		if !hasSource {
			return hasCorruptHead
		}
		if len(surveyed.listLaggingHosts()) == 0 {
			return false
		}
		// A restart resets DamagedExtentCount, so only a read shows that the batch is intact.
		batch, _, err := s.fetchChanges(ctx, source, changesRequest{Disk: disk})
		if err == nil && !surveyed.corruptsLaggingReplica(batch) || err != nil && result.statuses[source].DamagedExtentCount == 0 {
			return false
		}
		result = result.excludeDamagedHosts(record, source)
	}
}
