package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
	"evac/internal/format/wire"
)

// This file keeps the head of each VM equal to its records. The leader of the VM's group writes a changed document at
// once, and the latest checkpoint with each read-back.

// divergenceTimeout is how long the other history of a disk must be silent before its report is removed from the head.
const divergenceTimeout = 3 * checkpointer.DivergenceReportInterval

// errNothingToPublish ends an update of a head without a put.
var errNothingToPublish = errors.New("the head stays as it is")

// buildDocument takes isImporting also for a finished import that no checkpoint is known to have.
func (s *Service) buildDocument(ctx context.Context, record vmrecord.Record, isImporting bool) vmhead.Document {
	disk, _, hasDisk := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	document := vmhead.NewDocument(record)
	document.IsImporting, document.MinVersion = isImporting, computeMinVersion(record, isImporting, disk.Checkpoints)
	if disk.Checkpoints.Latest.Version == 0 && record.ImageID == 0 && record.ImportState == vmrecord.ImportNone {
		document.IsEmpty = record.BootID == 0 || hasDisk && s.Provisioner.Disks.IsBlank(ctx, record.ID, disk)
	}
	return document
}

// computeMinVersion changes with the pins, and not with every checkpoint.
func computeMinVersion(record vmrecord.Record, isImporting bool, checkpoints diskrecord.Checkpoints) uint64 {
	if latest := checkpoints.Latest; isImporting && !latest.IsImporting && latest.Stamp.Epoch < record.Epoch {
		return latest.Version + 1
	}
	minVersion := max(checkpoints.FirstVersion, 1)
	for _, pin := range checkpoints.Pins {
		minVersion = max(minVersion, pin.Checkpoint.Version+1)
	}
	return min(minVersion, checkpoints.Latest.Version)
}

// describesLiveVM reports whether head needs no change for a VM that exists and has the expected document.
func describesLiveVM(head vmhead.Head, expected vmhead.Document) bool {
	expected.ImportTime = head.Document.ImportTime
	return !head.IsDeleted() && !head.IsCopied && bytes.Equal(wire.Encode(head.Document), wire.Encode(expected))
}

// isImportEndUnpublished reports whether record has finished an import that stored does not report as finished.
func isImportEndUnpublished(record vmrecord.Record, stored vmhead.Document) bool {
	return record.ImportID != 0 && !record.HasUnfinishedImport() && (stored.IsImporting || stored.ImportID != record.ImportID)
}

// replaceDocument makes head that of a VM which exists, also if a recovery has lost its deletion.
func replaceDocument(head *vmhead.Head, document vmhead.Document) {
	if document.IsImporting && document.ImportID == head.Document.ImportID {
		document.ImportTime = head.Document.ImportTime
	}
	head.Document, head.Checkpoint = document, diskrecord.Checkpoint{}
	head.DeletionTime, head.IsVMDeleted, head.IsCopied, head.CopiedVersion = time.Time{}, false, false, 0
}

func (s *Service) publishChangedHead(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	expected := s.buildDocument(ctx, record, record.HasUnfinishedImport())
	disk, _, _ := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	pins := provision.SelectSnapshotPins(disk.Checkpoints.Pins)
	return state.head.publishIfDue(wire.Encode(vmhead.Head{Document: expected, SnapshotPins: pins}), func() error {
		head, err := s.publishHead(ctx, expected)
		if err == nil && !hasEqualPins(head.SnapshotPins, pins) {
			err = s.publishSnapshots(ctx, record.ID)
		}
		if err == nil && state.divergence.observeSilence(head.Divergence, time.Now()) >= divergenceTimeout {
			err = s.endDivergence(ctx, record.ID, head.Divergence)
		}
		if err != nil {
			return fmt.Errorf("store the spec of VM %s: %w", record.Spec.Name, err)
		}
		return nil
	})
}

// publishHead stores the document of the committed record unless the head has expected, and the latest checkpoint.
// The end of an import is published once that checkpoint has all of it.
func (s *Service) publishHead(ctx context.Context, expected vmhead.Document) (vmhead.Head, error) {
	for uploadedImport := vmrecord.ImportID(0); ; {
		var pendingImport vmrecord.ImportID
		head, err := vmhead.Update(ctx, s.Objects.GetStore(), expected.ID, func(head *vmhead.Head) (err error) {
			if pendingImport = 0; !describesLiveVM(*head, expected) {
				pendingImport, err = s.refreshDocument(ctx, expected.ID, head, uploadedImport)
			}
			if disk, _, _ := diskrecord.Type.GetLocal(s.Provisioner.Groups, expected.ID); disk.Checkpoints.Latest.Version > head.Checkpoint.Version {
				head.Checkpoint = disk.Checkpoints.Latest
			}
			return err
		})
		if errors.Is(err, errNothingToPublish) {
			err = nil
		}
		if err != nil || pendingImport == 0 {
			return head, err
		} else if _, err := s.Provisioner.Disks.UploadCheckpoint(ctx, expected.ID); err != nil {
			return head, err
		}
		uploadedImport = pendingImport
	}
}

