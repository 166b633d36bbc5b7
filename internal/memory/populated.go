package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// statBlockBytes is the unit of st_blocks.
const statBlockBytes = 512

// AttachPopulated is Attach for a guest that has already written its memory, and may be running.
// Every page that has storage counts as populated.
func (r *Region) AttachPopulated(mapping driver.Mapping) error {
	if err := r.Attach(mapping); err != nil {
		return err
	}
	return r.findStoredPages()
}

// findStoredPages adds the pages that have storage to populated.
func (r *Region) findStoredPages() error {
	r.mu.Lock()
	stored := r.populated.Clone()
	r.mu.Unlock()
	if err := r.backend.addStoredPages(stored); err != nil {
		return fmt.Errorf("find the pages with storage: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.populated.AddAll(stored)
	return nil
}

func (k *kernelBackend) addStoredPages(stored *Bitmap) error {
	descriptor := int(k.file.Fd())
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil || status.Blocks*statBlockBytes == int64(stored.GetCount())*PageSize {
		return err
	}
	defer stored.updateCount()
	for end := int64(0); ; {
		start, err := unix.Seek(descriptor, end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		}
		if err == nil {
			end, err = unix.Seek(descriptor, start, unix.SEEK_HOLE)
		}
		if err != nil {
			return err
		}
		stored.setRange(uint32(start/PageSize), uint32(end/PageSize))
	}
}
