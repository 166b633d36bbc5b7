package blockstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

const (
	// attachRetryInterval is the delay before a step of an attachment is repeated.
	attachRetryInterval = 100 * time.Millisecond
	// maxHeadRejectionCount bounds the surveys that are repeated only to keep a second copy.
	maxHeadRejectionCount = 3
)

var errHeadRejected = errors.New("too few replicas accept the head that the attachment chose")

func (d *Device) attachDisk(batches *pipeline) error {
	for {
		if err := d.attemptAttachment(batches); !errors.Is(err, errHeadRejected) {
			return err
		}
		// Nothing has been served. Some replicas may have the stamp of this attempt, so the next needs its own.
		batches.removeRound(batches.rounds[0])
	}
}

func (d *Device) attemptAttachment(batches *pipeline) error {
	if err := d.commitAttachment(); err != nil {
		return err
	}
	head, err := d.reconcileReplicas(batches)
	if err != nil {
		return err
	}
	// The empty batch makes the choice of head final: a replica that is ahead of it rejects it.
	record, _ := d.getState()
	stamp := diskrecord.Stamp{Epoch: d.epoch, Sequence: record.AttachCount << replicastore.WriterShift}
	batches.acknowledged = head
	isImporting, err := d.computeImportFlag(batches.lineage.IsImporting)
	if err != nil {
		return err
	}
	batches.lineage = batches.lineage.ContinueChain(head, record)
	batches.lineage.IsImporting = isImporting
	if err := batches.replicateBatch(replicastore.Batch{Stamp: stamp, Previous: head}); err != nil {
		return err
	}
	batches.surveyTickCounts = nil
	return nil
}

func (d *Device) commitAttachment() error {
	attachID, attachCount := ids.New[uint64](), uint64(0)
	// The final stamp of a lost disk lets a single holder return, so only an attachment that finds a replica clears it.
	for keepsFinalStamp := true; ; {
		command := diskrecord.Attach(d.store.host, d.epoch, attachID, attachCount)
		if keepsFinalStamp {
			command = command.KeepFinalStamp()
		}
		record, err := d.store.proposeCommand(d.ctx, d.disk, command)
		switch {
		case err == nil && record.SizeBytes < d.sizeBytes: // A forced recovery has lost a growth.
			if err = replicastore.ValidateSize(d.sizeBytes); err != nil {
				return err
			}
			if _, err = d.store.proposeCommand(d.ctx, d.disk, diskrecord.Grow(record.GetVersion(), d.sizeBytes)); err == nil {
				continue
			}
		case err == nil:
			d.mu.Lock()
			d.record = record
			d.mu.Unlock()
			return nil
		case errors.Is(err, ErrStaleEpoch):
			return fmt.Errorf("attach disk %s: %w", d.disk, err)
		case errors.Is(err, diskrecord.ErrDeleted), errors.Is(err, multiraft.ErrGroupNotFound):
			return fmt.Errorf("attach disk %s: %w: %w", d.disk, ErrDiskLost, err)
		case errors.Is(err, diskrecord.ErrVersionMismatch):
			if keepsFinalStamp && record.Lost && record.IsAcknowledgedFinal() {
				if _, hasSource := d.store.surveyReplicas(d.ctx, d.disk, record, diskrecord.Version{}).findHeadSource(); !hasSource {
					return d.describeLoss(record)
				}
				keepsFinalStamp = false
			}
			if attachCount = 0; record.Epoch == d.epoch {
				attachCount = record.AttachCount
			}
			continue
		}
		d.store.config.Logger.Debug("disk group is unavailable", "disk", d.disk, "error", err)
		if workqueue.Sleep(d.ctx, attachRetryInterval) != nil {
			return d.Err()
		}
	}
}

func (d *Device) describeLoss(record diskrecord.Record) error {
	return fmt.Errorf("disk %s has no current replica on hosts %v: %w", d.disk, record.ListCompleteHosts(), ErrDiskLost)
}

