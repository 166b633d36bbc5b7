package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// maxUploadPassCount bounds the pins of one upload. More are needed only if the guest outruns it.
	maxUploadPassCount = 16
	// compactionFactor is the ratio of a compaction's budget to the tail.
	compactionFactor = 4
	// An object takes at most objectLinkTime, so that a failed request wastes little.
	objectLinkTime = 4 * time.Second
	// The delay between two checks that a pinned batch has reached every replica doubles from
	// minConfirmationDelay to checkpointPollInterval.
	minConfirmationDelay = 20 * time.Millisecond
	// The disk's objects are listed at most once per minSweepInterval after a change, and otherwise once per
	// maxSweepInterval.
	minSweepInterval = time.Minute
	maxSweepInterval = time.Hour
	// substitutionDelay is how long an upload is overdue before the other replicas ask whether it fails.
	substitutionDelay = 10 * time.Second
)

// uploader is the state of the checkpoints that one replica uploads.
type uploader struct {
	task objectTask
	// waiterCount counts the callers that wait for an upload, and therefore for the one that holds lock.
	waiterCount atomic.Int32
	// lock is held by an upload or a sweep, and guards the next fields.
	lock         *semaphore.Weighted
	manifest     checkpoint.Manifest
	manifestName string
	collector    checkpoint.Collector
	// confirmHistory sets these. No object of foreignPins is collected.
	isHistoryConfirmed bool
	foreignPins        []diskrecord.Pin

	// The task and the scheduler use these fields in turn.
	hasExcessGarbage bool
	// attemptTime is that of the last success, which may have found nothing to upload.
	attemptTime, sweepTime time.Time
	sweptRevision          uint64
	// dueTime is when another replica's upload of dueVersion was first expected.
	dueTime    time.Time
	dueVersion uint64
}

// orderUploaders returns the complete replicas, best first. Hosts that disagree waste an upload, but do no harm.
func (s *Store) orderUploaders(disk ids.VMID, record diskrecord.Record) []ids.HostID {
	getCost := func(host ids.HostID) int {
		replica, _ := record.GetReplica(host)
		_, isMember := s.config.Members.GetMember(host)
		switch {
		case !isMember || s.isSuspect(host):
			return 3
		case s.isLeaving(host):
			return 2
		case replica.IsBacked():
			return 1
		}
		return 0
	}
	hosts := record.ListCompleteHosts()
	slices.SortFunc(hosts, func(a, b ids.HostID) int {
		return cmp.Or(getCost(a)-getCost(b), cmp.Compare(uint64(a)^uint64(disk), uint64(b)^uint64(disk)))
	})
	return hosts
}

func (s *Store) isCheckpointDue(local localMember) bool {
	u, checkpoints := &local.worker.uploader, local.record.Checkpoints
	tailBytes := local.replica.EstimateTailBytes(checkpoints.Latest.Stamp)
	interval := cmp.Or(s.config.CheckpointInterval, defaultCheckpointInterval)
	isOld := time.Since(checkpoints.Latest.Time).Abs() >= interval && time.Since(u.attemptTime) >= interval
	isUrgent := tailBytes > 0 && s.getCheckpointRank(local.record).IsUrgent()
	return isUrgent || tailBytes >= s.checkpoints.tailShareBytes.Load() || (tailBytes > 0 || checkpoints.Latest.IsImporting) && isOld ||
		!local.member.IsBacked() && (u.hasExcessGarbage || checkpoints.NeedsRewrite)
}

func (u *uploader) isSweepDue(checkpoints diskrecord.Checkpoints) bool {
	age := time.Since(u.sweepTime)
	return checkpoints.Latest.Version > 0 && (age >= maxSweepInterval || age >= minSweepInterval && checkpoints.Revision != u.sweptRevision)
}

