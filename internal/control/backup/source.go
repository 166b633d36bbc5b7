package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/vmhead"
)

// This file selects the checkpoint from which one VM of a Source is restored. Nothing is written there.

var errImportUnfinished = errors.New("an import was unfinished, so the latest checkpoint is no whole disk")

// storedVM is what a Source has of one VM.
type storedVM struct {
	store    *objectstore.Store
	document vmhead.Document
	// objects has those of the disk. manifestNames has the checkpoints that findNextDisk has yet to try, latest first.
	objects       []objectstore.ObjectInfo
	manifestNames []string
	// latestVersion is that of the last checkpoint that is known to have existed, and latestName the last one in the store.
	latestVersion uint64
	latestName    string
	// stamps orders the manifests that share a version, of which at most one was committed.
	stamps map[string]diskrecord.Stamp
	// unprovenNames has the checkpoints of cluster version 2 that findNextDisk has accepted beside an unfinished import,
	// and lastResort the one of them that it returns after all others.
	unprovenNames map[string]bool
	lastResort    storedDisk
	// isBlank reports that findNextDisk has yet to return a disk that never had data.
	isBlank bool
	// hasDiverged reports that the disk has another history, which lacks latestName and may have prevailed.
	hasDiverged bool
	// defect is the first reason to pass over a checkpoint.
	defect error
}

// ContentTime precedes every write that a checkpoint lacks, unless IsUploadTime.
type ContentTime struct {
	time.Time
	// IsUploadTime reports a checkpoint that has no time. Time is then that at which the store received its first object.
	IsUploadTime bool
}

// storedDisk is a whole disk of a storedVM. The zero value is none.
type storedDisk struct {
	// name is that of the manifest, or the disk's prefix if it is blank.
	name      string
	reader    *checkpoint.Reader
	sizeBytes int64
	time      ContentTime
	// isLastResort reports that nothing suggests a snapshot, so that the disk must not replace another.
	isLastResort bool
}

func loadStoredVM(ctx context.Context, store *objectstore.Store, vm ids.VMID) (*storedVM, error) {
	// The listing is then at least as recent as the checkpoint that the head names.
	head, err := loadRestorableHead(ctx, store, vm)
	if err != nil {
		return nil, err
	}
	v := &storedVM{store: store, document: head.Document, unprovenNames: map[string]bool{}}
	if v.objects, err = store.List(ctx, checkpoint.GetDiskPrefix(vm)); err != nil {
		return nil, err
	}
	// A deletion precedes the removal of objects, so it is read again after them.
	if _, err := loadRestorableHead(ctx, store, vm); err != nil {
		return nil, err
	}
	names := checkpoint.SelectNames(v.objects)
	v.manifestNames, v.latestVersion, v.isBlank = checkpoint.ListManifests(names), computeLatestVersion(head, names), v.document.IsEmpty && len(v.objects) == 0
	if err := v.sortManifests(ctx); err != nil {
		return nil, err
	} else if len(v.manifestNames) > 0 {
		v.latestName = v.manifestNames[0]
		v.hasDiverged = head.Divergence.CoversVersion(checkpoint.GetVersion(v.latestName))
	}
	if v.document.IsImporting && (v.latestName == "" || checkpoint.GetVersion(v.latestName) < v.latestVersion) {
		v.defect = errImportUnfinished
	}
	return v, nil
}

func loadRestorableHead(ctx context.Context, store *objectstore.Store, vm ids.VMID) (vmhead.Head, error) {
	head, err := vmhead.Load(ctx, store, vm)
	switch err = cmp.Or(err, head.Damage); {
	case err != nil || isRestorable(head):
		return head, err
	case head.IsDeleted():
		return head, fmt.Errorf("VM %v was deleted: %w", vm, ErrNotFound)
	}
	return head, fmt.Errorf("VM %v: %w", vm, ErrNotFound)
}

// computeLatestVersion returns that of the last checkpoint that is known to have existed. names has the objects of the
// disk in ascending order.
func computeLatestVersion(head vmhead.Head, names []string) uint64 {
	latestVersion, previousVersion := max(head.Document.MinVersion, head.Checkpoint.Version, head.StoredVersion), uint64(0)
	for _, pin := range head.SnapshotPins {
		latestVersion = max(latestVersion, pin.Checkpoint.Version)
	}
	for _, name := range names {
		version := checkpoint.GetVersion(name)
		if checkpoint.IsManifestName(name) {
			latestVersion = max(latestVersion, version)
		} else if version > previousVersion && !checkpoint.FollowsRecovery(version, previousVersion) {
			// An upload begins only after the commit of the preceding version, except the first after a forced recovery.
			latestVersion = max(latestVersion, version-1)
		}
		previousVersion = version
	}
	return latestVersion
}