// reconcileReplicas fences the replicas and brings all to the most advanced trusted progress.
func (d *Device) reconcileReplicas(batches *pipeline) (head diskrecord.Stamp, err error) {
	for {
		record, start := d.watchReplicas(), time.Now()
		result := d.store.surveyReplicas(d.ctx, d.disk, record, record.GetVersion())
		batches.surveyTickCounts = make(map[ids.HostID]int)
		for _, host := range subtractHosts(record.ListHosts(), slices.Collect(maps.Keys(result.statuses))...) {
			batches.surveyTickCounts[host] = int(min(time.Since(start), callTimeout) / roundTickInterval)
		}
		if batch, ok := d.selectHead(record, result); ok {
			batches.lineage = batch.Lineage
			if err := d.validateHead(record, batch.Stamp); err != nil || isEveryReplicaAt(record, result, batch.Stamp) {
				return batch.Stamp, err
			}
			batches.surveyedVersion = record.SetVersion
			if err := batches.replicateBatch(batch); !errors.Is(err, errHeadRejected) {
				return batch.Stamp, err
			}
			batches.removeRound(batches.rounds[0])
			batches.headRejectionCount++
		}
		if _, hasSource := result.findHeadSource(); record.Lost && (!hasSource || d.store.hasOnlyCorruptHeads(d.ctx, d.disk, record, result)) {
			return head, d.describeLoss(record)
		}
		d.changed.Wait(d.ctx, attachRetryInterval)
		if _, err := d.refreshRecord(); err != nil {
			return head, err
		}
	}
}

// selectHead returns the merged batches that were in flight, up to the head that the attachment keeps.
// It passes over a replica that cannot supply them intact, if the others have every acknowledged write.
func (d *Device) selectHead(record diskrecord.Record, surveyed survey) (selected replicastore.Batch, ok bool) {
	if d.mustAwaitFullReplica(record, surveyed) {
		return selected, false
	}
	for result := surveyed; ; {
		source, hasSource := result.findHeadSource()
		if !hasSource {
			// Its corrupt blocks may have been acknowledged, so older values must not be read.
			return selected, ok && !surveyed.corruptsLaggingReplica(selected) && !d.expectsIntactHead(record, surveyed, selected)
		}
		head := result.statuses[source].Progress
		if isEveryReplicaAt(record, surveyed, head) {
			return replicastore.Batch{Stamp: head, Lineage: result.statuses[source].Lineage}, true
		}
		batch, _, err := d.store.fetchChanges(d.ctx, source, changesRequest{Disk: d.disk})
		switch {
		case errors.Is(err, replicastore.ErrStorageFailed):
		case err != nil || batch.Stamp != head:
			return batch, false
		case !slices.ContainsFunc(record.ListHosts(), func(host ids.HostID) bool { return batch.SpreadsCorruption(surveyed.statuses[host].Progress) }):
			return batch, true
		case !ok:
			selected, ok = batch, true
		}
		result = result.excludeDamagedHosts(record, source)
	}
}

// mustAwaitFullReplica reports whether the checkpoint has lost an object and no full replica is current, while one may
// still answer. A head that discards its unacknowledged batches needs the previous values of their blocks, which no host may have.
func (d *Device) mustAwaitFullReplica(record diskrecord.Record, surveyed survey) bool {
	return record.Checkpoints.NeedsRewrite && time.Since(d.attachTime) < lossTimeout &&
		!slices.ContainsFunc(surveyed.current, func(host ids.HostID) bool { return surveyed.statuses[host].AbsentExtentCount == 0 }) &&
		slices.ContainsFunc(record.ListFullHosts(), func(host ids.HostID) bool {
			_, hasAnswered := surveyed.statuses[host]
			return !hasAnswered && !slices.Contains(surveyed.missing, host) && !d.store.isGone(host)
		})
}

// expectsIntactHead reports whether the corrupt blocks of batch would replace values that may soon be trusted:
// those of a silent replica, or of a tail holder that can still be merged.
func (d *Device) expectsIntactHead(record diskrecord.Record, surveyed survey, batch replicastore.Batch) bool {
	return time.Since(d.attachTime) < lossTimeout && slices.ContainsFunc(record.Replicas, func(replica diskrecord.Replica) bool {
		status, hasAnswered := surveyed.statuses[replica.Host]
		return (replica.HoldsTail || replica.Complete && !hasAnswered) && batch.SpreadsCorruption(status.Progress) &&
			!slices.Contains(surveyed.missing, replica.Host) && !d.store.isGone(replica.Host)
	})
}