// isUploadDue reports whether maintainCheckpoints has work.
func (s *Store) isUploadDue(local localMember) bool {
	u, checkpoints := &local.worker.uploader, local.record.Checkpoints
	isFirst := s.orderUploaders(local.worker.disk, local.record)[0] == s.host
	if !local.status.Verified || local.record.Lost || !s.isCheckpointDue(local) {
		if u.dueTime = (time.Time{}); isFirst && local.status.Verified && u.isSweepDue(checkpoints) {
			return true
		}
		u.task.failure.Store(nil)
		return false
	}
	if u.dueTime.IsZero() || u.dueVersion != checkpoints.GetNextVersion() {
		u.dueTime, u.dueVersion = time.Now(), checkpoints.GetNextVersion()
	}
	return isFirst || time.Since(u.dueTime) >= substitutionDelay
}

// maintainCheckpoints uploads a checkpoint and sweeps the disk's objects, if those are due.
func (w *replicaWorker) maintainCheckpoints(ctx context.Context) error {
	s, u, record := w.store, &w.uploader, w.getRecord()
	hosts := s.orderUploaders(w.disk, record)
	preceding := hosts[:max(slices.Index(hosts, s.host), 0)]
	for _, status := range s.fetchStatuses(ctx, w.disk, preceding) {
		if !status.HasUploadFailed {
			u.dueTime = time.Now()
			return nil
		}
	}
	if !u.dueTime.IsZero() {
		_, hasExcessGarbage, err := w.uploadCheckpoint(ctx, false)
		if err != nil {
			return fmt.Errorf("upload a checkpoint of disk %s: %w", w.disk, err)
		}
		u.attemptTime, u.hasExcessGarbage = time.Now(), hasExcessGarbage
	}
	if record = w.getRecord(); len(preceding) == 0 && u.isSweepDue(record.Checkpoints) {
		if err := w.sweepObjects(ctx, record); err != nil {
			return fmt.Errorf("collect the objects of disk %s: %w", w.disk, err)
		}
		u.sweepTime, u.sweptRevision = time.Now(), record.Checkpoints.Revision
	}
	return nil
}

// sweepObjects deletes what failed uploads and removed pins have left, and notices missing objects.
func (w *replicaWorker) sweepObjects(ctx context.Context, record diskrecord.Record) error {
	u, latest := &w.uploader, record.Checkpoints.Latest
	if err := u.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.lock.Release(1)
	names, err := w.confirmHistory(ctx)
	if err != nil || record.Checkpoints.IsSuspended() {
		return err
	}
	if err := w.loadManifest(ctx, latest); err != nil {
		return err
	}
	isMissing := func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return !isListed
	}
	if isMissing(latest.Manifest) || isMissing(checkpoint.GetCopyName(latest.Manifest)) || slices.ContainsFunc(u.manifest.Objects, func(object checkpoint.Object) bool { return !object.IsInherited && isMissing(object.Name) }) {
		w.reportObjectFailure(ctx, latest.Version, objectstore.ErrNotFound)
	}
	return w.collectGarbage(ctx, record, names)
}

// collectGarbage requires the uploader's lock. It leaves a deleted disk to package backup, because its VM may retain objects.
func (w *replicaWorker) collectGarbage(ctx context.Context, record diskrecord.Record, candidates []string) error {
	if record.Deleted {
		return nil
	}
	record.Checkpoints.Pins = slices.Concat(record.Checkpoints.Pins, w.uploader.foreignPins)
	return w.uploader.collector.CollectGarbage(ctx, w.store.getObjectStore(), record, candidates)
}

// loadManifest requires the uploader's lock.
func (w *replicaWorker) loadManifest(ctx context.Context, latest diskrecord.Checkpoint) error {
	if u := &w.uploader; u.manifestName != latest.Manifest {
		manifest, err := checkpoint.LoadManifest(ctx, w.store.getObjectStore(), latest.Manifest, objectstore.FixedPriority(linksched.ClassUrgentRepair))
		if err != nil {
			w.reportObjectFailure(ctx, latest.Version, err)
			return err
		}
		u.manifest, u.manifestName = manifest, latest.Manifest
		u.collector.AddManifest(latest.Manifest, manifest)
	}
	return nil
}