// refreshDocument reads the record of vm after head was read, so the record has every change that head has from the same
// history. pendingImport is a finished import, other than uploadedImport, that head reports as unfinished for now.
func (s *Service) refreshDocument(ctx context.Context, vm ids.VMID, head *vmhead.Head, uploadedImport vmrecord.ImportID) (pendingImport vmrecord.ImportID, _ error) {
	record, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	if err != nil {
		return 0, err
	} else if record.Intent == vmrecord.IntentDeleted || record.RecoveryBlock != nil {
		return 0, errNothingToPublish
	} else if err := s.validateReplacement(ctx, vm, *head); err != nil {
		return 0, err
	}
	if isImportEndUnpublished(record, head.Document) && record.ImportID != uploadedImport {
		if pendingImport = record.ImportID; errors.Is(head.Damage, objectstore.ErrInterrupted) {
			return pendingImport, errNothingToPublish // The head may be intact, and report that end already.
		}
	}
	replaceDocument(head, s.buildDocument(ctx, record, record.HasUnfinishedImport() || pendingImport != 0))
	return pendingImport, nil
}

// validateReplacement returns an error if the record of vm may be older than stored.
func (s *Service) validateReplacement(ctx context.Context, vm ids.VMID, stored vmhead.Head) error {
	// A recovery may continue from an outdated record. Unless it also yields a disk, only a restore brings the VM back.
	if _, info, _ := vmrecord.Type.GetLocal(s.Provisioner.Groups, vm); info.Generation > 0 && (stored.HasDocument() || stored.IsDeleted()) {
		if err := s.Provisioner.Disks.ValidateRecoveryFinished(ctx, vm); err != nil {
			return fmt.Errorf("the stored one is kept for evac cluster restore: %w", err)
		}
	}
	// Otherwise a disk whose group does not answer is no reason to hold back the spec.
	if err := s.Provisioner.Disks.ValidateHistory(ctx, vm); errors.Is(err, checkpointer.ErrOutdatedRecord) {
		return err
	}
	return nil
}

func hasEqualPins(first, second []diskrecord.Pin) bool {
	return slices.EqualFunc(first, second, func(a, b diskrecord.Pin) bool { return bytes.Equal(wire.Encode(a), wire.Encode(b)) })
}

// publishSnapshots gives the head of vm the snapshots of its disk's committed record, which it reads after that head.
// It leaves the head as it is while that may have snapshots which a recovery has yet to restore.
func (s *Service) publishSnapshots(ctx context.Context, vm ids.VMID) error {
	_, err := vmhead.Update(ctx, s.Objects.GetStore(), vm, func(head *vmhead.Head) error {
		readCtx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
		defer cancel()
		disk, err := diskrecord.Type.Read(readCtx, s.Provisioner.Groups, vm)
		if err != nil {
			return err
		}
		pins := provision.SelectSnapshotPins(disk.Checkpoints.Pins)
		awaitsRecovery := disk.Log.History.IsUndecided || disk.AreCheckpointsBlocked()
		if awaitsRecovery || disk.Deleted || head.IsDeleted() || hasEqualPins(head.SnapshotPins, pins) {
			return errNothingToPublish
		} else if err := s.Provisioner.Disks.ValidateHistory(ctx, vm); errors.Is(err, checkpointer.ErrOutdatedRecord) {
			return err
		}
		head.SnapshotPins = pins
		return nil
	})
	if errors.Is(err, errNothingToPublish) {
		return nil
	}
	return err
}

// divergenceObservation is the report of another history that a leader has read last, and the time of its first read.
type divergenceObservation struct {
	divergence vmhead.Divergence
	readTime   time.Time
}

// observeSilence returns for how long the head has had the report divergence, or zero if it has none.
func (o *divergenceObservation) observeSilence(divergence vmhead.Divergence, now time.Time) time.Duration {
	if divergence.Version == 0 || !divergence.Equal(o.divergence) {
		*o = divergenceObservation{divergence, now}
	}
	return now.Sub(o.readTime)
}

// endDivergence removes the report silent from the head, if a restore would take the history of the committed record.
func (s *Service) endDivergence(ctx context.Context, vm ids.VMID, silent vmhead.Divergence) error {
	ctx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
	defer cancel()
	store := s.Objects.GetStore()
	disk, err := diskrecord.Type.Read(ctx, s.Provisioner.Groups, vm)
	if err != nil {
		return err
	}
	names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(vm))
	if manifestNames := checkpoint.ListManifests(names); err != nil || len(manifestNames) == 0 || manifestNames[0] != disk.Checkpoints.Latest.Manifest {
		return err
	}
	_, err = vmhead.Update(ctx, store, vm, func(head *vmhead.Head) error {
		if head.Divergence.Equal(silent) {
			head.Divergence = vmhead.Divergence{}
		}
		return nil
	})
	return err
}
