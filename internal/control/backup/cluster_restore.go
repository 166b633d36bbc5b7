package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
)

// RestoreImage copies an image of source, unless this cluster has one of its name. That one must have the same content.
func (s *Service) RestoreImage(ctx context.Context, source Source, id vmrecord.ImageID) (isRestored bool, err error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return false, err
	}
	images, err := loadImages(ctx, store)
	index := slices.IndexFunc(images, func(i image.Image) bool { return i.ID == id })
	if index < 0 {
		return false, cmp.Or(err, fmt.Errorf("image %016x: %w", uint64(id), ErrNotFound))
	}
	reader, err := checkpoint.Open(ctx, store, images[index].Manifest, copyPriority)
	if err == nil {
		_, err = s.CopyToImage(ctx, images[index].Name, reader)
	}
	if errors.Is(err, image.ErrExists) {
		return false, s.requireEqualImage(ctx, images[index].Name, reader)
	}
	return err == nil, err
}

// requireEqualImage returns vmrecord.ErrConflict unless this cluster's image with name has the content of expected.
func (s *Service) requireEqualImage(ctx context.Context, name string, expected *checkpoint.Reader) error {
	existing, err := s.Provisioner.Images.FindImage(ctx, name)
	if err != nil {
		return err
	}
	actual, err := s.openCheckpoint(ctx, Source{}, existing.Manifest)
	if err != nil {
		return err
	}
	isEqual, err := hasEqualContent(ctx, actual, expected)
	if err == nil && !isEqual {
		err = fmt.Errorf("another image has the name %s; see evac image list: %w", name, vmrecord.ErrConflict)
	}
	return err
}

func hasEqualContent(ctx context.Context, first, second *checkpoint.Reader) (bool, error) {
	firstRanges, firstErr := ListDataRanges(ctx, first)
	secondRanges, secondErr := ListDataRanges(ctx, second)
	if err := cmp.Or(firstErr, secondErr); err != nil || first.Manifest.SizeBytes != second.Manifest.SizeBytes {
		return false, err
	}
	ranges := slices.Concat(firstRanges, secondRanges)
	slices.SortFunc(ranges, func(a, b diskclient.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, selected := range slices.Compact(ranges) {
		firstData, secondData := make([]byte, selected.Length), make([]byte, selected.Length)
		err := cmp.Or(first.ReadAt(ctx, firstData, selected.Offset), second.ReadAt(ctx, secondData, selected.Offset))
		if err != nil || !bytes.Equal(firstData, secondData) {
			return false, err
		}
	}
	return true, nil
}

// RestoredVM is the result of RestoreVM.
type RestoredVM struct {
	Entry catalog.Entry
	// IsRestored is false if the VM's disk was not written, because an earlier call or import has done that.
	IsRestored     bool
	CheckpointTime ContentTime
}

// restoration is one call of RestoreVM. Entry has the committed record.
type restoration struct {
	RestoredVM
	service *Service
	source  Source
	stored  *storedVM
	// copiedName is the storedDisk.name of the latest import into the VM, or empty if that had another source.
	copiedName string
}

// RestoreVM creates a VM of source with its latest whole checkpoint, and starts it if it was running and no later
// checkpoint has existed. Otherwise it returns ErrOutdated, also when it is repeated, until the operator starts the VM.
// It overwrites no disk and no spec, except those of its own earlier copy on which the VM was never started, and no update by the operator.
// While the cluster of source runs, the VM stays stopped too, with ErrSourceRunning unless staysStopped.
// With a newName, the VM also requests no address.
func (s *Service) RestoreVM(ctx context.Context, source Source, vm ids.VMID, newName string, staysStopped bool) (RestoredVM, error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return RestoredVM{}, err
	}
	stored, err := loadStoredVM(ctx, store, vm)
	if err == nil && newName != "" && newName != stored.document.Spec.Name {
		stored.document.Spec.Name, stored.document.Spec.Address = newName, ""
		err = stored.document.Spec.Validate()
	}
	if err != nil {
		return RestoredVM{}, err
	}
	readCtx, cancel := context.WithTimeout(ctx, provision.CreateTimeout)
	defer cancel()
	if entry, err := s.Provisioner.Catalog.GetEntry(readCtx, stored.document.Spec.Name); err == nil && entry.Record.ID == vm {
		return s.restoreOwnVM(ctx, source, stored.store, entry.Record, staysStopped)
	} else if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return RestoredVM{}, err
	}
	r := &restoration{service: s, source: source, stored: stored}
	disk, err := stored.findNextDisk(ctx)
	if err == nil && disk.name == "" && errors.Is(stored.defect, errImportUnfinished) {
		err = fmt.Errorf("VM %s is skipped: %w: %w", stored.document.Spec.Name, stored.defect, vmrecord.ErrConflict)
	}
	if err == nil {
		err = r.createVM(ctx, disk.sizeBytes)
	}
	if err == nil {
		err = r.copyLatestDisk(ctx, disk)
	}
	if err == nil {
		err = r.finishRestore(ctx, staysStopped)
	}
	if err == nil {
		err = r.markSourceAsCopied(ctx)
	}
	return r.RestoredVM, err
}

