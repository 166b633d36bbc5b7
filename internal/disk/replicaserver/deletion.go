package replicaserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// Every deletion of a replica's files goes through this file, and passes its evidence to Config.Removals.

// orphanInterval is the period at which files that no manifest names look for evidence.
const orphanInterval = 10 * time.Second

// errRetained reports that an unlisted copy waits for the full strength of its disk, or for the deadline of its host.
var errRetained = errors.New("the unlisted copy is retained")

func newDeletion(disk ids.VMID) removal.Deletion {
	return removal.Deletion{Group: disk.GetGroup(ids.KindDisk)}
}

// describeContent returns evidence that is valid only for a copy without entries.
func describeContent(local *replicastore.Copy) (removal.NeverWritten, error) {
	status, err := local.GetStatus()
	hasEntries := diskrecord.OriginStamp.IsBefore(status.Coverage.Applied) || len(status.Pending) > 0
	return removal.NeverWritten{Disk: local.GetDisk(), HasProgress: hasEntries}, err
}

// deleteCopy deletes local if evidence permits that, and if validateLocked, which runs under stateMu, returns nil. No request
// is answered between that check and the deletion.
func (t *tracker) deleteCopy(ctx context.Context, local *replicastore.Copy, evidence removal.Evidence, validateLocked func() error) error {
	if err := t.beginDeletion(validateLocked); err != nil {
		return err
	}
	// The gate's observer takes each permit for a deletion, so nothing may refuse that afterwards.
	permit, err := t.config.Removals.Authorize(removal.NewDiskSubject(t.disk, t.host), evidence)
	return t.finishDeletion(ctx, local, permit, err)
}

// beginDeletion makes the copy reject all requests until finishDeletion, if validateLocked returns nil.
func (t *tracker) beginDeletion(validateLocked func() error) error {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	err := validateLocked()
	if err == nil && t.isDeleting {
		err = fmt.Errorf("disk %s: %w", t.disk, errDeleting)
	}
	t.isDeleting = t.isDeleting || err == nil
	return err
}

// finishDeletion deletes local unless err, the failure to obtain permit, is set. After a timeout the copy rejects requests until the
// outcome is known, because its answer could justify the deletion of the other copies.
func (t *tracker) finishDeletion(ctx context.Context, local *replicastore.Copy, permit removal.Permit, err error) error {
	hasStorageFailed := false
	if err == nil {
		err = local.Delete(context.WithoutCancel(ctx), permit)
		hasStorageFailed = errors.Is(err, replicastore.ErrStorageFailed)
		t.isUndeletable.Store(hasStorageFailed)
	}
	// After any other error, a submitted deletion is that of an earlier call, and the tracker may have a new copy.
	waitForDeletion := local.GetPendingDeletion()
	if !hasStorageFailed || waitForDeletion == nil {
		t.endDeletion(err == nil)
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(func() {
			if err := waitForDeletion(t.ctx); t.ctx.Err() == nil {
				t.endDeletion(err == nil)
			}
		})
	}
	return err
}

// endDeletion makes the tracker answer requests again.
func (t *tracker) endDeletion(isDeleted bool) {
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	if t.isDeleting = false; isDeleted {
		t.namedVersion, t.prepareTime = diskrecord.Version{}, time.Time{}
		t.isQuarantined.Store(false)
		t.isUndeletable.Store(false)
		t.announcements.RemoveDisk(t.disk)
		t.marks.resetMark(t.disk)
		t.recordWake.Notify()
	}
}

func (t *tracker) deleteCopyOfDeletedDisk(ctx context.Context, local *replicastore.Copy) error {
	return t.deleteCopy(ctx, local, newDeletion(t.disk), func() error { return nil })
}

// validateUnused returns diskprotocol.ErrDiskExists if a writer has used local.
func (t *tracker) validateUnused(local *replicastore.Copy) (removal.NeverWritten, error) {
	content, err := describeContent(local)
	t.stateMu.Lock()
	defer t.stateMu.Unlock()
	return content, errors.Join(err, t.validateUnusedLocked(content))
}

func (t *tracker) validateUnusedLocked(content removal.NeverWritten) error {
	if writer := t.namedVersion.GetWriter(); content.HasProgress || writer != (diskrecord.Writer{}) {
		return fmt.Errorf("replica of disk %s has entries or has seen writer %s: %w", t.disk, writer, diskprotocol.ErrDiskExists)
	}
	return nil
}

func (r *replicaSet) handleDelete(ctx context.Context, _ ids.HostID, request diskprotocol.DeleteRequest) (struct{}, error) {
	t, local, err := r.findCopy(request.Disk, diskrecord.Version{})
	switch {
	case err != nil:
	case request.OnlyIfUnused:
		err = t.deleteUnusedCopy(ctx, local)
	default:
		err = t.deleteCopyOfDeletedDisk(ctx, local)
	}
	if errors.Is(err, replicastore.ErrNotFound) {
		err = nil
	}
	return struct{}{}, err
}

