package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	volumeOptions = "size=100%,mode=700"
	// fillerBytes is the free space that a volume keeps when it shrinks, and that a file then takes.
	fillerBytes = 16 << 20
	// refillInterval is how often that file takes the space that the node has freed.
	refillInterval = 100 * time.Millisecond
)

// createDirectories creates the node's data directory, and its volume and guest link if they are configured.
func (l *Local) createDirectories(node *localNode) error {
	if l.config.GuestBinary != "" {
		node.GuestPath = filepath.Join(l.config.DataDirectory, node.Name+".bin", filepath.Base(l.config.GuestBinary))
		if err := errors.Join(os.Mkdir(filepath.Dir(node.GuestPath), 0o700), os.Symlink(l.config.GuestBinary, node.GuestPath)); err != nil {
			return err
		}
	}
	if err := os.Mkdir(node.DataDirectory, 0o700); err != nil || !l.config.HasVolumes {
		return err
	}
	if err := unix.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, volumeOptions); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", node.DataDirectory, err)
	}
	node.volumePath, node.DataDirectory = node.DataDirectory, filepath.Join(node.DataDirectory, "data")
	return os.Mkdir(node.DataDirectory, 0o700)
}

func (l *Local) unmountVolumes() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, node := range l.nodes {
		if node.volumePath != "" {
			err = errors.Join(err, unix.Unmount(node.volumePath, unix.MNT_DETACH))
		}
	}
	return err
}

// fillVolume keeps the node's volume full, as a program that writes without end would.
func (l *Local) fillVolume(node *localNode) (func() error, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(node.volumePath, &usage); err != nil {
		return nil, fmt.Errorf("inspect volume %q: %w", node.volumePath, err)
	}
	filler, err := os.OpenFile(filepath.Join(node.volumePath, "filler"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	undo := func() error {
		cancel()
		writer.Wait()
		return errors.Join(filler.Close(), os.Remove(filler.Name()), unix.Mount("", node.volumePath, "", unix.MS_REMOUNT, volumeOptions))
	}
	sizeBytes := int64(usage.Blocks-usage.Bfree)*usage.Frsize + fillerBytes
	if err := unix.Mount("", node.volumePath, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", sizeBytes)); err != nil {
		return nil, errors.Join(fmt.Errorf("shrink volume %s: %w", node.volumePath, err), undo())
	}
	writer.Go(func() {
		for chunk := make([]byte, 1<<20); ctx.Err() == nil; {
			if _, err := filler.Write(chunk); err != nil {
				time.Sleep(refillInterval)
			}
		}
	})
	return undo, nil
}
