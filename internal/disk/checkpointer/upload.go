// Package checkpointer uploads a copy of a disk as a checkpoint, in the format of package checkpoint.
//
// A checkpoint is one state of the disk that has every write acknowledged before its time. Blocks hold only committed
// values, so no takeover can discard a part of it. Three conditions make a pinned copy such a state:
//
//  1. A linearizable read of the record shows a closed log, or the copy as a member in its incarnation. The copy then
//     has every acknowledged entry after Log.Start, and the upload waits until those that were pending are decided.
//  2. The copy has no hole after the stamp from which the upload takes blocks. Earlier holes are in the previous checkpoint.
//  3. No fill has brought a block from after the copy's applied stamp.
//
// The package decides neither when to upload nor which objects to delete.
package checkpointer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
)

const (
	// maxPassCount bounds the pins of one upload. More than one is needed only if the guest outruns it.
	maxPassCount = 16
	// decisionTimeout bounds the wait for the commit point of the pending entries, or for the takeover that decides them.
	decisionTimeout      = 30 * time.Second
	decisionPollInterval = 20 * time.Millisecond
)

// Request describes one upload.
type Request struct {
	Node     diskpeers.Node
	Copy     *replicastore.Copy
	Store    *objectstore.Store
	Priority objectstore.Priority
	// ObjectBytes is the size at which an object ends.
	ObjectBytes int
	// CompactionBytes bounds the unchanged blocks that the upload adds, to merge layers or to drop garbage.
	CompactionBytes int64
}

// Result describes a successful upload.
type Result struct {
	// Record is committed. Its latest checkpoint has every write that was acknowledged before the call.
	Record diskrecord.Record
	// Candidates are the objects that the commit may have made garbage, for checkpoint.Collector.
	Candidates []string
}

// upload is one attempt to commit a checkpoint.
type upload struct {
	Request
	// record is from the start of the latest pass.
	record diskrecord.Record
	writer *checkpoint.Writer
	// manifest grows with each pass.
	manifest checkpoint.Manifest
}

// Upload commits a checkpoint unless the latest one is current. It returns replicastore.ErrIncomplete if this copy cannot prove a
// state of the disk or has a lost block, and diskrecord.ErrStaleCheckpoint if another upload has committed first. Only one
// upload of a copy may run at a time.
func Upload(ctx context.Context, request Request) (Result, error) {
	disk := request.Copy.GetDisk()
	record, err := request.Node.ReadRecord(ctx, disk)
	if err != nil {
		return Result{}, err
	}
	checkpoints, latest := record.Checkpoints, record.Checkpoints.Latest
	if err := request.Copy.Commit(ctx, latest.Stamp); err != nil {
		return Result{}, err
	}
	// A copy with holes extends a damaged checkpoint, because it cannot replace it.
	isWhole := len(request.Copy.GetCoverage(diskrecord.Stamp{}).Holes) == 0
	isRewritten := latest.Version == 0 || checkpoints.IsSuspended() || checkpoints.NeedsRewrite && isWhole
	u := &upload{Request: request}
	if !isRewritten {
		if u.manifest, err = checkpoint.LoadManifest(ctx, request.Store, latest.Manifest, request.Priority); err != nil {
			return Result{}, err
		}
	}
	parent := u.manifest
	u.writer = checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: request.Store, Prefix: checkpoint.GetDiskPrefix(disk), Version: checkpoints.GetNextVersion(), Priority: request.Priority, ObjectBytes: request.ObjectBytes,
	})
	var name string
	if err = u.runPasses(ctx, latest.Stamp); err == nil && (isRewritten || !u.manifest.IsEquivalentTo(parent)) {
		name, err = u.writer.PutManifest(u.manifest)
	}
	written := u.writer.Abort()
	if err != nil || name == "" {
		_ = checkpoint.DeleteObjects(ctx, request.Store, written) // No command names them. A sweep finds those that remain.
		return Result{Record: record}, err
	}
	uploaded := u.manifest.Describe(name)
	uploaded.Time = u.manifest.Time
	uploader, _ := u.record.GetReplica(request.Node.Transport.GetHost())
	if record, err = request.Node.ProposeCommand(ctx, disk, diskrecord.CommitCheckpoint(uploader, uploaded, isRewritten)); multiraft.IsRejected(err) {
		return Result{Record: record, Candidates: written}, err
	}
	return Result{Record: record, Candidates: slices.Concat(written, parent.ListObjectNames(), []string{latest.Manifest, checkpoint.GetCopyName(latest.Manifest)})}, err
}