func (t *tracker) deleteUnusedCopy(ctx context.Context, local *replicastore.Copy) error {
	content, err := t.validateUnused(local)
	if err != nil {
		return err
	}
	return t.deleteCopy(ctx, local, content, func() error { return t.validateUnusedLocked(content) })
}

// collectWithoutRecord handles the failure of a read of the record, and returns nil if it has deleted the copy.
func (t *tracker) collectWithoutRecord(ctx context.Context, local *replicastore.Copy, readErr error) error {
	if errors.Is(readErr, diskprotocol.ErrDiskLost) {
		return t.deleteCopyOfDeletedDisk(ctx, local)
	}
	t.stateMu.Lock()
	namedVersion, wasListed, age := t.namedVersion, t.record.HasReplica(t.host), min(time.Since(t.prepareTime), time.Since(t.namedTime))
	t.stateMu.Unlock()
	content, err := describeContent(local)
	switch isUnknown := errors.Is(readErr, multiraft.ErrGroupUnknown); {
	case err != nil, !isUnknown:
	case content.HasProgress:
		t.quarantineCopy()
	case !wasListed && age >= creationTimeout:
		return t.deleteCopy(ctx, local, content, func() error { return t.validateUnneededLocked(namedVersion) })
	}
	return readErr
}

// collectUnlistedCopy takes the result of a linearizable read.
func (t *tracker) collectUnlistedCopy(ctx context.Context, local *replicastore.Copy, record diskrecord.Record) error {
	validateLocked := func() error { return t.validateUnneededLocked(record.GetVersion()) }
	t.stateMu.Lock()
	isUnneeded := validateLocked() == nil
	t.stateMu.Unlock()
	content, err := describeContent(local)
	if err != nil || !isUnneeded {
		return err
	}
	if !content.HasProgress {
		return t.deleteCopy(ctx, local, content, validateLocked)
	}
	if t.mayReturn(record) {
		t.offerQuarantinedCopy(ctx, local, record) // The leader readmits neither a cordoned host nor a partial copy.
		return nil
	}
	requiredCount := t.countRequiredCopies(local)
	evidence := t.collectEvidence(ctx, local, record, requiredCount)
	if count := len(evidence.VerifiedHosts); count >= removal.MinRemainingCopyCount && count < requiredCount {
		t.isQuarantined.Store(false)
		return errRetained
	}
	if err = t.deleteCopy(ctx, local, evidence, validateLocked); err != nil && !t.isUndeletable.Load() {
		t.quarantineCopy()
		t.offerQuarantinedCopy(ctx, local, record)
	}
	return err
}

// countRequiredCopies applies copyrank.Removal to an unlisted copy. One on failed storage cannot be listed again.
func (t *tracker) countRequiredCopies(local *replicastore.Copy) int {
	status, err := local.GetStatus()
	unlisted := copyrank.DescribeRemoval(t.config.Node.Hosts, t.config.Node.Hosts.GetState(t.host))
	unlisted.IsPartial = err != nil || status.IsReadOnly || lacksEarliestWrites(status)
	return unlisted.CountRequiredCopies()
}

// isFailedCopyUnneeded reports whether a copy that cannot even be read would be deleted whatever it has.
func (t *tracker) isFailedCopyUnneeded(ctx context.Context) bool {
	record, err := t.config.Node.ReadRecord(ctx, t.disk)
	if err != nil || record.HasReplica(t.host) || slices.Contains(record.ForkedHosts, t.host) {
		return errors.Is(err, diskprotocol.ErrDiskLost)
	}
	evidence, _ := t.confirmRedundancy(ctx, t.disk, record, coverage.MaxStamp, removal.MinRemainingCopyCount)
	return len(evidence.VerifiedHosts) >= removal.MinRemainingCopyCount
}

// mayReturn reports whether the leader may list the copy again, which then needs only the writes that it has missed.
func (t *tracker) mayReturn(record diskrecord.Record) bool {
	isStaying := !t.config.Node.Hosts.GetState(t.host).IsLeaving() || t.isReturning.Load()
	return isStaying && slices.Contains(record.FormerHosts, t.host) && t.engine.GetWriteError() == nil
}

// validateUnneededLocked returns nil unless a request may rely on a later record than that of version, which does not list the copy.
func (t *tracker) validateUnneededLocked(version diskrecord.Version) error {
	// An addition is a compare-and-swap, so any later version ends the wait for it.
	awaitsAddition := time.Since(t.prepareTime) < additionTimeout && version.Compare(t.prepareVersion) <= 0
	if awaitsAddition || version.Compare(t.namedVersion) < 0 {
		return fmt.Errorf("disk %s: a request has named version %s, and the deletion relies on %s: %w", t.disk, t.namedVersion, version, diskrecord.ErrVersionMismatch)
	}
	return nil
}

