package checkpoint

import (
	"context"
	"fmt"
	"path"

	"evac/internal/base/ids"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// DeletionPrefix begins the names of the empty objects that mark deleted disks.
const DeletionPrefix = "deleted/"

var markerPriority = objectstore.FixedPriority(linksched.ClassControl)

// GetMarkerName returns the name that ListMarkers finds for disk under prefix.
func GetMarkerName(prefix string, disk ids.VMID) string {
	return fmt.Sprintf("%s%016x", prefix, uint64(disk))
}

// GetDeletionName returns the name of the marker of disk.
func GetDeletionName(disk ids.VMID) string { return GetMarkerName(DeletionPrefix, disk) }

// RecordDeletion precedes the removal of the latest checkpoint of a deleted disk, so that the restore of a cluster does
// not take what remains for the disk.
func RecordDeletion(ctx context.Context, store *objectstore.Store, disk ids.VMID) error {
	return store.Put(ctx, GetDeletionName(disk), nil, markerPriority)
}

// ListMarkers returns the objects whose names start with prefix, and end with a slash and the ID of a disk.
func ListMarkers(ctx context.Context, store *objectstore.Store, prefix string) (map[ids.VMID]objectstore.ObjectInfo, error) {
	objects, err := store.List(ctx, prefix)
	markers := map[ids.VMID]objectstore.ObjectInfo{}
	for _, object := range objects {
		if disk, err := ids.Parse[ids.VMID](path.Base(object.Name)); err == nil {
			markers[disk] = object
		}
	}
	return markers, err
}
