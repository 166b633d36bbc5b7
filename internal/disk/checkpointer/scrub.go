package checkpointer

import (
	"context"
	"errors"
	"hash/crc32"
	"sync/atomic"
	"time"

	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// This file finds damaged objects while a full replica can replace them. See journal/backups/checkpoint-review.md.

const (
	// One step reads one of objectScrubStepCount parts of a checkpoint. By default, that is each hour for a day.
	objectScrubStepCount  = 24
	stepsPerScrubInterval = 6
	// InterruptionTimeout is how long the reads of a checkpoint are interrupted before a full replica replaces it.
	InterruptionTimeout = 30 * time.Second
)

// objectScrub is the state of the scrub of one disk's objects.
type objectScrub struct {
	task Task
	// step is the last one that has ended. The task and the scheduler use it in turn.
	step int64
	// interruptionTime is that of the first read with objectstore.ErrInterrupted since every object was last read.
	interruptionTime atomic.Pointer[time.Time]
}

// getScrubPriority follows every fetch.
func getScrubPriority() (linksched.Class, int) {
	return linksched.ClassRepair, copyrank.Standby.GetOrder() + 1
}

// startScrubs derives the step from the clock, so that the next uploader continues the pass.
func (s *Scheduler) startScrubs(ctx context.Context, replicas []ReplicaState) {
	period := s.config.ScrubInterval / stepsPerScrubInterval
	for _, state := range replicas {
		d, checkpoints := state.Disk, state.Record.Checkpoints
		canReplaceObjects := !state.IsBacked && checkpoints.Latest.Version > 0 && !checkpoints.NeedsRewrite
		if s.scrubCount.Load() > 0 || !d.scrub.task.isReady() || !canReplaceObjects {
			continue
		}
		step := time.Now().Add(time.Duration(uint64(d.id)%uint64(period))).UnixNano() / int64(period)
		isStepDue := d.scrub.step != step && time.Since(state.StartTime) >= period/stepsPerScrubInterval
		if d.scrub.interruptionTime.Load() != nil || isStepDue && len(s.client.listPrecedingUploaders(d.id, state.Record)) == 0 {
			s.StartTask(ctx, &d.scrub.task, &s.scrubCount, func(ctx context.Context) error { return d.scrubObjects(ctx, step) })
		}
	}
}

// scrubObjects reads every object after an interrupted read, and requests a rewrite if that lasts.
func (d *Disk) scrubObjects(ctx context.Context, step int64) error {
	interruptionTime := d.scrub.interruptionTime.Load()
	isVerified := map[string]bool{}
	err := d.ReadCheckpoint(ctx, getScrubPriority, func(reader *checkpoint.Reader) error {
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
	if d.ReleaseReader(); err == nil {
		d.scrub.step = step
	}
	hasTimedOut := interruptionTime != nil && time.Since(*interruptionTime) >= InterruptionTimeout
	if errors.Is(err, objectstore.ErrInterrupted) && hasTimedOut && !d.client.isLeaving() {
		d.ReportObjectFailure(ctx, d.replica.GetRecord().Checkpoints.Latest.Version, errors.Join(objectstore.ErrDamaged, err))
		if d.replica.GetRecord().Checkpoints.NeedsRewrite {
			err = nil
		}
	}
	if err == nil {
		d.scrub.interruptionTime.CompareAndSwap(interruptionTime, nil)
	}
	return err
}