// restoreOwnVM takes a VM whose own objects source has. Its document hides that of an earlier VM from which it was
// restored, so that restore is repeated if there is one.
func (s *Service) restoreOwnVM(ctx context.Context, source Source, store *objectstore.Store, record vmrecord.Record, staysStopped bool) (RestoredVM, error) {
	if sourceVM := vmrecord.ParseSourceVM(record.ID, record.ImportSource); sourceVM != 0 && !slices.Contains(record.Predecessors, sourceVM) {
		if _, err := loadRestorableHead(ctx, store, sourceVM); err == nil {
			return s.RestoreVM(ctx, source, sourceVM, record.Spec.Name, staysStopped)
		} else if !errors.Is(err, ErrNotFound) {
			return RestoredVM{}, err
		}
	}
	if record.ImportState == vmrecord.ImportAwaited {
		return RestoredVM{}, fmt.Errorf("VM %s of this cluster awaits its first import, and hides any earlier VM of that name in the bucket: %w", record.Spec.Name, vmrecord.ErrConflict)
	}
	return RestoredVM{}, fmt.Errorf("VM %s of this cluster is itself the VM of the backup; do not delete it, because that deletes the backup too; "+
		"restore it into another cluster: %w", record.Spec.Name, vmrecord.ErrConflict)
}

// createVM drops a requested address that this cluster cannot grant.
func (r *restoration) createVM(ctx context.Context, sizeBytes int64) (err error) {
	p, spec := r.service.Provisioner, r.stored.document.Spec
	spec.DiskBytes = max(spec.DiskBytes, sizeBytes) // The document can be older than the disk's growth.
	if _, err := p.Catalog.ParseRequestedAddress(spec.Address); err != nil {
		spec.Address = ""
	}
	if r.Entry, _, err = p.CreateVM(ctx, provision.Request{Spec: spec, AwaitsImport: true}); errors.Is(err, catalog.ErrAddressTaken) {
		spec.Address = ""
		r.Entry, _, err = p.CreateVM(ctx, provision.Request{Spec: spec, AwaitsImport: true})
	}
	if errors.Is(err, provision.ErrExists) {
		r.Entry, err = p.Catalog.GetEntry(ctx, spec.Name)
	}
	if err != nil {
		return err
	}
	record, err := vmrecord.Type.Read(ctx, p.Groups, r.Entry.Record.ID)
	if r.Entry.Record = record; err != nil {
		return err
	} else if strings.HasPrefix(record.ImportSource, checkpoint.GetDiskPrefix(r.stored.document.ID)) {
		r.copiedName = record.ImportSource
		return r.refreshSpec(ctx, spec)
	}
	// An earlier call may have found a checkpoint of another size.
	if spec.DiskBytes = 0; !record.GetDesiredSpec().Equal(adaptSpec(spec, record)) {
		return fmt.Errorf("VM %s: %w", spec.Name, provision.ErrExists)
	}
	if !isRestoreTarget(record, r.stored.document.ID) {
		return fmt.Errorf("another VM has the name %s, and nothing shows that its disk is from VM %v of the bucket; "+
			"delete it if its disk and snapshots are not needed: %w", spec.Name, r.stored.document.ID, vmrecord.ErrConflict)
	}
	return r.recordRestoredSpec(ctx, spec)
}

