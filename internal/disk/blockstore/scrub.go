package blockstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

const (
	// firstComparisonDelay lets the peers of the replicas that the host had at its start come up.
	firstComparisonDelay = 15 * time.Second
	// firstScrubDelay keeps the scrub away from the repairs that follow a start.
	firstScrubDelay = 10 * time.Minute
	// A pass spreads its reads over scrubDuration, so that it ends within the life of a spot host: 4.5 TB
	// need 420 MB/s.
	defaultScrubInterval = 6 * time.Hour
	scrubDuration        = 3 * time.Hour
	// minScrubBytesPerSecond ends the pass sooner on a host with little data.
	minScrubBytesPerSecond = 4 << 20
)

// runScrub finds the damage that no guest reads while an intact copy still exists. It compares each
// replica's digests with those of its peers, and then its blocks with its digests.
func (s *Store) runScrub() {
	// Files from before the start may have been adopted from a format without digests.
	loaded := s.engine.ListReplicas()
	if workqueue.Sleep(s.ctx, firstComparisonDelay) != nil {
		return
	}
	s.compareWithPeers(loaded)
	interval := cmp.Or(s.config.ScrubInterval, defaultScrubInterval)
	for start := time.Now().Add(min(firstScrubDelay, interval) - firstComparisonDelay); workqueue.Sleep(s.ctx, time.Until(start)) == nil; {
		start = time.Now().Add(interval)
		replicas, storedBytes := s.engine.ListReplicas(), int64(0)
		for _, replica := range replicas {
			byteCount, _ := replica.GetStoredBytes() // A failed replica is not read.
			storedBytes += byteCount
		}
		if len(replicas) > 0 {
			s.engine.RequestTableCommit()
		}
		s.compareWithPeers(replicas)
		// The position is not stored, so a fixed order could keep the last disks from being reached.
		for _, index := range rand.Perm(len(replicas)) {
			s.scrubReplica(replicas[index], computeScrubRate(storedBytes))
		}
	}
}

// computeScrubRate returns bytes per second.
func computeScrubRate(storedBytes int64) float64 {
	return max(float64(storedBytes)/scrubDuration.Seconds(), minScrubBytesPerSecond)
}

// scrubReplica ends early if the replica is deleted or its storage fails, which its worker handles.
func (s *Store) scrubReplica(replica *replicastore.Replica, bytesPerSecond float64) {
	if replica.VerifyIndex() != nil {
		return
	}
	_ = inspectExtents(s.ctx, replica, diskrecord.Stamp{}, rate.Limit(bytesPerSecond))
}

// inspectExtents reads the extents that were written in the batch since or later.
func inspectExtents(ctx context.Context, replica *replicastore.Replica, since diskrecord.Stamp, bytesPerSecond rate.Limit) error {
	limiter := rate.NewLimiter(bytesPerSecond, 8*extentBytes)
	for first := int64(0); first < replica.GetExtentCount(); {
		summary, err := replica.SummarizeExtents(first, minSummaryExtentCount)
		if err != nil {
			return err
		}
		for _, listed := range summary.Extents {
			if listed.Stamp.IsBefore(since) {
				continue
			}
			if err := limiter.WaitN(ctx, max(listed.DataBlockCount*blockSize, 1)); err != nil {
				return err
			}
			if _, err := replica.InspectExtent(listed.Extent, diskrecord.Stamp{}); err != nil {
				return err
			}
		}
		first = summary.End
	}
	return nil
}

func (s *Store) compareWithPeers(replicas []*replicastore.Replica) {
	for _, replica := range replicas {
		worker := s.getWorker(replica.GetDisk())
		if worker == nil {
			continue
		}
		if hosts := worker.getRecord().ListCompleteHosts(); slices.Contains(hosts, s.host) {
			for _, host := range subtractHosts(hosts, s.host) {
				if err := worker.compareWithPeer(s.ctx, replica, host); err != nil {
					s.config.Logger.Debug("comparison of disk replicas ended", "disk", worker.disk, "peer", host, "error", err)
				}
			}
		}
	}
}

// compareWithPeer fetches the writes that the local replica lacks although it is past their batches.
// The peer fetches those that it lacks in its own comparison.
func (w *replicaWorker) compareWithPeer(ctx context.Context, replica *replicastore.Replica, peer ids.HostID) error {
	s := w.store
	for remote, err := range s.fetchSummaries(ctx, peer, w.disk, 0, replica.GetExtentCount(), diskrecord.Stamp{}) {
		if err != nil {
			return err
		}
		extents, limit, err := replica.ListMismatches(remote)
		if err != nil {
			return err
		}
		if len(extents) == 0 {
			continue
		}
		s.config.Logger.Error("disk replicas have different digests", "disk", w.disk, "peer", peer, "extents", len(extents))
		copier := &extentCopy{worker: w, replica: replica, sources: []copySource{{peer, remote.Status.Generation}}, rank: repairRank, limit: limit}
		err = copier.copyExtents(ctx, extents)
		if copier.repairedExtentCount > 0 {
			s.damage.outdatedExtentCount.Add(copier.repairedExtentCount)
			s.reportDamage(w.disk, copier.repairedExtentCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
