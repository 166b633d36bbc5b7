package replicaserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

const (
	// decisionTimeout bounds the wait for the commit point of the pending entries, or for the takeover that decides them.
	decisionTimeout      = 30 * time.Second
	decisionPollInterval = 20 * time.Millisecond
	// lossConfirmationTimeout bounds the attempt to repair one extent during an upload.
	lossConfirmationTimeout = 30 * time.Second
)

// uploadSource implements checkpointer.Source. Blocks hold only committed values, so no takeover can discard a part of a
// checkpoint. Three conditions make a pinned copy a state with every acknowledged write:
//
//  1. A linearizable read of the record shows a closed log, or the copy as a member in its incarnation. The copy then
//     has every acknowledged entry after Log.Start, and applies them up to the writer's commit point. If the writer does not
//     answer, the upload waits until those that were pending are decided.
//  2. The copy has no hole after the stamp from which the upload takes blocks. Earlier holes are in the previous checkpoint.
//     A block that no source has is uploaded as corrupt.
//  3. No fill has brought a block from after the copy's applied stamp.
type uploadSource struct {
	tracker *tracker
	local   *replicastore.Copy
	// record is from the start of the latest pass.
	record    diskrecord.Record
	sizeBytes int64
}

// applyRecord takes the result of a linearizable read, and returns the status of a copy that may upload.
func (s *uploadSource) applyRecord(ctx context.Context, record diskrecord.Record) (status replicastore.CopyStatus, err error) {
	if s.record = record; record.HasReplica(s.tracker.host) {
		if err = s.local.ApplyRecord(ctx, record); err == nil {
			err = s.local.Commit(ctx, record.Checkpoints.GetUsableStamp())
		}
	}
	if err == nil {
		status, err = s.local.GetStatus()
	}
	if err == nil {
		err = s.tracker.validateUploader(record, status)
	}
	return status, err
}

func (s *uploadSource) PrepareUpload(_ context.Context, parent checkpoint.Manifest) (sizeBytes int64, err error) {
	s.local.Grow(parent.SizeBytes)
	s.sizeBytes = s.local.GetSizeBytes()
	return s.sizeBytes, nil
}

func (s *uploadSource) PinChanges(ctx context.Context, plan checkpoint.Plan) (*replicastore.Pin, error) {
	if err := s.waitForAcknowledgedWrites(ctx); err != nil {
		return nil, err
	}
	earliest := slices.MinFunc(plan.Spans, func(a, b checkpoint.Span) int { return a.After.Compare(b.After) })
	pin, err := s.local.PinChangesBesideLoss(earliest.After, plan.GetAfter, s.tracker.getLostWrites(s.local.GetCoverage(diskrecord.Stamp{})))
	if err != nil {
		return nil, err
	}
	if err := s.confirmPin(ctx); err != nil {
		pin.Release()
		return nil, err
	}
	return pin, nil
}

// waitForAcknowledgedWrites returns once the copy has applied every write that was acknowledged before the call, or has a hole for it.
func (s *uploadSource) waitForAcknowledgedWrites(ctx context.Context) error {
	record, err := s.tracker.config.Node.ReadRecord(ctx, s.tracker.disk)
	if err != nil {
		return err
	}
	status, err := s.applyRecord(ctx, record)
	if err == nil && len(status.Pending) > 0 && record.IsLogWritable() {
		// An entry that waits for a second copy stays pending, and the checkpoint may be that copy.
		request := diskprotocol.WriterRequest{Disk: s.tracker.disk, AttachID: record.AttachID, Record: record}
		if response, err := diskpeers.CallHost(ctx, s.tracker.config.Node, diskprotocol.CommitPointMethod, record.Owner, request); err == nil && response.IsKnown {
			return s.local.Commit(ctx, response.CommitPoint)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	for awaited := status.Pending; err == nil; status, err = s.local.GetStatus() {
		if !slices.ContainsFunc(awaited, func(entry coverage.Interval) bool { return slices.Contains(status.Pending, entry) }) {
			return nil
		}
		if err := workqueue.Sleep(ctx, decisionPollInterval); err != nil {
			return fmt.Errorf("the pending entries %v are undecided: %w", awaited, err)
		}
	}
	return err
}

// confirmPin rules out that an import has begun or ended, or that the disk has grown, between the read of s.record and the pin.
func (s *uploadSource) confirmPin(ctx context.Context) error {
	record, err := s.tracker.config.Node.ReadRecord(ctx, s.tracker.disk)
	if err == nil && (record.GetVersion() != s.record.GetVersion() || s.local.GetSizeBytes() > s.sizeBytes) {
		err = fmt.Errorf("the record has changed from version %s to %s during the pin: %w", s.record.GetVersion(), record.GetVersion(), replicastore.ErrChanged)
	}
	return err
}

// ConfirmLoss requires that every listed replica and the checkpoint have answered, and that none has had a value.
func (s *uploadSource) ConfirmLoss(ctx context.Context, blocks []replicastore.Block) bool {
	ctx, cancel := context.WithTimeout(ctx, lossConfirmationTimeout)
	defer cancel()
	first := blocks[0].Index
	extent := first / replicastore.ExtentBlockCount
	if _, err := s.local.VerifyExtent(extent); err != nil || s.tracker.filler.FillBlocks(ctx, s.local, diskrecord.Stamp{}, first, 1) != nil {
		return false
	}
	lost, err := s.local.VerifyExtent(extent)
	lost = lost.Union(s.local.GetCoverage(diskrecord.Stamp{}).Holes)
	// An I/O error may pass, and a block that is intact by now belongs into the next attempt.
	return err == nil && !slices.ContainsFunc(blocks, func(block replicastore.Block) bool { return !block.Corrupt || len(lost.GetStamps(block.Index)) == 0 })
}

func (s *uploadSource) IsImporting(context.Context, diskrecord.Stamp) (bool, error) {
	return s.record.Log.IsImporting, nil
}

// ConfirmState has nothing to add to PinChanges.
func (s *uploadSource) ConfirmState(context.Context, diskrecord.Stamp) error { return nil }