// isRestoreTarget takes a VM whose ImportSource is no checkpoint of source. It reports whether that VM has no disk yet, or
// its record proves that a restore of source has written its disk.
func isRestoreTarget(record vmrecord.Record, source ids.VMID) bool {
	switch {
	case record.ImportState == vmrecord.ImportNone, record.ImportState == vmrecord.ImportIncomplete, vmrecord.ParseSourceVM(record.ID, record.ImportSource) != 0:
		return false
	case record.ImportID.IsCopy():
		return record.ImportID.IsCopyOf(source)
	}
	return record.ImportState == vmrecord.ImportAwaited
}

func wasNeverStarted(record vmrecord.Record) bool {
	return record.BootID == 0 && record.Intent == vmrecord.IntentStopped
}

// needsDisk reports whether disk is better than what the VM has, and may replace it.
func (r *restoration) needsDisk(disk storedDisk) bool {
	record := r.Entry.Record
	return disk.name != "" && (record.HasUnfinishedImport() ||
		r.copiedName != "" && wasNeverStarted(record) && !disk.isLastResort && r.stored.isEarlier(r.copiedName, disk.name))
}

// copyLatestDisk tries disk and then earlier ones, until the VM has the latest that can be read.
func (r *restoration) copyLatestDisk(ctx context.Context, disk storedDisk) (err error) {
	for err == nil && r.needsDisk(disk) {
		if err = r.copyDisk(ctx, disk); r.stored.recordDefect(err) {
			disk, err = r.stored.findNextDisk(ctx)
		}
	}
	if err == nil && disk.name == r.copiedName {
		r.CheckpointTime = disk.time
	}
	return err
}

func (r *restoration) copyDisk(ctx context.Context, disk storedDisk) (err error) {
	record := r.Entry.Record
	if disk.sizeBytes > record.Spec.DiskBytes {
		return fmt.Errorf("VM %s has a disk of %d bytes, and its checkpoint has %d; grow or delete the VM: %w", record.Spec.Name, record.Spec.DiskBytes, disk.sizeBytes, vmrecord.ErrConflict)
	} else if !record.HasUnfinishedImport() {
		if err := verifyCheckpoint(ctx, disk.reader); err != nil {
			return err
		}
	}
	importID := vmrecord.NewCopyImportID(r.stored.document.ID, r.stored.isOutdated(disk.name))
	r.Entry.Record, err = r.service.importCheckpoint(ctx, r.Entry, importID, r.source, disk.name, func(current vmrecord.Record) error {
		if current.ImportState != record.ImportState || current.ImportState != vmrecord.ImportAwaited && current.ImportID != record.ImportID || current.BootID != 0 {
			return fmt.Errorf("VM %s has meanwhile been started or got another import: %w", record.Spec.Name, vmrecord.ErrConflict)
		}
		return nil
	})
	r.IsRestored, r.copiedName = err == nil, disk.name
	return err
}

// mayHaveOutdatedCopy is for a VM whose record names no checkpoint of the stored VM.
func (r *restoration) mayHaveOutdatedCopy() bool {
	importID := r.Entry.Record.ImportID
	lacksLatest := r.stored.defect != nil || r.stored.isOutdated(r.stored.latestName)
	return importID.IsOutdatedCopy() || lacksLatest && importID.IsCopy()
}

