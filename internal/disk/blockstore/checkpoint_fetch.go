package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// This file supplies the absent blocks of a backed replica. The latest checkpoint has all of them.

const (
	// A confirmation that the checkpoint is readable is renewed on demand after half its lifetime.
	confirmationLifetime = 30 * time.Second
	// A revoked host keeps the last full replica until releaseTime before its deadline, and then for a fill of at most maxAwaitedFillTime.
	releaseTime        = 15 * time.Second
	maxAwaitedFillTime = 2 * time.Second
	// fillStepTime is how long a fill keeps its turn.
	fillStepTime = 20 * time.Second
	// One read of a fill takes fetchLinkTime of the link, and has at least minFetchBytes.
	fetchLinkTime = time.Second
	minFetchBytes = 4 << 20
	// peerFillDelay is how long the store fails before blocks are copied from replicas, which may cost money.
	peerFillDelay = 5 * time.Second
)

// backing is the state of one replica's use of checkpoints.
type backing struct {
	fill, confirmation, verification checkpointer.Task
	needsConfirmation                atomic.Bool
	// insufficientManifests has the names of the checkpoints that have left blocks absent after a forced recovery.
	insufficientManifests sync.Map
	// verifiedObjects has the names that verifyCheckpoint has dealt with.
	verifiedObjects sync.Map
	// intactObjects lets verifyLatestCheckpoint continue after the timeout of a recovery.
	intactObjects sync.Map
}

// getFetchPriority is the last among repairs.
func getFetchPriority() (linksched.Class, int) {
	return linksched.ClassRepair, copyrank.Standby.GetOrder()
}

func (r checkpointReplica) OpenCheckpointAfterRecovery(ctx context.Context, checkpoints diskrecord.Checkpoints, priority objectstore.Priority) (*checkpoint.Reader, error) {
	w := r.worker
	replica, err := w.store.engine.GetReplica(w.disk)
	if err != nil {
		return nil, err
	}
	local, err := replica.GetStatus()
	if err != nil {
		return nil, err
	}
	reader, err := w.checkpoints.OpenReader(checkpoints.Latest.Manifest, priority, func(store *objectstore.Store) (*checkpoint.Reader, error) {
		return w.openCheckpointAfterRecovery(ctx, store, local.State, checkpoints, priority)
	})
	if err != nil {
		return nil, err
	}
	return reader.WithStamp(findProvenStamp(local.State, checkpoints, reader)), nil
}

// describeCheckpointState completes the status for a survey, and prepares the confirmation that a later one may need.
func (w *replicaWorker) describeCheckpointState(status *replicastore.Status) {
	record, confirmationTime := w.getRecord(), w.checkpoints.GetConfirmationTime()
	member, _ := record.GetReplica(w.store.host)
	isBacked := status.AbsentExtentCount > 0 || member.IsBacked() && status.DamagedExtentCount > 0
	status.HasUploadFailed = w.checkpoints.HasUploadFailed()
	status.IsBackingUnconfirmed = isBacked && (record.Checkpoints.NeedsRewrite || time.Since(confirmationTime) >= confirmationLifetime)
	if (isBacked || status.Rebuilding) && record.Checkpoints.Latest.Version > 0 && time.Since(confirmationTime) >= confirmationLifetime/2 {
		w.backing.needsConfirmation.Store(true)
		w.store.checkpoints.RequestPoll()
	}
}

// mustAwaitFullCopy reports whether the replica on host is full, and stays until one of its successors is full. Only the
// fetch finds bytes that the store has damaged, so it is skipped only if it is long and the deadline of host is near.
func (s *Store) mustAwaitFullCopy(host ids.HostID, statuses map[ids.HostID]replicastore.Status, successors []ids.HostID) bool {
	absentCount := int64(math.MaxInt64)
	for _, successor := range successors {
		absentCount = min(absentCount, statuses[successor].AbsentExtentCount)
	}
	deadline := s.getHostState(host).Deadline
	return absentCount > 0 && len(successors) > 0 && isWholeCopy(statuses[host]) && statuses[host].AbsentExtentCount == 0 &&
		(deadline.IsZero() || time.Until(deadline) > releaseTime || s.estimateLinkTime(absentCount*extentBytes) <= maxAwaitedFillTime)
}

// fetchedBlocks are all the blocks of some consecutive extents in a checkpoint that has the local chain up to stamp.
type fetchedBlocks struct {
	stamp  diskrecord.Stamp
	blocks []replicastore.Block
}

func (w *replicaWorker) fetchExtents(ctx context.Context, first, end int64, priority objectstore.Priority) (fetched fetchedBlocks, err error) {
	replica, err := w.store.engine.GetReplica(w.disk)
	if err != nil {
		return fetched, err
	}
	err = w.checkpoints.ReadCheckpoint(ctx, priority, func(reader *checkpoint.Reader) (err error) {
		fetched.stamp = reader.Manifest.Stamp
		fetched.blocks, err = reader.WithSize(replica.GetSizeBytes()).ReadExtents(ctx, first, end)
		omitValuesAfter(fetched.blocks, fetched.stamp)
		return err
	})
	return fetched, err
}

