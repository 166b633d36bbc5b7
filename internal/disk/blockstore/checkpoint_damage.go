package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// This file finds damaged objects while a full replica can replace them, and continues the checkpoints of a disk
// that has lost a block. See journal/backups/checkpoint-review.md.

const (
	// One step reads one of objectScrubStepCount parts of a checkpoint. By default, that is each hour for a day.
	objectScrubStepCount  = 24
	stepsPerScrubInterval = 6
	// interruptionTimeout is how long the reads of a checkpoint are interrupted before a full replica replaces it.
	interruptionTimeout = 30 * time.Second
)

// objectScrub is the state of the scrub of one disk's objects.
type objectScrub struct {
	task objectTask
	// step is the last one that has ended. The task and the scheduler use it in turn.
	step int64
	// interruptionTime is that of the first read with objectstore.ErrInterrupted since every object was last read.
	interruptionTime atomic.Pointer[time.Time]
}

// startObjectScrubs derives the step from the clock, so that the next uploader continues the pass.
func (s *Store) startObjectScrubs(members []localMember) {
	period := cmp.Or(s.config.ScrubInterval, defaultScrubInterval) / stepsPerScrubInterval
	for _, local := range members {
		w, checkpoints := local.worker, local.record.Checkpoints
		step := time.Now().Add(time.Duration(uint64(w.disk)%uint64(period))).UnixNano() / int64(period)
		if s.checkpoints.scrubCount.Load() > 0 || !w.objectScrub.task.isReady() || local.member.IsBacked() || checkpoints.Latest.Version == 0 || checkpoints.NeedsRewrite {
			continue
		}
		isSuspect := w.objectScrub.interruptionTime.Load() != nil && local.member.Complete && !s.isLeaving(s.host)
		if !isSuspect && (w.objectScrub.step == step || w.getRemainingTime(period/stepsPerScrubInterval) > 0 || s.orderUploaders(w.disk, local.record)[0] != s.host) {
			continue
		}
		s.startObjectTask(&w.objectScrub.task, &s.checkpoints.scrubCount, func(ctx context.Context) error { return w.scrubObjects(ctx, step) })
	}
}

// scrubObjects reads every object after an interrupted read, and requests a rewrite if that lasts.
func (w *replicaWorker) scrubObjects(ctx context.Context, step int64) error {
	interruptionTime := w.objectScrub.interruptionTime.Load()
	isVerified := map[string]bool{}
	err := w.readCheckpoint(ctx, func() (linksched.Class, int) { return linksched.ClassRepair, fetchOrder + 1 }, func(reader *checkpoint.Reader) error {
		for _, name := range reader.Manifest.ListObjectNames() {
			if !isVerified[name] && (interruptionTime != nil || (int64(crc32.ChecksumIEEE([]byte(name)))-step)%objectScrubStepCount == 0) {
				if err := reader.VerifyObject(ctx, name); err != nil {
					return err
				}
				isVerified[name] = true
			}
		}
		return nil
	})
	if w.backing.opened.Store(nil); err == nil {
		w.objectScrub.step = step
	}
	if errors.Is(err, objectstore.ErrInterrupted) && interruptionTime != nil && time.Since(*interruptionTime) >= interruptionTimeout && !w.store.isLeaving(w.store.host) {
		if w.reportObjectFailure(ctx, w.getRecord().Checkpoints.Latest.Version, errors.Join(objectstore.ErrDamaged, err)); w.getRecord().Checkpoints.NeedsRewrite {
			err = nil
		}
	}
	if err == nil {
		w.objectScrub.interruptionTime.CompareAndSwap(interruptionTime, nil)
	}
	return err
}

// validateLoss takes the pinned blocks of one extent. It returns nil if those that are not intact are lost for good:
// corrupt on every complete replica, and in no former one or checkpoint. Others must be repaired before their upload.
func (w *replicaWorker) validateLoss(ctx context.Context, replica *replicastore.Replica, blocks []replicastore.Block) error {
	if !slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return !block.IsIntact() }) {
		return nil
	}
	blocks = slices.DeleteFunc(slices.Clone(blocks), replicastore.Block.IsIntact)
	s, record, first := w.store, w.getRecord(), blocks[0].Index
	extent := first / replicastore.ExtentBlockCount
	_, _ = replica.InspectExtent(extent, diskrecord.Stamp{}) // It starts the repair.
	repairErr := fmt.Errorf("block %d is corrupt or unreadable, and may yet be repaired: %w", first, replicastore.ErrIncomplete)
	ctx, cancel := context.WithTimeout(ctx, repairStepTimeout)
	defer cancel()
	if len(record.ListTailHolders()) > 0 || !s.repairFromFormerHosts(ctx, w.disk, record) {
		return repairErr
	}
	for _, host := range record.ListCompleteHosts() {
		_, received, err := fetchBlocks[replicastore.Status](ctx, s, readMethod, host, readRequest{Disk: w.disk, First: first, Count: blocks[len(blocks)-1].Index - first + 1})
		if err != nil || slices.ContainsFunc(blocks, func(block replicastore.Block) bool {
			return block.Index-first >= int64(len(received)) || !block.Corrupt || !received[block.Index-first].Corrupt
		}) {
			return repairErr
		}
	}
	if record.Checkpoints.Latest.Version == 0 {
		return nil
	}
	fetched, err := w.fetchExtents(ctx, extent, extent+1, getFetchPriority)
	if isObjectLost(err) {
		return nil
	} else if err != nil || slices.ContainsFunc(blocks, func(block replicastore.Block) bool {
		return !fetched.stamp.IsBefore(block.Stamp) && fetched.blocks[block.Index%replicastore.ExtentBlockCount].IsIntact()
	}) {
		return repairErr
	}
	return nil
}