// isOvertaken reports whether the VM has a checkpoint that was the latest at its copy, and no longer is.
func (r *restoration) isOvertaken() bool {
	return r.copiedName != "" && !r.Entry.Record.ImportID.IsOutdatedCopy() && r.stored.isEarlier(r.copiedName, r.stored.latestName)
}

// confirmSourceEnded returns ErrSourceRunning unless the source has ended, and has done so before the VM was selected.
func (r *restoration) confirmSourceEnded(ctx context.Context) error {
	if err := r.service.requireSilentSource(ctx, r.source, r.stored.store); err != nil {
		return err
	}
	final, err := loadStoredVM(ctx, r.stored.store, r.stored.document.ID)
	if err == nil && (final.latestName != r.stored.latestName || final.document.ChangeCount != r.stored.document.ChangeCount) {
		return fmt.Errorf("%w, or has changed the VM during its restore", ErrSourceRunning)
	}
	return err
}

func (r *restoration) finishRestore(ctx context.Context, staysStopped bool) error {
	record, name, mustRun := r.Entry.Record, r.Entry.Record.Spec.Name, r.stored.document.ShouldRun() && !staysStopped
	defect := "it is not in the bucket"
	if r.stored.defect != nil {
		defect = r.stored.defect.Error()
	} else if r.stored.hasDiverged {
		defect = "the disk has two histories since a recovery, and its last checkpoint may not be from the one that has prevailed"
	}
	switch {
	case record.HasUnfinishedImport():
		return fmt.Errorf("%w: %s; VM %s has no disk, and cannot start until an import", ErrOutdated, defect, name)
	case !wasNeverStarted(record) && r.isOvertaken():
		return fmt.Errorf("%w: VM %s has been started, and the bucket has since received a later checkpoint; its cluster may still run", ErrOutdated, name)
	case !wasNeverStarted(record):
	case r.copiedName == "" && (mustRun || r.mayHaveOutdatedCopy()):
		return fmt.Errorf("VM %s stays stopped, because the source of its disk is unknown; evac vm start %[1]s accepts that: %w", name, vmrecord.ErrConflict)
	case r.copiedName != "" && r.stored.isOutdated(r.copiedName):
		description := "an earlier disk"
		if text := r.CheckpointTime.UTC().Format(time.RFC3339); r.CheckpointTime.IsUploadTime {
			description = "its disk from before " + text
		} else if !r.CheckpointTime.IsZero() {
			description = "its disk as of " + text
		}
		if r.stored.unprovenNames[r.copiedName] {
			description += ", which a bucket of version 2 cannot prove to be without a part of an import"
		}
		return fmt.Errorf("%w: %s; the VM is stopped and has %s; evac vm start %s accepts that", ErrOutdated, defect, description, name)
	case mustRun && r.stored.document.MayMixRolloutVersions():
		return fmt.Errorf("VM %s stays stopped, because a rollout was replacing its disk, which may not belong to its spec; evac vm start %[1]s accepts that: %w", name, vmrecord.ErrConflict)
	case !staysStopped: // A stopped VM's last writes can reach the bucket a minute after its stop.
		return r.confirmAndStart(ctx, mustRun)
	}
	return nil
}

// confirmAndStart fails while the source runs. One that cannot be observed only keeps the VM from being started.
func (r *restoration) confirmAndStart(ctx context.Context, mustRun bool) error {
	record, err := r.Entry.Record, r.confirmSourceEnded(ctx)
	switch {
	case errors.Is(err, ErrNoHeartbeat) && mustRun:
		return fmt.Errorf("VM %s stays stopped, so that it does not run twice: %w; once that cluster is off, run evac vm start %[1]s", record.Spec.Name, err)
	case err != nil && !errors.Is(err, ErrNoHeartbeat):
		return fmt.Errorf("VM %s stays stopped, and may lack its latest checkpoint: %w; turn that cluster off and repeat the command", record.Spec.Name, err)
	case !mustRun:
		return nil
	}
	r.Entry.Record, err = r.service.Provisioner.SetIntentIf(ctx, record, vmrecord.IntentRunning, 0, requireImport(record))
	return err
}
