package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/replicastore"
)

const (
	// A copy has one stream per streamBytesPerSecond of the link, and at least one per source. A stream
	// uses one processor and one request to the storage device on each host, and clouds limit the rate of each.
	streamBytesPerSecond = 150e6
	maxStreamCount       = 8
	// minStreamBytes is the amount of data that is worth a further connection.
	minStreamBytes = 8 << 20
	// maxCommitExtentCount bounds the extents that share one sync, and those that wait for the next.
	maxCommitExtentCount = 128
)

var errStarved = errors.New("copy receives too little of the links")

// copySource identifies the chain that is copied.
type copySource struct {
	host       ids.HostID
	generation uint64
}

// extentCopy pulls extents from all sources at once into a local replica, for a rebuild or a repair.
// What one source cannot supply intact is requested from the others.
type extentCopy struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	sources []copySource
	rank    copyrank.Rank
	// generation is that of the local replica when a rebuild was planned.
	generation uint64
	// limit is the argument of InspectExtent.
	limit diskrecord.Stamp
	// checkpoint is that of the inventories.
	checkpoint diskrecord.Stamp
	// firstStamp is the argument of RestrictToBatchesFrom.
	firstStamp diskrecord.Stamp
	// progressLimits is a result of computeProgressLimits for the sources that may be off the local chain.
	progressLimits map[ids.HostID]diskrecord.Stamp
	// commonStamps has the results of FindCommonStamp for the sources that may be of another recovery.
	commonStamps map[ids.HostID]diskrecord.Stamp
	// getLossPolicy applies to the blocks that no source can supply. Nil accepts no loss.
	getLossPolicy func() replicastore.LossPolicy

	queue      *copyQueue
	staged     chan stagedTask
	starvation starvationTimer
	// receivedBytes counts the bytes of all streams.
	receivedBytes atomic.Int64
	// admittedStreamCount counts the open streams that their sources have accepted.
	admittedStreamCount atomic.Int32

	// The remaining fields are final when copyExtents returns.
	repairedExtentCount int64
	// hasCorruptBlocks reports that a source has lost a requested block, and hasUnprovenBlocks that one has a
	// value which cannot be proven current.
	hasCorruptBlocks, hasUnprovenBlocks bool
}

type stagedTask struct {
	claim  taskClaim
	extent replicastore.StagedExtent
}

// copyExtents returns nil if all extents are complete. Otherwise it keeps what it has received.
// Nothing is stored after it returns.
func (c *extentCopy) copyExtents(ctx context.Context, extents []replicastore.PendingExtent) error {
	if len(extents) == 0 {
		return nil
	}
	if len(c.sources) == 0 {
		return errors.New("no other replica is current")
	}
	// The extents in flight are lost if the copy ends, so one that only waits for a link stays open.
	c.starvation = c.worker.store.newStarvationTimer(ctx, func() bool {
		return c.admittedStreamCount.Load() > 0 && (c.rank == tailRank || !c.worker.store.isSlotNeeded(c.worker.disk))
	})
	defer c.starvation.stop()
	streamCtx, cancel := context.WithCancel(c.starvation.expired)
	defer cancel()
	c.queue, c.staged = newCopyQueue(extents, c.getAllSources(), cancel), make(chan stagedTask, maxCommitExtentCount)
	var commits errgroup.Group
	commits.Go(func() error { return c.commitStagedExtents(context.WithoutCancel(ctx), cancel) })

	var streams sync.WaitGroup
	streamCount := computeStreamCount(c.worker.store.getLinkRate(), sumPendingBytes(extents), len(c.sources))
	errs := make([]error, len(c.sources))
	for index := range c.sources {
		streams.Go(func() {
			for streamCtx.Err() == nil {
				err := c.copyFromSource(streamCtx, index, streamCount)
				if streamCtx.Err() == nil || !errors.Is(err, context.Canceled) && !errors.Is(err, net.ErrClosed) {
					errs[index] = err
				}
				c.queue.setSourceActive(1<<index, false)
				_ = workqueue.Sleep(streamCtx, workerRetryInterval) // The loop ends with streamCtx.
			}
		})
	}
	streams.Wait()
	close(c.staged)
	switch err := commits.Wait(); {
	case err != nil || c.queue.incompleteCount == 0:
		return err
	case c.starvation.expired.Err() != nil:
		return errors.Join(cmp.Or(ctx.Err(), errStarved), errors.Join(errs...))
	}
	return errors.Join(fmt.Errorf("%d extents: %w", c.queue.incompleteCount, replicastore.ErrIncomplete), errors.Join(errs...))
}

