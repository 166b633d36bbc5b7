package checkpoint

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// SnapshotPinPrefix and the name of a snapshot form the ID of its pin.
const SnapshotPinPrefix = "snapshot/"

// Collector deletes the objects of one disk that its record has dropped. One goroutine uses it.
type Collector struct {
	Disk ids.VMID
	// listedNames caches the objects of the manifests that the last collection kept.
	listedNames map[string][]string
}

// AddManifest spares the next collection the request for a manifest.
func (c *Collector) AddManifest(name string, manifest Manifest) {
	if c.listedNames == nil {
		c.listedNames = map[string][]string{}
	}
	c.listedNames[name] = manifest.ListObjectNames()
}

// CollectGarbage deletes the result of SelectGarbage.
func (c *Collector) CollectGarbage(ctx context.Context, store *objectstore.Store, record diskrecord.Record, candidates []string) error {
	garbage, err := c.SelectGarbage(ctx, store, record, candidates)
	if err != nil {
		return err
	}
	return DeleteObjects(ctx, store, garbage)
}

// SelectGarbage returns those of candidates that record, which must be committed, proves to be unneeded for
// good. It fails unless it can read every manifest that may list a candidate.
func (c *Collector) SelectGarbage(ctx context.Context, store *objectstore.Store, record diskrecord.Record, candidates []string) ([]string, error) {
	checkpoints := record.Checkpoints
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
		version, isValid := parseVersion(name)
		mayBeCommitted := version > checkpoints.Latest.Version && !record.Deleted
		return !isValid || !strings.HasPrefix(name, GetDiskPrefix(c.Disk)) || mayBeCommitted || version < checkpoints.FirstVersion
	})
	kept := checkpoints.Pins
	if !record.Deleted && checkpoints.Latest.Version > 0 {
		kept = append(slices.Clip(kept), diskrecord.Pin{Checkpoint: checkpoints.Latest})
	}
	isKept, listedNames := map[string]bool{}, map[string][]string{}
	for _, pin := range kept {
		if pin.Checkpoint.Version < checkpoints.FirstVersion {
			continue // It lists no candidate, and the lost history may have deleted it.
		}
		name := pin.Checkpoint.Manifest
		if _, isCached := c.listedNames[name]; !isCached {
			manifest, err := LoadManifest(ctx, store, name, objectstore.FixedPriority(linksched.ClassRepair))
			if err != nil {
				return nil, err
			}
			c.AddManifest(name, manifest)
		}
		isKept[name], isKept[GetCopyName(name)], listedNames[name] = true, true, c.listedNames[name]
		for _, listed := range listedNames[name] {
			isKept[listed] = true
		}
	}
	c.listedNames = listedNames
	return slices.DeleteFunc(candidates, func(name string) bool { return isKept[name] }), nil
}

// ListNames returns the names of the manifests and block objects under prefix, in ascending order of version.
func ListNames(ctx context.Context, store *objectstore.Store, prefix string) ([]string, error) {
	objects, err := store.List(ctx, prefix)
	return SelectNames(objects), err
}

// ListDisks returns the disks that have objects, in ascending order.
func ListDisks(ctx context.Context, store *objectstore.Store) (disks []ids.VMID, err error) {
	var directories [16][]string
	listings, ctx := errgroup.WithContext(ctx)
	for digit := range directories {
		listings.Go(func() (err error) {
			directories[digit], err = store.ListDirectories(ctx, fmt.Sprintf("%x", digit))
			return err
		})
	}
	err = listings.Wait()
	for _, directory := range slices.Concat(directories[:]...) {
		if disk, err := ids.Parse[ids.VMID](directory); err == nil {
			disks = append(disks, disk)
		}
	}
	return disks, err
}

// SelectNames is ListNames for a listing.
func SelectNames(objects []objectstore.ObjectInfo) (names []string) {
	for _, object := range objects {
		if _, isValid := parseVersion(object.Name); isValid {
			names = append(names, object.Name)
		}
	}
	return names
}

// IsManifestName tells the manifests among the results of ListNames.
func IsManifestName(name string) bool { return path.Ext(name) == manifestSuffix }

// ListManifests returns the manifests of which names, a result of ListNames, has either object, latest first.
func ListManifests(names []string) (manifestNames []string) {
	for _, name := range slices.Backward(names) {
		if IsManifestName(name) {
			manifestNames = append(manifestNames, strings.TrimSuffix(strings.TrimSuffix(name, manifestSuffix), copySuffix)+manifestSuffix)
		}
	}
	return slices.Compact(manifestNames)
}

// DeleteObjects takes objects that no committed manifest lists, or ever will.
func DeleteObjects(ctx context.Context, store *objectstore.Store, names []string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(maxGetCount)
	for _, name := range names {
		deletions.Go(func() error { return store.Delete(ctx, name) })
	}
	return deletions.Wait()
}

// DeleteAll deletes the checkpoints under prefix. The caller has committed the removal of their last user.
func DeleteAll(ctx context.Context, store *objectstore.Store, prefix string) error {
	if len(prefix) < 2 || !strings.HasSuffix(prefix, "/") {
		return fmt.Errorf("prefix %q is not the name of a directory", prefix)
	}
	names, err := ListNames(ctx, store, prefix)
	if err != nil {
		return err
	}
	return DeleteObjects(ctx, store, names)
}