// installExtents stores the fetched blocks that are still absent or corrupt. One that the checkpoint has as corrupt
// becomes so, and is then repaired like any other.
func installExtents(ctx context.Context, replica *replicastore.Replica, fetched fetchedBlocks) error {
	var staged []replicastore.StagedExtent
	stageExtent := func(blocks []replicastore.Block) error {
		inventory, err := replica.InspectExtent(blocks[0].Index/replicastore.ExtentBlockCount, diskrecord.Stamp{})
		if err != nil || !inventory.LacksBlocks() {
			return err
		}
		if !inventory.Limit.IsZero() { // The replica has begun a resync.
			return replicastore.ErrChanged
		}
		extent, err := replica.StageExtent(inventory, blocks, fetched.stamp, replicastore.AcceptCorruptBlocks)
		if err == nil {
			staged = append(staged, extent)
		}
		return err
	}
	var err error
	for blocks := range slices.Chunk(fetched.blocks, replicastore.ExtentBlockCount) {
		if err = stageExtent(blocks); err != nil {
			break
		}
	}
	err = errors.Join(err, replica.CommitExtents(context.WithoutCancel(ctx), staged))
	if err == nil && slices.ContainsFunc(staged, func(extent replicastore.StagedExtent) bool { return len(extent.Missing) > 0 }) {
		return fmt.Errorf("the checkpoint at %s is too old for some blocks: %w", fetched.stamp, replicastore.ErrIncomplete)
	}
	return err
}

// supplyAbsentBlocks replaces the elements of blocks, a result of ReadBlocks, whose values the checkpoint has.
// The others stay unavailable, so that the device asks another replica or waits.
func (w *replicaWorker) supplyAbsentBlocks(ctx context.Context, replica *replicastore.Replica, blocks []replicastore.Block) {
	first, last := blocks[0].Index/replicastore.ExtentBlockCount, blocks[len(blocks)-1].Index/replicastore.ExtentBlockCount
	fetched, err := w.fetchExtents(ctx, first, last+1, objectstore.FixedPriority(linksched.ClassGuestIO))
	if err != nil {
		w.store.config.Logger.Debug("absent blocks were not fetched", "disk", w.disk, "error", err)
		return
	}
	for position, local := range blocks {
		stored := fetched.blocks[local.Index-first*replicastore.ExtentBlockCount]
		if !local.IsIntact() && !fetched.stamp.IsBefore(local.Stamp) && !local.Stamp.IsBefore(stored.Stamp) {
			blocks[position] = stored
		}
	}
	_ = installExtents(ctx, replica, fetched) // It only spares the next read a request.
}

// fillReplica fetches absent blocks for fillStepTime, and records a replica that has none left as full.
func (w *replicaWorker) fillReplica(ctx context.Context) error {
	s := w.store
	replica, err := s.engine.GetReplica(w.disk)
	if err != nil {
		return err
	}
	extents, err := replica.ListAbsentExtents()
	// Each fill would otherwise keep its turn for the whole timeout of a silent store.
	if err == nil && len(extents) > 0 && (s.checkpoints.GetTaskFailure(&w.backing.fill) == nil || !w.mayFillFromPeers() || w.fillFromPeers(ctx, replica, w.getRecord()) != nil) {
		err = w.fillFromStore(objectstore.WithoutStallRetries(ctx), replica, extents)
		record := w.getRecord()
		if err != nil && record.Checkpoints.IsSuspended() {
			// A failed read may have made openCheckpointAfterRecovery go back to a pin.
			if opened := w.checkpoints.ReleaseReader(); opened != nil && errors.Is(err, replicastore.ErrIncomplete) {
				w.backing.insufficientManifests.Store(opened.Name, true)
			}
		}
		if err != nil && w.mayFillFromPeers() {
			err = errors.Join(err, w.fillFromPeers(ctx, replica, record), w.fillFromUnrecordedCopies(ctx, replica, record))
		}
	}
	if isFull, promotionErr := w.promoteFullReplica(ctx, replica); isFull || err == nil {
		return promotionErr
	}
	return fmt.Errorf("fetch the absent blocks of disk %s: %w", w.disk, err)
}

// mayFillFromPeers applies after a failure of the store.
func (w *replicaWorker) mayFillFromPeers() bool {
	failure := w.store.checkpoints.GetTaskFailure(&w.backing.fill)
	return failure != nil && time.Since(failure.StartTime) >= peerFillDelay || !slices.ContainsFunc(w.getRecord().ListFullHosts(), w.store.isStable)
}

