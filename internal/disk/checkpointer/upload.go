package checkpointer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/failpoint"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// maxPassCount bounds the pins of one upload. More than one is needed only if the guest outruns it.
	maxPassCount = 16
	// compactionFactor is the ratio of a compaction's budget to a delta's share.
	compactionFactor = 4
	// A delta of urgentDeltaFactor shares is over its budget.
	urgentDeltaFactor = 4
	// ObjectLinkTime is what an object takes at most, so that a failed request wastes little.
	ObjectLinkTime = 4 * time.Second
)

// uploader is the state of the checkpoints that one replica uploads.
type uploader struct {
	task Task
	// waiterCount counts the callers that wait for an upload, and therefore for the one that holds lock.
	waiterCount atomic.Int32
	// lock is held by an upload or a sweep, and guards the next fields.
	lock         *semaphore.Weighted
	manifest     checkpoint.Manifest
	manifestName string
	collector    checkpoint.Collector
	// isHistoryConfirmed reports that the record explains every manifest in the bucket, except foreignPins, whose objects are kept.
	isHistoryConfirmed bool
	foreignPins        []diskrecord.Pin
	// mayCollect is the result of the last checkRecoveryBlock.
	mayCollect bool

	// The task and the scheduler use these fields in turn.
	hasExcessGarbage bool
	// attemptTime is that of the last success, which may have found nothing to upload.
	attemptTime, sweepTime time.Time
	sweptRevision          uint64
	// dueTime is when another replica's upload of dueVersion was first expected.
	dueTime    time.Time
	dueVersion uint64
}

// upload is one attempt to commit a checkpoint.
type upload struct {
	disk *Disk
	// record is from the start of the upload.
	record  diskrecord.Record
	source  Source
	content Content
	// isRewritten reports that parent is the zero manifest.
	isRewritten bool
	parent      checkpoint.Manifest
	// isAwaited means that a caller waits for the upload.
	isAwaited bool
	writer    *checkpoint.Writer
	// manifest grows with each pass.
	manifest checkpoint.Manifest
}

// loadManifest requires the uploader's lock.
func (d *Disk) loadManifest(ctx context.Context, latest diskrecord.Checkpoint) error {
	if u := &d.uploader; u.manifestName != latest.Manifest {
		manifest, err := checkpoint.LoadManifest(ctx, d.client.GetObjectStore(), latest.Manifest, objectstore.FixedPriority(linksched.ClassUrgentRepair))
		if err != nil {
			d.ReportObjectFailure(ctx, latest.Version, err)
			return err
		}
		u.cacheManifest(latest.Manifest, manifest)
	}
	return nil
}

func (u *uploader) cacheManifest(name string, manifest checkpoint.Manifest) {
	u.manifest, u.manifestName = manifest, name
	u.collector.AddManifest(name, manifest)
}

// uploadCheckpoint returns a committed checkpoint with every write that was acknowledged before the call.
// isAwaited omits the compaction, and continues on a leaving host.
func (d *Disk) uploadCheckpoint(ctx context.Context, isAwaited bool) (_ diskrecord.Checkpoint, hasExcessGarbage bool, _ error) {
	u, store := &d.uploader, d.client.GetObjectStore()
	if isAwaited {
		u.waiterCount.Add(1)
		defer u.waiterCount.Add(-1)
	}
	if err := u.lock.Acquire(ctx, 1); err != nil {
		return diskrecord.Checkpoint{}, false, err
	}
	defer u.lock.Release(1)
	a, err := d.prepareUpload(ctx)
	if err != nil {
		return diskrecord.Checkpoint{}, false, err
	}
	latest, compaction := a.record.Checkpoints.Latest, checkpoint.Compaction{Backing: a.content.Backing}
	if a.isAwaited = isAwaited; !isAwaited && !d.scheduler.isBehind.Load() {
		compaction.BudgetBytes, compaction.LiveBytes = compactionFactor*d.scheduler.deltaShareBytes.Load(), a.content.LiveBytes
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.writer = checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: store, Prefix: checkpoint.GetDiskPrefix(d.id), Version: a.record.Checkpoints.GetNextVersion(), Priority: a.getPriority,
		ObjectBytes: int(d.scheduler.computeLinkBytes(ObjectLinkTime, checkpoint.MaxObjectBytes)),
	})
	name, err := a.storeObjects(ctx, compaction)
	written := a.writer.Abort()
	if err != nil {
		_ = checkpoint.DeleteObjects(ctx, store, written) // No command names them. A sweep finds those that remain.
	}
	if err != nil || name == "" {
		return latest, false, err
	}
	uploaded, err := a.commitManifest(ctx, name, written)
	return uploaded, a.content.Backing.IsZero() && a.manifest.HasExcessGarbage(a.content.LiveBytes), err
}

