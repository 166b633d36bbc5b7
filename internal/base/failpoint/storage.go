package failpoint

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// WrapFS returns files with syncs that StorageDelay holds.
func (s *Set) WrapFS(files vfs.FS) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			s.Hold(context.Background(), StorageDelay, "", "", func(bool) {})
		}
		return nil
	}))
}
