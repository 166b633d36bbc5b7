package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// This file repairs recorded replicas from those that have left the set. See journal/disks/former-copies.md.

// repairOffer names a replica that has left the set.
type repairOffer struct {
	Disk       ids.VMID   `cbor:"1,keyasint"`
	Generation uint64     `cbor:"2,keyasint"`
	Source     ids.HostID `cbor:"3,keyasint"`
}

// offerRepairMethod makes the called host repair what it can from the offered replica. It reports whether
// that replica has a value of a block that is still corrupt, which cannot be proven current.
var offerRepairMethod = transport.Method[repairOffer, bool]{Name: "disk.v2.offer_repair", Class: linksched.ClassControl}

// inspectMethod reads the extents that have changed since a batch, and reports whether the replica is damaged.
var inspectMethod = transport.Method[changesRequest, bool]{Name: "disk.v2.inspect", Class: linksched.ClassControl}

// canSupplyBlocks also accepts a replica whose resync has begun.
func canSupplyBlocks(status replicastore.Status) bool {
	return !status.GetWholeProgress().IsZero()
}

// canOfferTail reports whether a replica has batches after a gap. They can supply blocks, and prove the values that a resync has saved current.
func canOfferTail(status replicastore.Status) bool {
	return !status.First.IsZero()
}

// offerTail precedes the preparation of a former host, whose next gap discards its batches.
func (s *Store) offerTail(ctx context.Context, disk ids.VMID, record diskrecord.Record, host ids.HostID) error {
	statusCtx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if !canOfferTail(s.fetchStatuses(statusCtx, disk, []ids.HostID{host})[host]) {
		return nil
	}
	_, err := s.offerRepair(ctx, disk, host, slices.DeleteFunc(record.ListCompleteHosts(), s.isSuspect)...)
	return err
}

// computeProgressLimits returns the stamps that replace the progress of some sources. The first batch of an
// attachment that never finished has a later stamp than the batches that it would have discarded, and
// local may have those. Such a source counts only up to the head that the attachment chose.
func computeProgressLimits(sources map[ids.HostID]replicastore.Status, local replicastore.Status) map[ids.HostID]diskrecord.Stamp {
	survivors := append(local.WriterEnds[:], local.Base, local.Acknowledged, local.Progress)
	mayBeAbandoned := func(stamp diskrecord.Stamp) bool {
		return replicastore.IsAttachmentStamp(stamp) &&
			!slices.ContainsFunc(survivors, func(survivor diskrecord.Stamp) bool { return replicastore.IsSameWriter(stamp, survivor) })
	}
	limits := make(map[ids.HostID]diskrecord.Stamp)
	for host, source := range sources {
		switch {
		case !source.First.IsZero():
			if mayBeAbandoned(source.GetWholeProgress()) {
				limits[host] = diskrecord.Stamp{}
			}
		case source.Acknowledged == source.Progress || !mayBeAbandoned(source.Progress):
		case mayBeAbandoned(source.Acknowledged):
			limits[host] = diskrecord.Stamp{}
		default:
			limits[host] = source.Acknowledged
		}
	}
	return limits
}

// isGone reports whether a watched host is no longer expected to return.
func (s *Store) isGone(host ids.HostID) bool {
	return s.config.Liveness.GetStatus(host).Silence >= lossTimeout
}

// surveyFormerHosts returns the former replicas that can supply blocks. hasSilentHost reports that a
// former host which is not gone did not answer.
func (s *Store) surveyFormerHosts(ctx context.Context, disk ids.VMID, record diskrecord.Record) (statuses map[ids.HostID]replicastore.Status, hasSilentHost bool) {
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	statuses = make(map[ids.HostID]replicastore.Status)
	for _, host := range record.FormerHosts {
		calls.Go(func() {
			status, err := s.sealReplica(ctx, host, sealRequest{Disk: disk})
			mu.Lock()
			defer mu.Unlock()
			if err == nil && canSupplyBlocks(status) {
				statuses[host] = status
			}
			hasSilentHost = hasSilentHost || err != nil && !errors.Is(err, replicastore.ErrNotFound) && !s.isGone(host)
		})
	}
	calls.Wait()
	return statuses, hasSilentHost
}

