package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
)

// This file reads the bucket of another cluster. Nothing is ever written there.

const maxConcurrentLoads = 64

// Listing is the content of a Source.
type Listing struct {
	// Documents has the latest of several VMs with one name, and EarlierDocuments the others. CopiedDocuments has
	// those that the cluster had restored itself.
	Documents, EarlierDocuments, CopiedDocuments []Document
	// DocumentErrors has the VMs whose documents cannot be read. Documents has only their IDs.
	DocumentErrors map[ids.VMID]error
	Images         []image.Image
	// ImagesError is set if the list of images cannot be read.
	ImagesError error
}

// ListBackups returns the VMs and the images of source. An object that cannot be read costs only what it describes.
func (s *Service) ListBackups(ctx context.Context, source Source) (Listing, error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return Listing{}, err
	}
	documents, err := listDocuments(ctx, store, documentPrefix)
	if err == nil {
		documents, err = addLostDocuments(ctx, store, documents)
	}
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{DocumentErrors: map[ids.VMID]error{}}
	if listing.Images, listing.ImagesError = loadImages(ctx, store); len(documents)+len(listing.Images) == 0 {
		if _, err = store.GetOwner(ctx); errors.Is(err, objectstore.ErrNotFound) {
			return listing, fmt.Errorf("the objects of this data key at %s: %w; the URL must have the cluster's prefix", source.URL, ErrNotFound)
		} else if err != nil {
			return listing, err
		}
	}
	deletions, err := checkpoint.ListMarkers(ctx, store, checkpoint.DeletionPrefix)
	if err != nil {
		return listing, err
	}
	documents = slices.DeleteFunc(documents, func(document Document) bool { return deletions[document.ID].Name != "" })
	errs := make([]error, len(documents))
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for index, listed := range documents {
		loads.Go(func() error {
			var loaded Document
			if loaded, errs[index] = loadObject[Document](ctx, store, listed.getName()); errs[index] == nil {
				documents[index] = loaded
			}
			return ctx.Err()
		})
	}
	if err := loads.Wait(); err != nil {
		return listing, err
	}
	for index, err := range errs {
		if err != nil {
			listing.DocumentErrors[documents[index].ID] = err
		}
	}
	slices.SortFunc(documents, func(a, b Document) int {
		return cmp.Or(cmp.Compare(a.Spec.Name, b.Spec.Name), b.CreateTime.Compare(a.CreateTime))
	})
	copyMarkers, err := checkpoint.ListMarkers(ctx, store, copiedPrefix)
	if err != nil {
		return listing, err
	}
	documents = s.dropUnusableCopies(ctx, source, documents, copyMarkers)
	isCopied, err := findCopiedVMs(ctx, store, documents, copyMarkers)
	for _, document := range documents {
		if isCopied[document.ID] {
			listing.CopiedDocuments = append(listing.CopiedDocuments, document)
		} else if count := len(listing.Documents); count > 0 && document.Spec.Name != "" && listing.Documents[count-1].Spec.Name == document.Spec.Name {
			listing.EarlierDocuments = append(listing.EarlierDocuments, document)
		} else {
			listing.Documents = append(listing.Documents, document)
		}
	}
	return listing, err
}

// latestVMSet has the IDs of Listing.Documents as of listTime.
type latestVMSet struct {
	isLatest map[ids.VMID]bool
	listTime time.Time
}

// isLatestOfItsName reports whether Listing.Documents has vm. The calls for the VMs of one source share a listing.
func (s *Service) isLatestOfItsName(ctx context.Context, source Source, vm ids.VMID) (bool, error) {
	if cached := s.latestVMs.Load(); cached != nil && cached.isLatest[vm] && time.Since(cached.listTime) < readBackInterval {
		return true, nil
	}
	listing, err := s.ListBackups(ctx, source)
	if err != nil {
		return false, err
	}
	isLatest := map[ids.VMID]bool{}
	for _, document := range listing.Documents {
		isLatest[document.ID] = true
	}
	s.latestVMs.Store(&latestVMSet{isLatest, time.Now()})
	return isLatest[vm], nil
}

// addLostDocuments adds to documents one for each other disk that has a checkpoint. Loading it reports the loss.
func addLostDocuments(ctx context.Context, store *objectstore.Store, documents []Document) ([]Document, error) {
	hasDocument := map[ids.VMID]bool{}
	for _, document := range documents {
		hasDocument[document.ID] = true
	}
	disks, err := checkpoint.ListDisks(ctx, store)
	if err != nil {
		return nil, err
	}
	for _, disk := range slices.DeleteFunc(disks, func(disk ids.VMID) bool { return hasDocument[disk] }) {
		names, err := checkpoint.ListNames(ctx, store, checkpoint.GetDiskPrefix(disk))
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(names, checkpoint.IsManifestName) && slices.ContainsFunc(names, impliesOwnData) {
			documents = append(documents, Document{ID: disk})
		}
	}
	return documents, nil
}