// hasLaterHead reports whether a replica that missed the survey of the pending merged batch has later batches. Keeping
// them keeps that replica a copy.
func (r *round) hasLaterHead(record diskrecord.Record) bool {
	if !r.request.Batch.IsMerged || !slices.ContainsFunc(record.Replicas, func(replica diskrecord.Replica) bool {
		return replica.JoinVersion > r.surveyedVersion || errors.Is(r.getDelivery(replica).err, replicastore.ErrDiverged)
	}) {
		return false
	}
	d := r.device
	r.surveyedVersion = record.SetVersion
	batch, ok := d.selectHead(record, d.store.surveyReplicas(r.ctx, d.disk, record, record.GetVersion()))
	return ok && r.request.Batch.Stamp.IsBefore(batch.Stamp)
}

// isHeadRejected reports whether an attachment must choose its head again. A replica that missed the
// survey and is ahead rejects the merged batch, although it is intact.
func (r *round) isHeadRejected(record diskrecord.Record) bool {
	batch := r.request.Batch
	isFirstBatch := !batch.IsMerged && !batch.IsProbe() && !replicastore.IsSameWriter(batch.Previous, batch.Stamp)
	if !batch.IsMerged && !isFirstBatch || !slices.ContainsFunc(record.Replicas, func(replica diskrecord.Replica) bool {
		return replica.Complete && errors.Is(r.getDelivery(replica).err, replicastore.ErrDiverged)
	}) {
		return false
	}
	// Rebuilds from such a replica can replace all that answer before the empty batch arrives.
	if isFirstBatch {
		return !slices.ContainsFunc(record.Replicas, func(replica diskrecord.Replica) bool {
			return replica.Complete && r.getDelivery(replica).err == nil && !r.device.store.isSuspect(replica.Host)
		})
	}
	remainingCount := len(subtractHosts(record.ListCompleteHosts(), r.listFailedHosts(record)...))
	return remainingCount == 0 || remainingCount < diskrecord.MinCopyCount && r.headRejectionCount < maxHeadRejectionCount
}

// getWriterVersion returns the version, without a set version, of the device that issued stamp.
func getWriterVersion(stamp diskrecord.Stamp) diskrecord.Version {
	return diskrecord.Version{Epoch: stamp.Epoch, AttachCount: stamp.Sequence >> replicastore.WriterShift}
}

// validateHead detects that a later device has already written.
func (d *Device) validateHead(record diskrecord.Record, head diskrecord.Stamp) error {
	if getWriterVersion(head).CompareWriter(record.GetVersion()) >= 0 {
		return fmt.Errorf("disk %s: replicas are at %s, device has version %s: %w", d.disk, head, record.GetVersion(), ErrStaleEpoch)
	}
	return nil
}

func isEveryReplicaAt(record diskrecord.Record, result survey, head diskrecord.Stamp) bool {
	for _, replica := range record.Replicas {
		if result.statuses[replica.Host].Progress != head {
			return false
		}
	}
	return true
}

// watchReplicas returns the record, whose hosts it watches from then on.
func (d *Device) watchReplicas() diskrecord.Record {
	record, _ := d.getState()
	if record.GetVersion() != d.watchedVersion {
		d.watchedVersion = record.GetVersion()
		d.watches.setHosts(d.store.config.Liveness, record.ListHosts())
	}
	return record
}

// refreshRecord reads the record. isCurrent is false if the group did not answer, and err is not
// nil only if the device must stop.
func (d *Device) refreshRecord() (isCurrent bool, err error) {
	known, _ := d.getState()
	record, err := d.store.readRecord(d.ctx, d.disk)
	switch {
	case errors.Is(err, multiraft.ErrGroupNotFound), err == nil && record.Deleted:
		return false, fmt.Errorf("disk %s has been deleted: %w", d.disk, ErrDiskLost)
	case err != nil:
		return false, d.Err()
	case record.GetVersion().CompareWriter(known.GetVersion()) > 0:
		return false, fmt.Errorf("disk %s: record has version %s, device has %s: %w",
			d.disk, record.GetVersion(), known.GetVersion(), ErrStaleEpoch)
	}
	d.adoptRecord(record)
	return true, nil
}
