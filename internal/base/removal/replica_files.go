package removal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/ids"
)

// JournaledDeletion states that the host's journal has a valid record of the deletion of a disk
// replica. Only a Permit leads to such a record, so this completes a removal that a crash interrupted.
type JournaledDeletion struct{ Disk ids.VMID }

func (e JournaledDeletion) validateFor(subject Subject) error {
	if subject.Kind != KindDiskReplica || subject.Group != e.Disk.GetGroup(ids.KindDisk) {
		return fmt.Errorf("the journal deletes the replica of disk %s", e.Disk)
	}
	return nil
}

// ReleaseUnusedRange returns a range of file to the file system. The guest has discarded its content,
// and no durable metadata refers to it. It returns errors.ErrUnsupported for a file without a descriptor.
func ReleaseUnusedRange(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