func (c *extentCopy) getAllSources() sourceSet { return 1<<len(c.sources) - 1 }

func sumPendingBytes(extents []replicastore.PendingExtent) (byteCount int64) {
	for _, extent := range extents {
		byteCount += extent.ByteCount
	}
	return byteCount
}

// computeStreamCount returns the streams per source. linkRate is a result of getLinkRate.
func computeStreamCount(linkRate, byteCount int64, sourceCount int) int {
	totalCount := min(byteCount/minStreamBytes, maxStreamCount)
	if linkRate > 0 {
		totalCount = min(totalCount, linkRate/streamBytesPerSecond)
	}
	return max((int(totalCount)+sourceCount-1)/sourceCount, 1)
}

// copyFromSource runs until ctx ends or one of its streams fails.
func (c *extentCopy) copyFromSource(ctx context.Context, sourceIndex, streamCount int) error {
	streams, ctx := errgroup.WithContext(ctx)
	newFlow := func() *copyFlow { return &copyFlow{extentCopy: c, sourceIndex: sourceIndex, streamCount: streamCount} }
	streams.Go(func() error {
		return newFlow().runStream(ctx, func() {
			c.queue.setSourceActive(1<<sourceIndex, true)
			for range streamCount - 1 {
				streams.Go(func() error { return newFlow().runStream(ctx, nil) })
			}
		})
	})
	return streams.Wait()
}

// countReceivedBytes judges starvation by the bytes of all streams, because one extent can take long on each of them.
func (c *extentCopy) countReceivedBytes(byteCount int) {
	if total := c.receivedBytes.Add(int64(byteCount)); total%extentBytes < int64(byteCount) {
		c.starvation.reset()
	}
}

// selectLossPolicy gives up a block only at the last source that could have had it.
func (c *extentCopy) selectLossPolicy(claim taskClaim) replicastore.LossPolicy {
	if c.getLossPolicy == nil || claim.snapshot.tried|claim.source != c.getAllSources() {
		return replicastore.AcceptNoLoss
	}
	policy := c.getLossPolicy()
	if policy == replicastore.AcceptCorruptBlocks && claim.snapshot.corrupt != claim.snapshot.tried {
		return replicastore.AcceptNoLoss
	}
	return policy
}

// commitStagedExtents runs until c.staged is closed, and calls cancel after a failure.
func (c *extentCopy) commitStagedExtents(ctx context.Context, cancel func()) (firstErr error) {
	for first := range c.staged {
		claims, extents := []taskClaim{first.claim}, []replicastore.StagedExtent{first.extent}
		for len(c.staged) > 0 && len(claims) < maxCommitExtentCount {
			next := <-c.staged
			claims, extents = append(claims, next.claim), append(extents, next.extent)
		}
		if err := c.replica.CommitExtents(ctx, extents); err != nil {
			firstErr = cmp.Or(firstErr, err)
			cancel()
			continue
		}
		for index, extent := range extents {
			c.recordCommittedExtent(claims[index], extent)
		}
	}
	return firstErr
}

func (c *extentCopy) recordCommittedExtent(claim taskClaim, extent replicastore.StagedExtent) {
	s := c.worker.store
	if extent.LostCount > 0 {
		s.config.Logger.Error("no replica has an intact copy of some blocks", "disk", c.worker.disk, "offset", extent.Extent*extentBytes, "blocks", extent.LostCount)
	}
	if extent.RepairedCount > 0 {
		s.repairedBlockCount.Add(int64(extent.RepairedCount))
		c.repairedExtentCount++
	}
	c.hasCorruptBlocks = c.hasCorruptBlocks || slices.ContainsFunc(extent.Missing, func(block replicastore.Block) bool { return block.Corrupt })
	c.hasUnprovenBlocks = c.hasUnprovenBlocks || extent.HasUnprovenBlocks
	c.completeTask(claim, extent.Missing)
}

func (c *extentCopy) completeTask(claim taskClaim, missing []replicastore.Block) {
	if len(missing) == 0 {
		c.worker.recordCompletedExtent(claim.snapshot.ByteCount)
	}
	c.starvation.reset()
	c.queue.completeTask(claim, missing)
}
