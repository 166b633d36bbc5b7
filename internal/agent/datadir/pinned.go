package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// pinnedFS resolves the paths under each pinned part from that part's open descriptor. Without it, a
// volume that is mounted over a running agent's directory would receive the agent's next manifest.
// A file system without descriptors has no mounts and no other processes, and is used as it is.
//
// Its methods are safe for concurrent use once all parts are pinned.
type pinnedFS struct {
	vfs.FS
	// directories starts with the root.
	directories []pinnedDirectory
	// isClosed keeps a late call from following a descriptor number that has been reused.
	isClosed atomic.Bool
}

type pinnedDirectory struct {
	part       Part
	path       string
	file       vfs.File
	descriptor int
}

func (d pinnedDirectory) getDescriptorPath() string {
	return fmt.Sprintf("/proc/self/fd/%d", d.descriptor)
}

func (p *pinnedFS) findDirectory(part Part) (pinnedDirectory, bool) {
	index := slices.IndexFunc(p.directories, func(directory pinnedDirectory) bool { return directory.part == part })
	if index < 0 {
		return pinnedDirectory{}, false
	}
	return p.directories[index], true
}

// pinIfExists opens the directory at path, and excludes other processes from it until
// closeDirectories or the end of this process.
func (p *pinnedFS) pinIfExists(part Part, path string) error {
	if _, isPinned := p.findDirectory(part); isPinned {
		return nil
	}
	file, err := p.OpenDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if file.Fd() == vfs.InvalidFd {
		return file.Close()
	}
	directory := pinnedDirectory{part, path, file, int(file.Fd())}
	if err = unix.Flock(directory.descriptor, unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another agent is using it, or one volume is mounted at two paths")
	} else if err == nil {
		// Without /proc every file would seem to be missing.
		_, err = os.Stat(directory.getDescriptorPath())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("lock directory %s: %w", path, err), file.Close())
	}
	p.directories = append(p.directories, directory)
	return nil
}

// restrictMode hides the names in a part from other users. It has no effect on a mount point of
// another owner, where the files' own modes still protect their contents.
func (p *pinnedFS) restrictMode(part Part) {
	if directory, isPinned := p.findDirectory(part); isPinned {
		_ = unix.Fchmod(directory.descriptor, 0o700)
	}
}

// checkPath returns an error if the path of part is known to lead elsewhere now.
func (p *pinnedFS) checkPath(part Part) error {
	directory, isPinned := p.findDirectory(part)
	if !isPinned {
		return nil
	}
	opened, openedErr := os.Stat(directory.getDescriptorPath())
	current, err := os.Stat(directory.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && openedErr == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("directory %s was mounted over, moved or removed while the agent was using it", directory.path)
	}
	return nil
}

func (p *pinnedFS) closeDirectories() (err error) {
	p.isClosed.Store(true)
	for _, directory := range p.directories {
		err = errors.Join(err, directory.file.Close())
	}
	return err
}

func (p *pinnedFS) resolvePath(path string) string {
	if p.isClosed.Load() && len(p.directories) > 0 {
		return os.DevNull + "/closed" // Every operation on it fails with ENOTDIR.
	}
	for _, directory := range slices.Backward(p.directories) {
		if relativePath, err := filepath.Rel(directory.path, path); err == nil && filepath.IsLocal(relativePath) {
			return filepath.Join(directory.getDescriptorPath(), relativePath)
		}
	}
	return path
}

// restorePaths makes err name the paths that the caller passed.
func restorePaths(err error, paths ...string) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		pathErr.Path = paths[len(paths)-1]
	} else if linkErr, ok := errors.AsType[*os.LinkError](err); ok {
		linkErr.Old, linkErr.New = paths[0], paths[len(paths)-1]
	}
	return err
}

func (p *pinnedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(p.resolvePath(path), category)
	return file, restorePaths(err, path)
}

func (p *pinnedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(p.resolvePath(path), options...)
	return file, restorePaths(err, path)
}

func (p *pinnedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.OpenReadWrite(p.resolvePath(path), category, options...)
	return file, restorePaths(err, path)
}

func (p *pinnedFS) OpenDir(path string) (vfs.File, error) {
	file, err := p.FS.OpenDir(p.resolvePath(path))
	return file, restorePaths(err, path)
}

func (p *pinnedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.ReuseForWrite(p.resolvePath(oldPath), p.resolvePath(newPath), category)
	return file, restorePaths(err, oldPath, newPath)
}

func (p *pinnedFS) Link(oldPath, newPath string) error {
	return restorePaths(p.FS.Link(p.resolvePath(oldPath), p.resolvePath(newPath)), oldPath, newPath)
}

func (p *pinnedFS) Rename(oldPath, newPath string) error {
	return restorePaths(p.FS.Rename(p.resolvePath(oldPath), p.resolvePath(newPath)), oldPath, newPath)
}

func (p *pinnedFS) Remove(path string) error {
	return restorePaths(p.FS.Remove(p.resolvePath(path)), path)
}

func (p *pinnedFS) RemoveAll(path string) error {
	return restorePaths(p.FS.RemoveAll(p.resolvePath(path)), path)
}

func (p *pinnedFS) MkdirAll(path string, mode os.FileMode) error {
	return restorePaths(p.FS.MkdirAll(p.resolvePath(path), mode), path)
}

func (p *pinnedFS) Lock(path string) (io.Closer, error) {
	lock, err := p.FS.Lock(p.resolvePath(path))
	return lock, restorePaths(err, path)
}

func (p *pinnedFS) List(path string) ([]string, error) {
	names, err := p.FS.List(p.resolvePath(path))
	return names, restorePaths(err, path)
}

func (p *pinnedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := p.FS.Stat(p.resolvePath(path))
	return info, restorePaths(err, path)
}

func (p *pinnedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return p.FS.GetDiskUsage(p.resolvePath(path))
}

func (p *pinnedFS) Unwrap() vfs.FS { return p.FS }
