package checkpoint

import (
	"context"
	"fmt"
	"strings"

	"evac/internal/base/ids"
	"evac/internal/disk/objectstore"
	"evac/internal/network/linksched"
)

// DeletionPrefix begins the names of the empty objects that mark deleted disks.
const DeletionPrefix = "deleted/"

// GetDeletionName returns the name of the marker of disk.
func GetDeletionName(disk ids.VMID) string {
	return fmt.Sprintf("%s%016x", DeletionPrefix, uint64(disk))
}

// RecordDeletion precedes the removal of the latest checkpoint of a deleted disk, so that the restore of a cluster does
// not take what remains for the disk. It requires cluster version 3.
func RecordDeletion(ctx context.Context, store *objectstore.Store, disk ids.VMID) error {
	return store.Put(ctx, GetDeletionName(disk), nil, objectstore.FixedPriority(linksched.ClassControl))
}

// ListDeletions returns the markers whose names start with prefix, which starts with DeletionPrefix.
func ListDeletions(ctx context.Context, store *objectstore.Store, prefix string) (map[ids.VMID]objectstore.ObjectInfo, error) {
	objects, err := store.List(ctx, prefix)
	markers := map[ids.VMID]objectstore.ObjectInfo{}
	for _, object := range objects {
		if disk, err := ids.Parse[ids.VMID](strings.TrimPrefix(object.Name, DeletionPrefix)); err == nil {
			markers[disk] = object
		}
	}
	return markers, err
}
