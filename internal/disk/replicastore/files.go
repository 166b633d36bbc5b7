package replicastore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"evac/internal/base/durable"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestName      = "manifest"
	replicaNamePrefix = "replica-"
)

// directory is the location of an Engine's files.
type directory struct {
	fs   vfs.FS
	path string
}

func getReplicaName(fileID uint64) string  { return fmt.Sprintf("%s%016x", replicaNamePrefix, fileID) }
func getJournalName(segment uint64) string { return fmt.Sprintf("journal-%d", segment%2) }

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func (d directory) removeFile(name string) error {
	if err := d.fs.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) openFile(name string) (vfs.File, error) {
	return durable.OpenFile(d.fs, d.getPath(name))
}

// replaceFile atomically replaces a file. Entries created earlier become durable first.
func (d directory) replaceFile(name string, data []byte) error {
	if err := durable.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	return durable.ReplaceFile(d.fs, d.getPath(name), data)
}