// fillFromStore continues after a lost object, which concerns only some extents.
func (w *replicaWorker) fillFromStore(ctx context.Context, replica *replicastore.Replica, extents []int64) (lossErr error) {
	s, start := w.store, time.Now()
	maxCount := max(diskpeers.ComputeLinkBytes(s.getLinkRate(), fetchLinkTime, checkpoint.MaxReadExtentCount*extentBytes), minFetchBytes) / extentBytes
	for len(extents) > 0 && (time.Since(start) < fillStepTime || lossErr != nil) && s.MayUseObjectStore(w.getRecord()) {
		count, _ := slices.BinarySearch(extents, extents[0]+maxCount)
		fetched, err := w.fetchExtents(ctx, extents[0], extents[count-1]+1, getFetchPriority)
		if err == nil {
			err = installExtents(ctx, replica, fetched)
		}
		if err != nil && (!objectstore.IsObjectLost(err) && !errors.Is(err, replicastore.ErrIncomplete) || lossErr != nil && len(filterHosts(w.getRecord().ListFullHosts(), s.isAlive)) > 0) {
			return err
		}
		extents, lossErr = extents[count:], cmp.Or(err, lossErr)
	}
	return lossErr
}

func (s *Store) isAlive(host ids.HostID) bool { return !s.isSuspect(host) }

// fillFromPeers copies absent blocks from the full replicas. If none is undamaged, it also asks any other that may have some.
func (w *replicaWorker) fillFromPeers(ctx context.Context, replica *replicastore.Replica, record diskrecord.Record) error {
	s := w.store
	ctx, cancel := context.WithTimeout(ctx, fillStepTime)
	defer cancel()
	result, statuses := s.surveyReplicas(ctx, w.disk, record, diskrecord.Version{}), map[ids.HostID]replicastore.Status{}
	hasIntactSource := false
	for _, host := range subtractHosts(result.current, s.host) {
		if status := result.statuses[host]; status.AbsentExtentCount == 0 {
			statuses[host], hasIntactSource = status, hasIntactSource || status.DamagedExtentCount == 0
		}
	}
	if !hasIntactSource {
		formerStatuses, _ := s.surveyFormerHosts(ctx, w.disk, record)
		maps.Copy(statuses, formerStatuses)
		for _, host := range subtractHosts(result.current, s.host) {
			if record.Checkpoints.NeedsRewrite {
				statuses[host] = result.statuses[host]
			}
		}
	}
	copier := &extentCopy{worker: w, replica: replica, progressLimits: computeProgressLimits(statuses, result.statuses[s.host])}
	return w.copyAbsentExtents(ctx, copier, record, statuses)
}

// copyAbsentExtents runs copier, whose rank it sets, with the replicas of statuses as sources.
func (w *replicaWorker) copyAbsentExtents(ctx context.Context, copier *extentCopy, record diskrecord.Record, statuses map[ids.HostID]replicastore.Status) error {
	s := w.store
	extents, err := copier.replica.ListAbsentExtents()
	if err != nil {
		return err
	}
	copier.rank = diskrecord.TargetReplicaCount
	for host, status := range statuses {
		copier.sources = append(copier.sources, copySource{host, status.Generation})
	}
	pending := describeAbsentExtents(extents)
	w.remainingBytes.Store(sumPendingBytes(pending))
	// A checkpoint that is only unreachable still counts. With a lost object, this is the last copy of some blocks.
	if record.Checkpoints.NeedsRewrite && !slices.ContainsFunc(record.ListFullHosts(), s.isStable) && s.estimateLinkTime(sumPendingBytes(pending)) < s.getTimeToDeadline(record) {
		copier.rank = 0
	}
	return copier.copyExtents(ctx, pending)
}

func describeAbsentExtents(extents []int64) []replicastore.PendingExtent {
	pending := make([]replicastore.PendingExtent, len(extents))
	for index, extent := range extents {
		pending[index] = replicastore.PendingExtent{Extent: extent, ByteCount: extentBytes}
	}
	return pending
}

func (w *replicaWorker) promoteFullReplica(ctx context.Context, replica *replicastore.Replica) (isFull bool, err error) {
	// The record is taken first. A resync that makes blocks absent again follows a change of its version.
	s, record := w.store, w.getRecord()
	extents, err := replica.ListAbsentExtents()
	if member, _ := record.GetReplica(s.host); err != nil || len(extents) > 0 || !member.IsBacked() {
		return err == nil && len(extents) == 0, err
	}
	w.checkpoints.ReleaseReader()
	record, err = s.proposeCommand(ctx, w.disk, diskrecord.PromoteReplica(record.GetVersion(), s.host))
	if w.adoptRecord(record); errors.Is(err, diskrecord.ErrVersionMismatch) {
		return true, nil // The next poll repeats it.
	}
	return true, err
}
