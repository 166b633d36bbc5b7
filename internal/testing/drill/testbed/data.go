package testbed

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func (l *Local) getCopyDirectory(name string) string {
	return filepath.Join(l.config.DataDirectory, name+".saved")
}

// SaveData implements Testbed. It copies everything while the node runs and then, with the node
// frozen, only the files that have changed.
func (l *Local) SaveData(name string, onFreeze func(frozen bool)) error {
	node, err := l.getNode(name)
	if err != nil {
		return err
	}
	// File times come from a coarse clock, which lags by up to a scheduler tick.
	changeTime := time.Now().Add(-20 * time.Millisecond)
	if err := copyDirectory(node.DataDirectory, l.getCopyDirectory(name), time.Time{}); err != nil {
		return fmt.Errorf("copy data of node %s: %w", name, err)
	}
	onFreeze(true)
	defer onFreeze(false)
	trees, resume, err := l.freezeNodes([]string{name})
	if err != nil {
		return err
	}
	for _, tree := range trees {
		tree.waitUntilRootStopped(time.Second)
	}
	return errors.Join(copyDirectory(node.DataDirectory, l.getCopyDirectory(name), changeTime), resume())
}

// RestoreData implements Testbed. The copy stays, so it can be restored again.
func (l *Local) RestoreData(name string) error {
	if _, err := os.Stat(l.getCopyDirectory(name)); err != nil {
		return fmt.Errorf("node %s has no saved data: %w", name, err)
	}
	node, err := l.getNode(name)
	if err != nil {
		return err
	}
	if err := l.EraseData(name); err != nil {
		return err
	}
	return copyDirectory(l.getCopyDirectory(name), node.DataDirectory, time.Time{})
}

// EraseData implements Testbed.
func (l *Local) EraseData(name string) error {
	node, err := l.getNode(name)
	if err != nil {
		return err
	}
	node.lifecycleMu.Lock()
	defer node.lifecycleMu.Unlock()
	l.mu.Lock()
	isRunning := node.tree != nil
	l.mu.Unlock()
	if isRunning {
		return fmt.Errorf("cannot erase the data of node %s while it is running", name)
	}
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	return os.Mkdir(node.DataDirectory, 0o700)
}

// ListFiles returns the files in the node's data directory.
func (l *Local) ListFiles(name string) ([]File, error) {
	node, err := l.getNode(name)
	if err != nil {
		return nil, err
	}
	var files []File
	err = walkDirectory(node.DataDirectory, func(path string, info fs.FileInfo) error {
		if info.Mode().IsRegular() {
			files = append(files, File{Path: path, SizeBytes: info.Size(), AllocatedBytes: info.Sys().(*syscall.Stat_t).Blocks * 512})
		}
		return nil
	})
	return files, err
}

// walkDirectory visits everything in root by relative path. It skips what is removed meanwhile.
func walkDirectory(root string, visit func(path string, info fs.FileInfo) error) error {
	return fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// copyDirectory makes destination equal to source. It keeps a file of destination if the inode of
// its source has not changed since changeTime.
func copyDirectory(source, destination string, changeTime time.Time) error {
	copied := map[string]bool{}
	err := walkDirectory(source, func(path string, info fs.FileInfo) error {
		copied[path] = true
		target := filepath.Join(destination, path)
		if info.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		if !info.Mode().IsRegular() {
			return nil
		}
		if _, err := os.Stat(target); err == nil && time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()).Before(changeTime) {
			return nil
		}
		return copySparseFile(filepath.Join(source, path), target)
	})
	if err != nil {
		return err
	}
	return walkDirectory(destination, func(path string, _ fs.FileInfo) error {
		if copied[path] {
			return nil
		}
		return os.RemoveAll(filepath.Join(destination, path))
	})
}

// copySparseFile copies the allocated ranges of a file.
func copySparseFile(sourcePath, targetPath string) (err error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	// Truncating instead would make ext4 write the new contents out on close.
	if err := os.RemoveAll(targetPath); err != nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for offset := int64(0); ; {
		start, err := source.Seek(offset, unix.SEEK_DATA)
		if err == nil {
			offset, err = source.Seek(start, unix.SEEK_HOLE)
		}
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return err
		}
		_, sourceErr := source.Seek(start, io.SeekStart)
		_, targetErr := target.Seek(start, io.SeekStart)
		if err := errors.Join(sourceErr, targetErr); err != nil {
			return err
		}
		if _, err := io.Copy(target, io.LimitReader(source, offset-start)); err != nil {
			return err
		}
	}
	info, err := source.Stat()
	if err != nil {
		return err
	}
	return target.Truncate(info.Size())
}
