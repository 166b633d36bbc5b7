package replicastore

import (
	"errors"
	"io"
	"syscall"
)

// A replay and a change need the metadata that they read. A sector that is lost for good therefore counts as zeroed, which
// damages only what it describes. The failure of a whole device may end, and must change nothing.

// badSectorReadCount is the number of failed reads that show a sector to be lost.
const badSectorReadCount = 3

// readUnlessLost calls read, and reports whether it keeps failing while the device serves other reads.
func (d directory) readUnlessLost(read func() error) (isLost bool, err error) {
	for range badSectorReadCount {
		if err = read(); !errors.Is(err, syscall.EIO) || !d.isDeviceReadable() {
			return false, err
		}
	}
	return true, nil
}

// isDeviceReadable reads the start of the manifest from the device.
func (d directory) isDeviceReadable() bool {
	file, err := d.fs.Open(d.getPath(manifestName))
	if err != nil {
		return false
	}
	return errors.Join(dropCachedPages(file), readPadded(file, make([]byte, manifestHeaderSize), 0), file.Close()) == nil
}

// readOrClear fills buffer from a part of one block of file, or with zeros if that is lost.
func (d directory) readOrClear(file io.ReaderAt, buffer []byte, offset int64) error {
	isLost, err := d.readUnlessLost(func() error { return readPadded(file, buffer, offset) })
	if isLost {
		clear(buffer)
	}
	return err
}

// readJournalFile is readFile with zeros for the lost blocks.
func (d directory) readJournalFile(name string) (content []byte, err error) {
	if content, err = d.readFile(name); !errors.Is(err, syscall.EIO) {
		return content, err
	}
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content = make([]byte, info.Size())
	for offset := 0; offset < len(content) && err == nil; offset += BlockSize {
		err = d.readOrClear(file, content[offset:min(offset+BlockSize, len(content))], int64(offset))
	}
	return content, err
}

// loadPageForChange is loadPage, but makes all entries damaged if their sector is lost.
func (r *Replica) loadPageForChange(view *extentView) error {
	isLost, err := r.files.directory.readUnlessLost(func() error {
		_, err := r.loadPage(view)
		return err
	})
	if isLost {
		view.page = r.newLostPage(*view)
	}
	return err
}