// prepareUpload requires the uploader's lock.
func (d *Disk) prepareUpload(ctx context.Context) (a *upload, err error) {
	if !d.uploader.isHistoryConfirmed || d.replica.GetRecord().Checkpoints.FirstVersion > 0 {
		if _, err := d.confirmHistory(ctx); err != nil {
			return nil, err
		}
	}
	a = &upload{disk: d}
	if a.record, err = d.client.node.ReadAnyRecord(ctx, d.id); err != nil {
		return nil, err
	}
	if d.replica.ObserveRecord(a.record); a.record.AreCheckpointsBlocked() {
		return nil, diskrecord.ErrCheckpointsBlocked
	}
	if a.source, a.content, err = d.replica.OpenSource(ctx, a.record); err != nil {
		return nil, err
	}
	checkpoints, isBacked := a.record.Checkpoints, !a.content.Backing.IsZero()
	if a.record.Deleted || checkpoints.IsSuspended() && isBacked {
		return nil, fmt.Errorf("host %s has no replica from which a checkpoint can be made: %w", d.client.node.Transport.GetHost(), replicastore.ErrIncomplete)
	}
	// A backed replica extends a damaged checkpoint, because it cannot replace it.
	if a.isRewritten = checkpoints.Latest.Version == 0 || checkpoints.NeedsRewrite && !isBacked; !a.isRewritten {
		if err := d.loadManifest(ctx, checkpoints.Latest); err != nil {
			return nil, err
		}
		a.parent, a.manifest = d.uploader.manifest, d.uploader.manifest
	}
	a.manifest.SizeBytes, err = a.source.PrepareUpload(ctx, a.parent)
	return a, err
}

// storeObjects returns the name of the stored manifest, which is empty if the latest checkpoint is current.
func (a *upload) storeObjects(ctx context.Context, compaction checkpoint.Compaction) (name string, err error) {
	if err := a.runPasses(ctx, compaction); err != nil {
		return "", err
	}
	if a.manifest.IsImporting, err = a.source.IsImporting(ctx, a.manifest.Stamp); err != nil || !a.isRewritten && a.manifest.IsEquivalentTo(a.parent) {
		return "", err
	}
	// A restore uses a manifest whether or not its commit follows.
	if err := a.source.ConfirmState(ctx, a.manifest.Stamp); err != nil {
		return "", err
	} else if err := a.disk.checkRecoveryBlock(ctx, a.record, uploadBlockCheckTimeout); err != nil {
		return "", err
	} else if name, err = a.writer.PutManifest(a.manifest); err != nil {
		return "", err
	}
	return name, a.announceSuccessor(ctx)
}

// commitManifest also deletes the objects that the outcome has made garbage, of which written may be some.
func (a *upload) commitManifest(ctx context.Context, name string, written []string) (diskrecord.Checkpoint, error) {
	d, node, latest := a.disk, a.disk.client.node, a.record.Checkpoints.Latest
	member, _ := a.record.GetReplica(node.Transport.GetHost())
	uploaded := a.manifest.Describe(name)
	uploaded.Time = a.manifest.Time
	record, err := node.ProposeToAnyRecord(ctx, d.id, diskrecord.CommitCheckpoint(member, uploaded, a.isRewritten))
	if d.replica.ObserveRecord(record); err != nil && !multiraft.IsRejected(err) {
		return latest, err
	}
	if err == nil {
		d.scheduler.committedCount.Add(1)
		d.uploader.cacheManifest(name, a.manifest)
	}
	if err := d.collectGarbage(ctx, record, slices.Concat(written, a.parent.ListObjectNames(), []string{latest.Manifest, checkpoint.GetCopyName(latest.Manifest)})); err != nil {
		node.Logger.Debug("objects are left to the next sweep", "disk", d.id, "error", err)
	}
	return uploaded, err
}