// repairFromFormerHosts reports whether the complete replicas have all that the former ones can supply.
func (s *Store) repairFromFormerHosts(ctx context.Context, disk ids.VMID, record diskrecord.Record) (isExhausted bool) {
	statuses, hasSilentHost := s.surveyFormerHosts(ctx, disk, record)
	isExhausted = !hasSilentHost
	for source := range statuses {
		_, err := s.offerRepair(ctx, disk, source, record.ListCompleteHosts()...)
		isExhausted = isExhausted && err == nil
	}
	return isExhausted
}

// startRepairOffers lets a disk with fewer than two lasting copies repair its damage from the former and rebuilding
// replicas, which may end before they are complete. It runs in the background.
func (c *controller) startRepairOffers(record diskrecord.Record) {
	s := c.store
	sources, targets := filterHosts(record.FormerHosts, s.isAlive), filterHosts(record.ListCompleteHosts(), s.isAlive)
	if len(targets) < diskrecord.MinCopyCount {
		sources = append(sources, filterHosts(listRebuildingHosts(record), s.isAlive)...)
	}
	if len(sources) == 0 || len(targets) == 0 || s.hasTwoLastingCopies(record) || c.isOfferingRepair.Swap(true) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startGoroutineLocked(func() {
		defer c.isOfferingRepair.Store(false)
		for target, status := range s.fetchStatuses(s.ctx, c.disk, targets) {
			for index := 0; index < len(sources) && status.DamagedExtentCount > 0; index++ {
				_, _ = s.offerRepair(s.ctx, c.disk, sources[index], target) // The next pass repeats it.
			}
		}
	})
}

func (s *Store) hasTwoLastingCopies(record diskrecord.Record) bool {
	return len(filterHosts(record.ListCompleteHosts(), s.isStable)) >= minStableReplicaCount
}

// offerRepair makes the replicas on hosts copy every block that the one on source can supply. isNeeded
// reports that source may still have the only value of a block.
func (s *Store) offerRepair(ctx context.Context, disk ids.VMID, source ids.HostID, hosts ...ids.HostID) (isNeeded bool, err error) {
	status, err := callHost(ctx, s, sealMethod, source, sealRequest{Disk: disk})
	if errors.Is(err, replicastore.ErrNotFound) { // A new replica does not overwrite orphaned files.
		return false, nil
	}
	if err != nil || !canSupplyBlocks(status) && !canOfferTail(status) {
		return false, err
	}
	for _, host := range hosts {
		hasUnprovenBlocks, offerErr := callHost(ctx, s, offerRepairMethod, host, repairOffer{Disk: disk, Generation: status.Generation, Source: source})
		isNeeded, err = isNeeded || hasUnprovenBlocks, errors.Join(err, offerErr)
	}
	return isNeeded, err
}

func (s *Store) handleOfferRepair(ctx context.Context, _ ids.HostID, request repairOffer) (bool, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err != nil {
		return false, err
	}
	worker := s.getWorker(request.Disk)
	if worker == nil {
		return false, fmt.Errorf("disk %s: %w", request.Disk, replicastore.ErrNotFound)
	}
	local, localErr := replica.GetStatus()
	source, err := callHost(ctx, s, sealMethod, request.Source, sealRequest{Disk: request.Disk})
	if err := cmp.Or(localErr, err); err != nil {
		return false, err
	}
	copier := &extentCopy{
		worker: worker, replica: replica, sources: []copySource{{request.Source, request.Generation}}, rank: repairRank,
		progressLimits: computeProgressLimits(map[ids.HostID]replicastore.Status{request.Source: source}, local),
	}
	if s.isLeaving(request.Source) && s.isStable(s.host) && !s.hasTwoLastingCopies(worker.getRecord()) {
		copier.rank = 0 // The source has the last copy of those blocks.
	}
	if err = copier.repairExtents(ctx); errors.Is(err, replicastore.ErrIncomplete) && copier.queue.isExhausted(copier.getAllSources()) {
		err = nil
	}
	if canOfferTail(source) {
		defer replica.ReleaseFormerImage()
		err = errors.Join(err, replica.RepairFromFormerImage(ctx, func(first, count int64) ([]replicastore.Block, replicastore.Status, error) {
			status, blocks, err := fetchBlocks[replicastore.Status](ctx, s, readMethod, request.Source, readRequest{Disk: request.Disk, First: first, Count: count})
			return blocks, status, err
		}))
	}
	return copier.hasUnprovenBlocks, err
}

