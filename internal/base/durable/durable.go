// Package durable changes files and directories so that the change survives a power loss.
//
// An fsync of a file does not cover its directory entry, so every function that creates, renames or
// removes an entry also syncs the parent directory. Files get mode 0600 and directories 0700.
package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/removal"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates path and its parents, unless they exist.
func CreateDirectory(files vfs.FS, path string) error {
	parent := files.PathDir(path)
	if parent == path {
		return nil
	}
	if _, err := files.Stat(path); err == nil {
		// An earlier call may have ended before its sync. A parent that it could not have written to needs none.
		if err = SyncDirectory(files, parent); errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		}
		return err
	}
	if err := CreateDirectory(files, parent); err != nil {
		return err
	}
	if err := files.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(files, parent)
}

// OpenFile opens or creates a file. The caller syncs the file and its directory.
func OpenFile(files vfs.FS, path string) (vfs.File, error) {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// vfs creates files with mode 0666.
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if err := syscall.Fchmod(int(descriptor), 0o600); err != nil {
			return nil, errors.Join(fmt.Errorf("set mode of %s: %w", path, err), file.Close())
		}
	}
	return file, nil
}

// ReadFile returns the content of a file.
func ReadFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// ReplaceFile atomically creates or replaces a file. Calls for one path must not overlap.
func ReplaceFile(files vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	if err := removal.TemporaryFiles.RemoveFile(files, temporaryPath); err != nil {
		return err
	}
	file, err := OpenFile(files, temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return RenameFile(files, temporaryPath, path)
}

// RenameFile renames a file or directory within its parent directory.
func RenameFile(files vfs.FS, oldPath, newPath string) error {
	if err := files.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncDirectory(files, files.PathDir(newPath))
}

// RenameFileExclusive gives a file of the class removal.TemporaryFiles its final name. If path
// exists, it changes nothing and returns an error that wraps fs.ErrExist.
func RenameFileExclusive(temporaryPath, path string) error {
	err := unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) { // NFS lacks the flag, but has hard links.
		if err = os.Link(temporaryPath, path); err == nil {
			err = removal.TemporaryFiles.RemoveFile(vfs.Default, temporaryPath)
		}
	}
	if err != nil {
		return fmt.Errorf("rename %s to %s: %w", temporaryPath, path, err)
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}