// getPriority lets a delta that is over its budget, or a checkpoint that is an urgent copy, outrank other repair. It never delays guest
// memory, because no write depends on it. Otherwise an upload follows the second copies.
func (a *upload) getPriority() (linksched.Class, int) {
	d, s := a.disk, a.disk.scheduler
	if s.config.Failpoints.IsArmed(failpoint.Seeding, "", "") {
		return linksched.ClassGuestIO, 0
	}
	rank, isUrgent := copyrank.Third, d.uploader.waiterCount.Load() > 0 || a.isOverBudget()
	// It follows every first copy on a host, and a first checkpoint needs as long as a whole copy.
	if record := d.replica.GetRecord(); record.Checkpoints.Latest.Version > 0 && d.client.getRank(record).IsUrgent() {
		rank, isUrgent = copyrank.Second, true
	}
	if isUrgent && !s.isMigrating.Load() {
		return linksched.ClassUrgentRepair, rank.GetOrder()
	}
	return linksched.ClassRepair, rank.GetOrder()
}

// isOverBudget follows the delta, which grows during an upload.
func (a *upload) isOverBudget() bool {
	d := a.disk
	return d.scheduler.isBehind.Load() || d.replica.EstimateBytesAfter(a.record.Checkpoints.Latest.Stamp) >= urgentDeltaFactor*d.scheduler.deltaShareBytes.Load()
}

// runPasses extends a.manifest until it is exact.
func (a *upload) runPasses(ctx context.Context, compaction checkpoint.Compaction) error {
	for range maxPassCount {
		if isExact, err := a.runPass(ctx, a.manifest.PlanUpload(compaction)); err != nil || isExact {
			return err
		}
		compaction.BudgetBytes = 0
	}
	return fmt.Errorf("the guest has outrun %d passes", maxPassCount)
}

func (a *upload) runPass(ctx context.Context, plan checkpoint.Plan) (isExact bool, err error) {
	pinTime := time.Now()
	pin, err := a.source.PinChanges(ctx, plan)
	if err != nil {
		return false, err
	}
	defer pin.Release()
	for _, extent := range pin.ListExtents() {
		blocks, err := a.readExtent(ctx, pin, extent)
		if err == nil {
			err = a.writer.AddExtent(plan.GetAfter(extent), blocks)
		}
		if err != nil {
			return false, err
		}
	}
	pin.Release()
	objects, err := a.writer.Flush()
	stamp := replicastore.GetLaterStamp(pin.GetStamp(), replicastore.GetLaterStamp(a.manifest.Stamp, a.record.Checkpoints.Latest.Stamp))
	a.manifest = a.manifest.Extend(plan, objects, stamp)
	a.manifest.Lineage, a.manifest.Time = pin.GetStatus().Lineage, pinTime
	return pin.IsExact(), err
}

// readExtent returns a block that is not intact only if it is lost for good, so that the checkpoints of its disk continue.
func (a *upload) readExtent(ctx context.Context, pin *replicastore.Pin, extent int64) ([]replicastore.Block, error) {
	blocks, err := pin.ReadExtent(extent)
	if err != nil {
		return nil, err
	}
	if client := a.disk.client; !a.isAwaited && !client.MayUseObjectStore(a.disk.replica.GetRecord()) {
		return nil, fmt.Errorf("host %s is leaving", client.node.Transport.GetHost())
	}
	if lost := slices.DeleteFunc(slices.Clone(blocks), replicastore.Block.IsIntact); len(lost) > 0 && !a.source.ConfirmLoss(ctx, lost) {
		return nil, fmt.Errorf("block %d is corrupt or unreadable, and may yet be repaired: %w", lost[0].Index, replicastore.ErrIncomplete)
	}
	return blocks, nil
}
