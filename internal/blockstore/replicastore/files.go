package replicastore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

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

// createDirectory creates the directory and makes its path durable.
func (d directory) createDirectory() error {
	existing := d.path
	for existing != d.fs.PathDir(existing) {
		if _, err := d.fs.Stat(existing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		existing = d.fs.PathDir(existing)
	}
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	for path := d.path; path != existing; {
		path = d.fs.PathDir(path)
		if err := (directory{d.fs, path}).syncEntries(); err != nil {
			return err
		}
	}
	return nil
}

// openFile opens or creates a file with mode 0600.
func (d directory) openFile(name string) (vfs.File, error) {
	file, err := d.fs.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if err := syscall.Fchmod(int(descriptor), 0o600); err != nil {
			return nil, errors.Join(fmt.Errorf("set mode of %s: %w", name, err), file.Close())
		}
	}
	return file, nil
}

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

// replaceFile atomically replaces a file. Entries created earlier become durable first.
func (d directory) replaceFile(name string, data []byte) error {
	temporaryName := name + ".tmp"
	if err := d.removeFile(temporaryName); err != nil {
		return err
	}
	file, err := d.openFile(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close(), d.syncEntries()); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(temporaryName), d.getPath(name)); err != nil {
		return err
	}
	return d.syncEntries()
}

func (d directory) syncEntries() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