// runPasses extends u.manifest until it is exact. minStamp is that of the latest checkpoint.
func (u *upload) runPasses(ctx context.Context, minStamp diskrecord.Stamp) error {
	for pass := range maxPassCount {
		if isExact, err := u.runPass(ctx, minStamp, pass == 0); err != nil || isExact {
			return err
		}
	}
	return fmt.Errorf("the guest has outrun %d passes of the upload", maxPassCount)
}

func (u *upload) runPass(ctx context.Context, minStamp diskrecord.Stamp, mayCompact bool) (isExact bool, err error) {
	contentTime := time.Now()
	if err := u.waitForAcknowledgedWrites(ctx); err != nil {
		return false, err
	}
	status, err := u.Copy.GetStatus()
	if err != nil {
		return false, err
	}
	compaction := checkpoint.Compaction{Backing: status.Coverage.Holes.GetBounds().Through, LiveBytes: status.StoredBytes}
	if mayCompact {
		compaction.BudgetBytes = u.CompactionBytes
	}
	u.manifest.SizeBytes = max(u.manifest.SizeBytes, status.SizeBytes)
	plan := u.manifest.PlanUpload(compaction)
	earliest := slices.MinFunc(plan.Spans, func(a, b checkpoint.Span) int { return a.After.Compare(b.After) })
	pin, err := u.Copy.PinChanges(earliest.After, plan.GetAfter)
	if err != nil {
		return false, err
	}
	defer pin.Release()
	if err := u.confirmPin(ctx); err != nil {
		return false, err
	}
	for _, extent := range pin.ListExtents() {
		if err := u.addExtent(pin, plan, extent); err != nil {
			return false, err
		}
	}
	pin.Release()
	objects, err := u.writer.Flush()
	u.manifest = u.manifest.Extend(plan, objects, replicastore.GetLaterStamp(pin.GetStamp(), replicastore.GetLaterStamp(u.manifest.Stamp, minStamp)))
	u.manifest.Time, u.manifest.IsImporting = contentTime, u.record.Log.IsImporting
	return pin.IsExact(), err
}

func (u *upload) addExtent(pin *replicastore.Pin, plan checkpoint.Plan, extent int64) error {
	blocks, err := pin.ReadExtent(extent)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		if !block.IsIntact() {
			_, _ = u.Copy.VerifyExtent(extent) // It starts the repair.
			return fmt.Errorf("block %d is corrupt or unreadable: %w", block.Index, replicastore.ErrIncomplete)
		}
	}
	return u.writer.AddExtent(plan.GetAfter(extent), blocks)
}

// waitForAcknowledgedWrites returns once the copy has applied every write that was acknowledged before the call, or has a hole for it.
func (u *upload) waitForAcknowledgedWrites(ctx context.Context) (err error) {
	if u.record, err = u.Node.ReadRecord(ctx, u.Copy.GetDisk()); err != nil {
		return err
	}
	host, log := u.Node.Transport.GetHost(), u.record.Log
	if member, _ := log.GetMember(host); !u.record.HasReplica(host) || log.IsOpen() && member.Incarnation != u.Copy.GetIncarnation() {
		return fmt.Errorf("the replica on host %s is not a member of the log in its incarnation: %w", host, replicastore.ErrIncomplete)
	}
	if err := u.Copy.ApplyRecord(ctx, u.record); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	status, err := u.Copy.GetStatus()
	for awaited := status.Pending; err == nil; status, err = u.Copy.GetStatus() {
		if !slices.ContainsFunc(awaited, func(entry coverage.Interval) bool { return slices.Contains(status.Pending, entry) }) {
			return nil
		}
		if err := workqueue.Sleep(ctx, decisionPollInterval); err != nil {
			return fmt.Errorf("the pending entries %v are undecided: %w", awaited, err)
		}
	}
	return err
}

// confirmPin rules out that an import has begun or ended, or that the disk has grown, between the read of u.record and the pin.
func (u *upload) confirmPin(ctx context.Context) error {
	record, err := u.Node.ReadRecord(ctx, u.Copy.GetDisk())
	if err == nil && (record.GetVersion() != u.record.GetVersion() || u.Copy.GetSizeBytes() > u.manifest.SizeBytes) {
		err = fmt.Errorf("the record has changed from version %s to %s during the pin: %w", u.record.GetVersion(), record.GetVersion(), replicastore.ErrChanged)
	}
	return err
}