// upload is one attempt to commit a checkpoint.
type upload struct {
	worker  *replicaWorker
	replica *replicastore.Replica
	member  diskrecord.Replica
	writer  *checkpoint.Writer
	// tailBytes is zero if a caller waits for the upload.
	tailBytes atomic.Int64
	// manifest grows with each pass. pin is that of the last one, from pinTime.
	manifest checkpoint.Manifest
	pin      *replicastore.Pin
	pinTime  time.Time
}

// uploadCheckpoint returns a committed checkpoint with every write that was acknowledged before the call.
// isAwaited omits the compaction, and continues on a leaving host.
func (w *replicaWorker) uploadCheckpoint(ctx context.Context, isAwaited bool) (_ diskrecord.Checkpoint, hasExcessGarbage bool, _ error) {
	s, u, store := w.store, &w.uploader, w.store.getObjectStore()
	if isAwaited {
		u.waiterCount.Add(1)
		defer u.waiterCount.Add(-1)
	}
	if err := u.lock.Acquire(ctx, 1); err != nil {
		return diskrecord.Checkpoint{}, false, err
	}
	defer u.lock.Release(1)
	if !u.isHistoryConfirmed || w.getRecord().Checkpoints.FirstVersion > 0 {
		if _, err := w.confirmHistory(ctx); err != nil {
			return diskrecord.Checkpoint{}, false, err
		}
	}
	record, err := s.readRecord(ctx, w.disk)
	replica, replicaErr := s.engine.GetReplica(w.disk)
	if err := cmp.Or(err, replicaErr); err != nil {
		return diskrecord.Checkpoint{}, false, err
	}
	w.adoptRecord(record)
	member, _ := record.GetReplica(s.host)
	checkpoints, latest := record.Checkpoints, record.Checkpoints.Latest
	if !member.Complete || record.Deleted || checkpoints.IsSuspended() && member.IsBacked() {
		return latest, false, fmt.Errorf("host %s has no replica from which a checkpoint can be made: %w", s.host, replicastore.ErrIncomplete)
	}
	a := &upload{worker: w, replica: replica, member: member}
	isRewritten := latest.Version == 0 || checkpoints.NeedsRewrite && !member.IsBacked()
	if !isRewritten {
		if err := w.loadManifest(ctx, latest); err != nil {
			return latest, false, err
		}
		a.manifest = u.manifest
	}
	parent := a.manifest
	imports, err := s.observeImports(ctx, w.disk, record, parent)
	if err != nil {
		return latest, false, err
	}
	compaction := checkpoint.Compaction{Backing: member.Backing}
	liveBytes, _ := replica.GetStoredBytes() // The pin returns the error.
	if tailBytes := replica.EstimateTailBytes(latest.Stamp); !isAwaited {
		a.tailBytes.Store(max(tailBytes, 1))
		compaction.BudgetBytes, compaction.LiveBytes = compactionFactor*s.checkpoints.tailShareBytes.Load(), liveBytes
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.writer = checkpoint.NewWriter(ctx, checkpoint.Destination{
		Store: store, Prefix: checkpoint.GetDiskPrefix(w.disk), Version: checkpoints.GetNextVersion(), Priority: a.getPriority,
		ObjectBytes: int(computeLinkBytes(s.getLinkRate(), objectLinkTime, checkpoint.MaxObjectBytes)),
	})
	replica.Grow(max(record.SizeBytes, a.manifest.SizeBytes))
	a.manifest.SizeBytes = replica.GetSizeBytes()
	if err = a.runPasses(ctx, compaction, latest.Stamp); err == nil {
		err = s.describeManifest(ctx, w.disk, imports, &a.manifest, a.pinTime)
	}
	if err == nil && !isRewritten && a.manifest.IsEquivalentTo(parent) {
		a.writer.Abort()
		return latest, false, nil
	}
	var name string
	if err == nil {
		err = a.waitUntilAcknowledged(ctx)
	}
	if err == nil {
		err = a.confirmMembership(ctx)
	}
	if err == nil {
		name, err = a.writer.PutManifest(a.manifest)
	}
	written := a.writer.Abort()
	if err != nil {
		_ = checkpoint.DeleteObjects(ctx, store, written) // No command names them. A sweep finds those that remain.
		return latest, false, err
	}
	uploaded := a.manifest.Describe(name)
	uploaded.Time = a.pinTime
	record, err = s.proposeCommand(ctx, w.disk, diskrecord.CommitCheckpoint(member, uploaded, isRewritten))
	if w.adoptRecord(record); err != nil && !multiraft.IsRejected(err) {
		return latest, false, err
	}
	if err == nil {
		s.checkpoints.committedCount.Add(1)
		u.manifest, u.manifestName = a.manifest, name
		u.collector.AddManifest(name, a.manifest)
	}
	if err := w.collectGarbage(ctx, record, slices.Concat(written, parent.ListObjectNames(), []string{latest.Manifest, checkpoint.GetCopyName(latest.Manifest)})); err != nil {
		s.config.Logger.Debug("objects are left to the next sweep", "disk", w.disk, "error", err)
	}
	return uploaded, !member.IsBacked() && a.manifest.HasExcessGarbage(liveBytes), err
}

// getPriority lets a tail that is over its budget, or a checkpoint that is an urgent copy, outrank other repair. It never delays guest
// memory, because no write depends on it.
func (a *upload) getPriority() (linksched.Class, int) {
	c := &a.worker.store.checkpoints
	if a.worker.store.config.Failpoints.IsArmed(failpoint.Seeding, "", "") {
		return linksched.ClassGuestIO, 0
	}
	order, isUrgent := uploadOrder, a.worker.uploader.waiterCount.Load() > 0 || a.tailBytes.Load() >= urgentTailFactor*c.tailShareBytes.Load()
	// It follows every first copy on a host, and a first checkpoint needs as long as a whole copy.
	if record := a.worker.getRecord(); record.Checkpoints.Latest.Version > 0 && a.worker.store.getCheckpointRank(record).IsUrgent() {
		order, isUrgent = copyrank.Second.GetOrder(), true
	}
	if isUrgent && !c.isMigrating.Load() {
		return linksched.ClassUrgentRepair, order
	}
	return linksched.ClassRepair, order
}

// runPasses extends a.manifest until it is exact. The replica must have reached minStamp.
func (a *upload) runPasses(ctx context.Context, compaction checkpoint.Compaction, minStamp diskrecord.Stamp) error {
	for range maxUploadPassCount {
		if err := a.runPass(ctx, a.manifest.PlanUpload(compaction), minStamp); err != nil || a.pin.IsExact() {
			return err
		}
		compaction.BudgetBytes = 0
	}
	return fmt.Errorf("the guest has outrun %d passes", maxUploadPassCount)
}

func (a *upload) runPass(ctx context.Context, plan checkpoint.Plan, minStamp diskrecord.Stamp) error {
	s, pinTime := a.worker.store, time.Now()
	pin, err := a.replica.PinChanges(plan.GetAfter)
	if err != nil {
		return err
	}
	defer pin.Release()
	status := pin.GetStatus()
	if !status.Verified || status.Progress.IsBefore(minStamp) || a.pin != nil && status.Generation != a.pin.GetStatus().Generation {
		return fmt.Errorf("the replica at %s may have been rolled back or rebuilt: %w", status.Progress, replicastore.ErrChanged)
	}
	if sizeBytes := a.replica.GetSizeBytes(); sizeBytes > a.manifest.SizeBytes {
		return fmt.Errorf("the disk has grown to %d bytes: %w", sizeBytes, replicastore.ErrChanged)
	}
	a.pin, a.pinTime = pin, pinTime
	for _, extent := range pin.ListExtents() {
		blocks, err := pin.ReadExtent(extent)
		if err == nil && a.tailBytes.Load() > 0 && !s.mayUseObjectStore(a.worker.getRecord()) {
			err = fmt.Errorf("host %s is leaving", s.host)
		}
		if err == nil {
			err = a.worker.validateLoss(ctx, a.replica, blocks)
		}
		if err == nil {
			err = a.writer.AddExtent(plan.GetAfter(extent), blocks)
		}
		if err != nil {
			return err
		}
	}
	pin.Release()
	objects, err := a.writer.Flush()
	a.manifest = a.manifest.Extend(plan, objects, replicastore.GetLaterStamp(pin.GetStamp(), replicastore.GetLaterStamp(a.manifest.Stamp, minStamp)))
	a.manifest.Lineage = status.Lineage
	return err
}

// waitUntilAcknowledged returns nil once no takeover can discard the pinned batch: its writer has announced it, or
// every recorded replica has it. Only the latter ever holds for the last batch of a device that is idle or gone.
func (a *upload) waitUntilAcknowledged(ctx context.Context) error {
	s, disk, pinned := a.worker.store, a.worker.disk, a.pin.GetStatus()
	ctx, cancel := context.WithTimeout(ctx, lossTimeout)
	defer cancel()
	for delay := minConfirmationDelay; ; delay = min(2*delay, checkpointPollInterval) {
		status, err := a.replica.GetStatus()
		if err := cmp.Or(err, status.ValidateGeneration(pinned.Generation)); err != nil || !status.Acknowledged.IsBefore(a.manifest.Stamp) {
			return err
		}
		surveyed := a.worker.getRecord()
		statuses := s.fetchStatuses(ctx, disk, surveyed.ListHosts())
		record, err := s.readRecord(ctx, disk)
		if a.worker.adoptRecord(record); err == nil && record.GetVersion() == surveyed.GetVersion() &&
			!slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool { return !statuses[host].HasAncestor(pinned.Progress) }) {
			return nil
		}
		if err := workqueue.Sleep(ctx, delay); err != nil {
			return fmt.Errorf("batch %s has not reached every replica: %w", pinned.Progress, err)
		}
	}
}