// impliesOwnData is false for the first manifest of a clone, which only refers to its image. A failed creation can leave one.
func impliesOwnData(name string) bool {
	return !checkpoint.IsManifestName(name) || checkpoint.GetVersion(name) > 1
}

// loadImages accepts a missing index only if no image has objects.
func loadImages(ctx context.Context, store *objectstore.Store) ([]image.Image, error) {
	index, err := loadObject[imageIndex](ctx, store, imageIndexName)
	if errors.Is(err, objectstore.ErrNotFound) {
		if names, listErr := checkpoint.ListNames(ctx, store, image.Prefix); len(names) == 0 {
			return nil, listErr
		}
	}
	return index.Images, err
}

var errImportUnfinished = errors.New("an import was unfinished, so the latest checkpoint is no whole disk")

// storedVM is what a Source has of one VM.
type storedVM struct {
	store    *objectstore.Store
	document Document
	// objects has those of the disk. manifestNames has the checkpoints that findNextDisk has yet to try, latest first.
	objects       []objectstore.ObjectInfo
	manifestNames []string
	// latestVersion is that of the last checkpoint that is known to have existed, and latestName the last one in the store.
	latestVersion uint64
	latestName    string
	// stamps orders the manifests that share a version, of which at most one was committed.
	stamps map[string]diskrecord.Stamp
	// documentTime is when the store received document.
	documentTime time.Time
	// unprovenNames has the checkpoints of cluster version 2 that findNextDisk has accepted beside an unfinished import,
	// and lastResort the one of them that it returns after all others.
	unprovenNames map[string]bool
	lastResort    storedDisk
	// isBlank reports that findNextDisk has yet to return a disk that never had data.
	isBlank bool
	// hasDiverged reports that the disk has last run on a history that lacks latestName.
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

func (s *Service) loadStoredVM(ctx context.Context, source Source, vm ids.VMID) (*storedVM, error) {
	store, err := s.Objects.OpenStore(source.URL, source.Secrets)
	if err != nil {
		return nil, err
	}
	listed, err := listDocuments(ctx, store, getDocumentPrefix(vm))
	if len(listed) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("VM %v: %w", vm, ErrNotFound))
	}
	v := &storedVM{store: store, documentTime: listed[0].modifiedTime, unprovenNames: map[string]bool{}}
	if v.document, err = loadObject[Document](ctx, store, listed[0].getName()); err != nil {
		return nil, err
	}
	minVersion, err := loadObject[uint64](ctx, store, getMinVersionName(vm))
	if err != nil && !objectstore.IsObjectLost(err) {
		if minVersion = math.MaxUint64; !v.recordDefect(err) {
			return nil, err
		}
	}
	if v.objects, err = store.List(ctx, checkpoint.GetDiskPrefix(vm)); err != nil {
		return nil, err
	}
	// A marker precedes the removal of objects, so it is listed after them.
	if deletions, err := checkpoint.ListMarkers(ctx, store, checkpoint.GetDeletionName(vm)); err != nil || len(deletions) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("VM %s was deleted: %w", v.document.Spec.Name, ErrNotFound))
	}
	v.manifestNames, v.latestVersion = checkpoint.ListManifests(checkpoint.SelectNames(v.objects)), max(v.document.MinVersion, minVersion)
	v.isBlank = v.document.IsEmpty && len(v.objects) == 0
	if err := v.sortManifests(ctx); err != nil {
		return nil, err
	} else if len(v.manifestNames) > 0 {
		v.latestName = v.manifestNames[0]
		v.latestVersion = max(v.latestVersion, checkpoint.GetVersion(v.latestName))
	}
	divergedVersion, err := checkpoint.LoadDivergedVersion(ctx, store, vm)
	if err != nil {
		return nil, err
	}
	v.hasDiverged = v.latestName != "" && checkpoint.GetVersion(v.latestName) <= divergedVersion
	// An upload begins only after the commit of the preceding version, except the first after a forced recovery.
	var previousVersion uint64
	for _, name := range checkpoint.SelectNames(v.objects) {
		version := checkpoint.GetVersion(name)
		if version > previousVersion && !checkpoint.FollowsRecovery(version, previousVersion) {
			v.latestVersion = max(v.latestVersion, version-1)
		}
		previousVersion = version
	}
	if v.document.IsImporting && (v.latestName == "" || checkpoint.GetVersion(v.latestName) < v.latestVersion) {
		v.defect = errImportUnfinished
	}
	return v, nil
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
	switch {
	case reader.Manifest.IsImporting, isUnproven && v.getUploadTime(reader).After(v.documentTime):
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
	return objectstore.IsObjectLost(err) || objectstore.MayObjectBeLost(err)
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
