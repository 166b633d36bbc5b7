package multiraft

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
)

// orderedMarkerFS syncs the directory before and after Pebble creates a marker file. Pebble creates
// a manifest, creates the marker that names it, removes the old marker, and only then syncs the
// directory. A file system that reorders entries could keep the marker without its manifest, or
// neither marker, and the store would not open. Every open of a store moves a marker.
type orderedMarkerFS struct{ vfs.FS }

func (f orderedMarkerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	syncIfMarker := func() error {
		if !strings.HasPrefix(f.PathBase(path), "marker.") {
			return nil
		}
		return durable.SyncDirectory(f.FS, f.PathDir(path))
	}
	if err := syncIfMarker(); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	if err := syncIfMarker(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f orderedMarkerFS) Unwrap() vfs.FS { return f.FS }