// confirmMembership proves that the replica had every acknowledged write at its pin. A restore uses a manifest
// whether or not its commit follows.
func (a *upload) confirmMembership(ctx context.Context) error {
	record, err := a.worker.store.readRecord(ctx, a.worker.disk)
	if member, _ := record.GetReplica(a.member.Host); err == nil && (!member.Complete || member.JoinVersion != a.member.JoinVersion) {
		err = fmt.Errorf("uploader %s has left the replica set: %w", a.member.Host, diskrecord.ErrStaleCheckpoint)
	}
	return err
}

func isObjectLost(err error) bool { return objectstore.IsObjectLost(err) }

// reportObjectFailure takes the error of a read of the checkpoint of the given version. It reports whether that
// checkpoint has been replaced, in which case the object may have been collected.
func (w *replicaWorker) reportObjectFailure(ctx context.Context, version uint64, err error) (isReplaced bool) {
	if !isObjectLost(err) {
		return false
	}
	wasKnown := w.getRecord().Checkpoints.NeedsRewrite
	if !wasKnown && len(w.getRecord().Replicas) == 1 && errors.Is(w.store.ValidateHistory(ctx, w.disk), ErrOutdatedRecord) {
		return false // A later history has collected the object.
	}
	record, proposalErr := w.store.proposeCommand(ctx, w.disk, diskrecord.RequestRewrite(version))
	if w.adoptRecord(record); proposalErr == nil && !wasKnown {
		w.store.config.Logger.Error("an object of a checkpoint is missing or damaged; the disk is uploaded again", "disk", w.disk, "error", err)
	}
	return errors.Is(proposalErr, diskrecord.ErrStaleCheckpoint)
}