func (s *Store) handleInspect(ctx context.Context, _ ids.HostID, request changesRequest) (bool, error) {
	replica, err := s.engine.GetReplica(request.Disk)
	if err == nil {
		err = inspectExtents(ctx, replica, request.After, rate.Inf)
	}
	return err == nil && replica.GetDamagedExtentCount() > 0, err
}

// hasIntactChanges reports whether source can supply the extents that a resync of host would replace.
func (s *Store) hasIntactChanges(ctx context.Context, disk ids.VMID, source, host ids.HostID) bool {
	status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk})
	if err != nil {
		return errors.Is(err, replicastore.ErrNotFound)
	}
	isDamaged, err := callHost(ctx, s, inspectMethod, source, changesRequest{Disk: disk, After: status.Acknowledged})
	return err == nil && !isDamaged
}

// mayOverwriteCopy reports whether a resync may begin on host, which replaces the blocks that have changed. That
// needs a trusted source that lacks no block which host could supply, and must not cost a tail holder
// the blocks with which it would be merged. Only a second copy outranks values that cannot be proven current. Without a
// trusted source, it needs a tail that completes the copy.
func (s *Store) mayOverwriteCopy(ctx context.Context, record diskrecord.Record, host ids.HostID, request prepareRequest) bool {
	disk := request.Disk
	result := s.surveyReplicas(ctx, disk, record, diskrecord.Version{})
	if len(result.trusted) == 0 {
		return s.canCompleteWithTail(ctx, disk, record, host)
	}
	// A resync from backed replicas would leave blocks to a checkpoint that may be gone. They fill from host first.
	if !slices.ContainsFunc(result.trusted, func(source ids.HostID) bool { return !result.statuses[source].IsBackingUnconfirmed }) {
		if status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk}); !errors.Is(err, replicastore.ErrNotFound) && status.AbsentExtentCount == 0 {
			return false
		}
	}
	// Only the checkpoint has the earlier values of the blocks that host may have overwritten in a discarded batch.
	if !request.Demand.Rank.IsUrgent() && !slices.ContainsFunc(result.trusted, func(source ids.HostID) bool { return result.statuses[source].AbsentExtentCount == 0 }) {
		status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk})
		if err == nil && status.AbsentExtentCount == 0 && status.Acknowledged != status.Progress && !replicastore.IsSameWriter(status.Progress, result.latest) {
			return false
		}
	}
	if len(result.listUndamagedHosts()) == 0 {
		if isNeeded, err := s.offerRepair(ctx, disk, host, result.trusted...); err != nil || isNeeded && !request.Demand.Rank.IsUrgent() {
			return false
		}
	}
	if !slices.ContainsFunc(record.ListTailHolders(), func(holder ids.HostID) bool {
		status, hasAnswered := result.statuses[holder]
		return hasAnswered && !status.IsReadOnly && !status.IsRebuildStalled && s.isStable(holder) || !s.isGone(holder) && !s.hasIntactChanges(ctx, disk, result.trusted[0], host)
	}) {
		return true
	}
	statuses := s.fetchStatuses(ctx, disk, subtractHosts(record.FormerHosts, filterHosts(record.FormerHosts, s.isSuspect)...))
	for other, status := range statuses {
		if isWholeCopy(status) && cmp.Or(status.Progress.Compare(statuses[host].Progress), cmp.Compare(other, host)) > 0 {
			return true
		}
	}
	return false
}