func (t *tracker) quarantineCopy() {
	if !t.isQuarantined.Swap(true) {
		t.config.Node.Logger.Info("no record names a disk replica; it is quarantined until other replicas confirm its data or its disk is gone", "disk", t.disk)
	}
}

// confirmRedundancy takes the result of a linearizable read, and waits for requiredCount replicas that have every
// committed write up to last. That is the latest stamp of the copy to be deleted, or coverage.MaxStamp if it is unknown.
func (r *replicaSet) confirmRedundancy(ctx context.Context, disk ids.VMID, record diskrecord.Record, last diskrecord.Stamp, requiredCount int,
) (removal.Redundancy, diskpeers.Statuses) {
	listComplete := func(statuses diskpeers.Statuses) (hosts []ids.HostID) {
		for host, status := range statuses {
			if status.CanReplaceCopy() && status.HasFullHistory(record) && status.HasLaterWrites(record, host, last) {
				hosts = append(hosts, host)
			}
		}
		return hosts
	}
	statuses, _ := r.config.Node.PollReplicas(ctx, record, diskprotocol.StatusRequest{Disk: disk}, func(statuses diskpeers.Statuses) bool {
		return len(listComplete(statuses)) >= requiredCount
	})
	maps.DeleteFunc(statuses, func(_ ids.HostID, status diskprotocol.Status) bool { return !status.CanReplaceCopy() })
	return removal.Redundancy{Disk: disk, SetVersion: record.SetVersion, RecordedHosts: record.ListHosts(), VerifiedHosts: listComplete(statuses)}, statuses
}

// collectEvidence also counts the backed replicas, and those that lack some writes, but none that local has.
func (t *tracker) collectEvidence(ctx context.Context, local *replicastore.Copy, record diskrecord.Record, requiredCount int) removal.Redundancy {
	last := findLastStamp(local, record)
	evidence, statuses := t.confirmRedundancy(ctx, t.disk, record, last, requiredCount)
	if len(evidence.VerifiedHosts) >= requiredCount {
		return evidence
	}
	if !diskprotocol.MustAwaitFullCopy(record, t.getLifetime(t.host), slices.Collect(maps.Values(statuses))) {
		for host, status := range statuses {
			if status.HasBackedHistory(record) && status.HasLaterWrites(record, host, last) {
				evidence.VerifiedHosts = append(evidence.VerifiedHosts, host)
			}
		}
	}
	deleted, err := t.buildInventory(local)
	for host, inventory := range t.config.Node.PollInventories(ctx, t.disk, record, statuses) {
		if err == nil && inventory.Includes(deleted, record) {
			evidence.VerifiedHosts = append(evidence.VerifiedHosts, host)
		}
	}
	evidence.VerifiedHosts = slices.Compact(slices.Sorted(slices.Values(evidence.VerifiedHosts)))
	return evidence
}

// findLastStamp returns the latest stamp of which local may have a write that record does not discard.
func findLastStamp(local *replicastore.Copy, record diskrecord.Record) diskrecord.Stamp {
	status, err := local.GetStatus()
	if err != nil {
		return coverage.MaxStamp
	}
	return replicastore.GetLaterStamp(status.LastValue, describeCopy(status, false, false).GetLastStamp(record))
}

// runOrphanCollection removes the files that no manifest names once their disk is deleted or at full strength.
func (r *replicaSet) runOrphanCollection() {
	for workqueue.SleepWhileActive(r.ctx, workqueue.AlignDelay(orphanInterval)) {
		for _, orphan := range r.engine.ListOrphans() {
			if err := r.removeOrphan(r.ctx, orphan); err != nil {
				r.config.Node.Logger.Debug("keeping replica files that the manifest does not name", "files", orphan.Names, "error", err)
			}
		}
	}
}

func (r *replicaSet) removeOrphan(ctx context.Context, orphan replicastore.Orphan) error {
	if orphan.Disk == 0 {
		return errors.New("the index file that names the disk is missing")
	}
	var evidence removal.Evidence = newDeletion(orphan.Disk)
	if record, err := r.config.Node.ReadRecord(ctx, orphan.Disk); err == nil {
		r.engine.SetOrphanDiskSize(orphan.Disk, record.SizeBytes)
		evidence, _ = r.confirmRedundancy(ctx, orphan.Disk, record, coverage.MaxStamp, removal.FullStrengthCopyCount)
	} else if !errors.Is(err, diskprotocol.ErrDiskLost) {
		return err
	}
	permit, err := r.config.Removals.Authorize(removal.NewQuarantinedSubject(orphan.Disk, r.host), evidence)
	if err != nil {
		return err
	}
	return r.engine.RemoveOrphan(orphan, permit)
}
