package blockstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/blockstore/replicastore"
	"evac/internal/ids"
	"evac/internal/linksched"
	"evac/internal/ownership/diskrecord"
)

// maxPromotionAttempts bounds the compare-and-swaps of one rebuild attempt.
const maxPromotionAttempts = 5

// rebuildPlan holds the inputs of a copy's priority and source. A copy restarts if they change.
type rebuildPlan struct {
	joinVersion uint64
	// rank is the number of copies that precede this one.
	rank            int
	hasStableSource bool
}

// planRebuild returns the zero plan unless record has a rebuilding replica on the local host.
func (s *Store) planRebuild(record diskrecord.Record) rebuildPlan {
	return s.planRebuildOn(record, s.host)
}

func (s *Store) planRebuildOn(record diskrecord.Record, host ids.HostID) rebuildPlan {
	local, ok := record.GetReplica(host)
	if !ok || local.Complete || record.Deleted {
		return rebuildPlan{}
	}
	plan := rebuildPlan{joinVersion: local.JoinVersion}
	localIndex := slices.Index(record.Replicas, local)
	for index, replica := range record.Replicas {
		if (replica.Complete || index < localIndex) && s.isStable(replica.Host) {
			plan.rank++
			plan.hasStableSource = plan.hasStableSource || replica.Complete
		}
	}
	plan.rank = min(plan.rank, diskrecord.TargetReplicaCount)
	return plan
}

// rebuildAttempt is one pass over the disk from one source. A later attempt skips the extents
// that this one has copied.
type rebuildAttempt struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	plan    rebuildPlan
	// source and sourceGeneration identify the chain that is copied.
	source           ids.HostID
	sourceGeneration uint64
	localGeneration  uint64
}

// run copies from the first trusted source that has a free slot, and promotes the replica.
func (a *rebuildAttempt) run(ctx context.Context, record diskrecord.Record) error {
	s, disk := a.worker.store, a.worker.disk
	// After the seal, no write is acknowledged without the local replica.
	result := s.surveyReplicas(ctx, disk, record, record.GetVersion())
	rand.Shuffle(len(result.trusted), func(i, j int) { result.trusted[i], result.trusted[j] = result.trusted[j], result.trusted[i] })
	leaving := filterHosts(result.trusted, s.isLeaving)
	err := fmt.Errorf("no trusted replica on hosts %v", record.ListCompleteHosts())
	// Idle sources are tried first, which spreads simultaneous copies over the uplinks.
	sources := append(subtractHosts(result.trusted, leaving...), leaving...)
	for position, source := range slices.Concat(sources, sources) {
		a.source, a.sourceGeneration = source, result.statuses[source].Generation
		if err = a.copyFromSource(ctx, position < len(sources)); err == nil {
			return a.promoteReplica(ctx)
		}
		if !errors.Is(err, errSourceBusy) {
			return err
		}
	}
	return err
}

func (a *rebuildAttempt) copyFromSource(ctx context.Context, isExclusive bool) error {
	s := a.worker.store
	ctx, cancel := s.cancelOnSuspicion(ctx, a.source)
	defer cancel()
	sourceProgress, err := a.catchUpWithSource(ctx)
	if err != nil {
		return err
	}
	status, err := a.replica.GetStatus()
	if err != nil {
		return err
	}
	if sourceProgress.IsBefore(status.Base) {
		return fmt.Errorf("source %s is at %s, before the gap that ends at %s: %w", a.source, sourceProgress, status.Base, replicastore.ErrDiverged)
	}
	a.localGeneration = status.Generation
	if status.First.IsZero() {
		return nil // The replica has missed no batch.
	}

	getClass := func(remainingBytes int64) linksched.Class {
		return s.getCopyClass(a.plan.rank, remainingBytes, a.worker.getRecord().ListCompleteHosts())
	}
	stream, err := s.config.Transport.OpenStream(ctx, a.source, copyStreamName, getClass(0))
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.SetRank(computeStreamRank(a.plan.rank, a.worker.getPreparationTime()))
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	header := copyHeader{Disk: a.worker.disk, Generation: a.sourceGeneration, Rank: a.plan.rank, IsExclusive: isExclusive}
	if err := writeFrame(stream, header); err != nil {
		return err
	}
	if _, err := receiveResponse(stream); err != nil {
		return err
	}
	// A copy that waits behind another gives up its slots, and looks for an idle source again.
	starvation := time.AfterFunc(frameTimeout, func() {
		if !isExclusive || s.incomingCopies.getCount() > 1 {
			stream.Close()
		}
	})
	defer starvation.Stop()
	return (&copier{
		worker: a.worker, connection: stream, replica: a.replica, generation: a.localGeneration,
		reportRemaining: func(remainingBytes int64) {
			stream.SetClass(getClass(remainingBytes))
			starvation.Reset(s.getStarvationTimeout())
		},
	}).copyDifferences(ctx)
}

// catchUpWithSource appends the source's last batch if it is missing, and returns its stamp.
func (a *rebuildAttempt) catchUpWithSource(ctx context.Context) (diskrecord.Stamp, error) {
	s, disk := a.worker.store, a.worker.disk
	status, err := a.replica.GetStatus()
	if err != nil {
		return diskrecord.Stamp{}, err
	}
	response, err := callHost(ctx, s, lastBatchMethod, a.source, lastBatchRequest{Disk: disk, After: status.Progress})
	if err != nil {
		return diskrecord.Stamp{}, err
	}
	if err := response.Status.ValidateGeneration(a.sourceGeneration); err != nil {
		return diskrecord.Stamp{}, err
	}
	if err := a.replica.CatchUp(ctx, response.Batch); err != nil {
		return diskrecord.Stamp{}, err
	}
	s.reportCorruptBlocks(disk, response.Batch.Blocks)
	return response.Status.Progress, nil
}

// promoteReplica commits the promotion under a record version in which the source is complete
// and the local replica is on the source's chain.
func (a *rebuildAttempt) promoteReplica(ctx context.Context) error {
	s, disk := a.worker.store, a.worker.disk
	record, err := s.readRecord(ctx, disk)
	if err != nil {
		return err
	}
	a.worker.repairCorruptBlocks(ctx, a.replica, record)
	for range maxPromotionAttempts {
		if s.planRebuild(record).joinVersion != a.plan.joinVersion || !slices.Contains(record.ListCompleteHosts(), a.source) {
			return fmt.Errorf("record version %s no longer has source %s or the rebuilding replica", record.GetVersion(), a.source)
		}
		var sourceProgress diskrecord.Stamp
		if sourceProgress, err = a.catchUpWithSource(ctx); err != nil {
			return err
		}
		// The fence rejects a delayed BeginRebuild from before the replica was added.
		if _, err = a.replica.Seal(ctx, record.GetVersion()); err != nil {
			return err
		}
		if err = a.replica.FinishRebuild(ctx, a.localGeneration, sourceProgress); err != nil {
			return err
		}
		record, err = s.proposeCommand(ctx, disk, diskrecord.PromoteReplica(record.GetVersion(), s.host))
		a.worker.adoptRecord(record)
		if !errors.Is(err, diskrecord.ErrVersionMismatch) {
			break
		}
	}
	return err
}
