package blockstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// maxPromotionAttempts bounds the compare-and-swaps of one rebuild attempt.
const maxPromotionAttempts = 5

// rebuildAttempt brings a replica up to date once. A later attempt skips the extents that this one
// has copied.
type rebuildAttempt struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	plan    rebuildPlan
	// mergeSource is the result of findMergeSource, or zero.
	mergeSource ids.HostID
}

// copySource identifies the chain that is copied.
type copySource struct {
	host       ids.HostID
	generation uint64
}

// copyPass is one comparison of the whole disk with a source.
type copyPass struct {
	source copySource
	// isExclusive refuses a source that serves a copy of the same or a lower rank.
	isExclusive bool
	// claimExtent reports whether the pass is to copy a differing extent. Nil accepts all.
	claimExtent func(extent int64) bool
	// reportProgress is called before each extent. It may be nil.
	reportProgress func()
	// stop closes the stream when it ends, but lets the pass store what it has received.
	stop context.Context
}

// run copies from the trusted sources and promotes the replica.
func (a *rebuildAttempt) run(ctx context.Context, record diskrecord.Record) error {
	sources := a.listSources(ctx, record)
	if len(sources) == 0 {
		return fmt.Errorf("no trusted replica on hosts %v", record.ListCompleteHosts())
	}
	if len(sources) > 1 {
		if !a.worker.wasStarved {
			if source, localGeneration, err := a.copyBriefly(ctx, sources); err == nil {
				return a.promoteReplica(ctx, source, localGeneration)
			}
		}
		fastest, err := a.copyStriped(ctx, sources)
		if err != nil {
			return err
		}
		sources = []copySource{fastest}
	}
	// Whatever other passes have stored, this one makes the replica equal to one source.
	starvation := a.worker.store.newStarvationTimer(ctx)
	defer starvation.stop()
	localGeneration, err := a.runPass(ctx, copyPass{source: sources[0], reportProgress: starvation.reset, stop: starvation.expired})
	if err != nil {
		return err
	}
	return a.promoteReplica(ctx, sources[0], localGeneration)
}

// listSources returns the trusted replicas in random order, those on leaving hosts last.
func (a *rebuildAttempt) listSources(ctx context.Context, record diskrecord.Record) (sources []copySource) {
	s := a.worker.store
	// After the seal, no write is acknowledged without the local replica.
	result := s.surveyReplicas(ctx, a.worker.disk, record, record.GetVersion())
	rand.Shuffle(len(result.trusted), func(i, j int) { result.trusted[i], result.trusted[j] = result.trusted[j], result.trusted[i] })
	leaving := filterHosts(result.trusted, s.isLeaving)
	for _, host := range append(subtractHosts(result.trusted, leaving...), leaving...) {
		sources = append(sources, copySource{host, result.statuses[host].Generation})
	}
	if local, ok := result.statuses[s.host]; ok && len(sources) == 0 {
		if host, status, ok := s.findMergeSource(ctx, a.worker.disk, record, local); ok {
			a.mergeSource, sources = host, append(sources, copySource{host, status.Generation})
		}
	}
	return sources
}

// copyBriefly copies from an idle source for stripeDelay, or for one pipeline of extents if that is longer.
func (a *rebuildAttempt) copyBriefly(ctx context.Context, sources []copySource) (source copySource, localGeneration uint64, err error) {
	stop, cancel := context.WithTimeout(ctx, max(stripeDelay, a.worker.store.estimateLinkTime(copyPipelineDepth*extentBytes)))
	defer cancel()
	for _, source := range sources {
		localGeneration, err = a.runPass(ctx, copyPass{source: source, isExclusive: true, stop: stop})
		if !errors.Is(err, errSourceBusy) {
			return source, localGeneration, err
		}
	}
	return copySource{}, 0, err
}

// runPass returns the generation of the local replica during the pass.
func (a *rebuildAttempt) runPass(ctx context.Context, pass copyPass) (localGeneration uint64, err error) {
	s := a.worker.store
	ctx, cancel := s.cancelOnSuspicion(ctx, pass.source.host)
	defer cancel()
	sourceProgress, err := a.catchUpWithSource(ctx, pass.source)
	if err != nil {
		return 0, err
	}
	status, err := a.replica.GetStatus()
	if err != nil {
		return 0, err
	}
	if sourceProgress.IsBefore(status.Base) {
		return 0, fmt.Errorf("source %s is at %s, before the gap that ends at %s: %w", pass.source.host, sourceProgress, status.Base, replicastore.ErrDiverged)
	}
	if status.First.IsZero() {
		return status.Generation, nil // The replica has missed no batch.
	}

	getPriority := func() copyPriority { return a.worker.getCopyPriority(a.plan.rank, pass.source.host) }
	stream, err := s.config.Transport.OpenStream(ctx, pass.source.host, copyStreamName, getPriority().class)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	stream.SetRank(getPriority().order)
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	defer context.AfterFunc(pass.stop, func() { stream.Close() })()
	header := copyHeader{Disk: a.worker.disk, Generation: pass.source.generation, Rank: a.plan.rank, IsExclusive: pass.isExclusive}
	if err := writeFrame(stream, header); err != nil {
		return 0, err
	}
	if _, err := receiveResponse(stream); err != nil {
		return 0, err
	}
	return status.Generation, (&copier{
		worker: a.worker, connection: stream, replica: a.replica, generation: status.Generation, claimExtent: pass.claimExtent,
		reportRemaining: func(remainingBytes int64) {
			a.worker.remainingBytes.Store(remainingBytes)
			priority := getPriority()
			stream.SetClass(priority.class)
			stream.SetRank(priority.order)
			if pass.reportProgress != nil {
				pass.reportProgress()
			}
		},
	}).copyDifferences(ctx)
}

// catchUpWithSource appends the source's last batch if it is missing, and returns its stamp.
func (a *rebuildAttempt) catchUpWithSource(ctx context.Context, source copySource) (diskrecord.Stamp, error) {
	s, disk := a.worker.store, a.worker.disk
	status, err := a.replica.GetStatus()
	if err != nil {
		return diskrecord.Stamp{}, err
	}
	response, err := callHost(ctx, s, lastBatchMethod, source.host, lastBatchRequest{Disk: disk, After: status.Progress})
	if err != nil {
		return diskrecord.Stamp{}, err
	}
	if err := response.Status.ValidateGeneration(source.generation); err != nil {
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
func (a *rebuildAttempt) promoteReplica(ctx context.Context, source copySource, localGeneration uint64) error {
	s, disk := a.worker.store, a.worker.disk
	record, err := s.readRecord(ctx, disk)
	if err != nil {
		return err
	}
	a.worker.repairCorruptBlocks(ctx, a.replica, record)
	for range maxPromotionAttempts {
		if s.planRebuild(record).joinVersion != a.plan.joinVersion || !slices.Contains(append(record.ListCompleteHosts(), a.mergeSource), source.host) {
			return fmt.Errorf("record version %s no longer has source %s or the rebuilding replica", record.GetVersion(), source.host)
		}
		var sourceProgress diskrecord.Stamp
		if sourceProgress, err = a.catchUpWithSource(ctx, source); err != nil {
			return err
		}
		// The fence rejects a delayed BeginRebuild from before the replica was added.
		if _, err = a.replica.Seal(ctx, record.GetVersion()); err != nil {
			return err
		}
		if err = a.replica.FinishRebuild(ctx, localGeneration, sourceProgress); err != nil {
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