// sortManifests takes an unreadable manifest for the latest of its version.
func (v *storedVM) sortManifests(ctx context.Context) error {
	manifestCounts := map[uint64]int{}
	for _, name := range v.manifestNames {
		manifestCounts[checkpoint.GetVersion(name)]++
	}
	v.stamps = map[string]diskrecord.Stamp{}
	for _, name := range v.manifestNames {
		if manifestCounts[checkpoint.GetVersion(name)] == 1 {
			continue
		}
		manifest, err := checkpoint.LoadManifest(ctx, v.store, name, copyPriority)
		if isUnreadable(err) {
			manifest.Stamp.Epoch = math.MaxUint64
		} else if err != nil {
			return err
		}
		v.stamps[name] = manifest.Stamp
	}
	sort.SliceStable(v.manifestNames, func(a, b int) bool { return v.isEarlier(v.manifestNames[b], v.manifestNames[a]) })
	return nil
}

// isEarlier takes two values of storedDisk.name.
func (v *storedVM) isEarlier(name, otherName string) bool {
	version, otherVersion := checkpoint.GetVersion(name), checkpoint.GetVersion(otherName)
	return version < otherVersion || version == otherVersion && v.stamps[name].IsBefore(v.stamps[otherName])
}

// isOutdated reports whether a later checkpoint than the given storedDisk.name has existed, or may have.
func (v *storedVM) isOutdated(name string) bool {
	return checkpoint.GetVersion(name) < v.latestVersion || v.isEarlier(name, v.latestName) || v.unprovenNames[name] || v.hasDiverged
}

// findNextDisk returns the latest whole disk that it has not returned before. It does not find damaged blocks.
func (v *storedVM) findNextDisk(ctx context.Context) (storedDisk, error) {
	if v.isBlank {
		v.isBlank = false
		return storedDisk{name: checkpoint.GetDiskPrefix(v.document.ID), time: ContentTime{Time: v.document.CreateTime}}, nil
	}
	for len(v.manifestNames) > 0 {
		name := v.manifestNames[0]
		v.manifestNames = v.manifestNames[1:]
		reader, err := checkpoint.Open(ctx, v.store, name, copyPriority)
		if err == nil {
			err = v.validateCheckpoint(ctx, reader)
		}
		if v.recordDefect(err) {
			continue
		} else if err != nil {
			return storedDisk{}, err
		}
		disk := storedDisk{name: name, reader: reader, sizeBytes: reader.Manifest.SizeBytes, time: v.getContentTime(reader)}
		// Only a pin, or a failed deletion, keeps a checkpoint beside a later one.
		if disk.isLastResort = v.unprovenNames[name] && checkpoint.GetVersion(name) == checkpoint.GetVersion(v.latestName); !disk.isLastResort {
			return disk, nil
		} else if v.lastResort.name == "" {
			v.lastResort = disk
		}
	}
	disk := v.lastResort
	v.lastResort = storedDisk{}
	return disk, nil
}

func (v *storedVM) validateCheckpoint(ctx context.Context, reader *checkpoint.Reader) error {
	// Nothing in a bucket of version 2 says which checkpoints precede an import. Those after its document do not.
	isUnproven := !reader.Manifest.IsSelfDescribing() && v.document.IsImporting
	followsImport := !v.document.ImportTime.IsZero() && v.getUploadTime(reader).After(v.document.ImportTime)
	switch {
	case reader.Manifest.IsImporting, isUnproven && followsImport:
		return errImportUnfinished
	case isUnproven:
		v.unprovenNames[reader.Name], v.defect = true, cmp.Or(v.defect, errImportUnfinished)
	}
	if reader.Manifest.HasCorruptBlocks() {
		return diskrecord.ErrCorruptCheckpoint
	}
	return reader.Verify(ctx)
}

// isUnreadable reports whether err justifies an earlier checkpoint. An object that may only be unavailable does so,
// because a repetition can replace that checkpoint.
func isUnreadable(err error) bool {
	return objectstore.MayObjectBeLost(err)
}

// recordDefect reports whether err is a property of a checkpoint. An outage is no reason to go back to an older state.
func (v *storedVM) recordDefect(err error) bool {
	isDefect := isUnreadable(err) || errors.Is(err, diskrecord.ErrCorruptCheckpoint) || errors.Is(err, errImportUnfinished)
	if isDefect && v.defect == nil {
		v.defect = err
	}
	return isDefect
}

func (v *storedVM) getContentTime(reader *checkpoint.Reader) ContentTime {
	if reader.Manifest.IsSelfDescribing() {
		return ContentTime{Time: reader.Manifest.Time}
	} else if contentTime, hasTime := checkpoint.ParseContentTime(reader.Name); hasTime {
		return ContentTime{Time: contentTime}
	}
	return ContentTime{Time: v.getUploadTime(reader), IsUploadTime: true}
}

// getUploadTime returns when the store received the first object of the checkpoint's version.
func (v *storedVM) getUploadTime(reader *checkpoint.Reader) (uploadTime time.Time) {
	for _, object := range v.objects {
		if checkpoint.GetVersion(object.Name) == checkpoint.GetVersion(reader.Name) && (uploadTime.IsZero() || object.ModifiedTime.Before(uploadTime)) {
			uploadTime = object.ModifiedTime
		}
	}
	return uploadTime
}
