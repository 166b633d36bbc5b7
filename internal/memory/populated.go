package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// AttachPopulated is Attach for a guest that has already written its memory, and may be running.
// Every page that has storage counts as populated.
func (r *Region) AttachPopulated(mapping driver.Mapping) error {
	if err := r.Attach(mapping); err != nil {
		return err
	}
	descriptor := int(r.file.Fd())
	for end := int64(0); ; {
		start, err := unix.Seek(descriptor, end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		}
		if err == nil {
			end, err = unix.Seek(descriptor, start, unix.SEEK_HOLE)
		}
		if err != nil {
			return fmt.Errorf("find the pages with storage in %s: %w", r.file.Name(), err)
		}
		r.mu.Lock()
		for page := start / PageSize; page < end/PageSize; page++ {
			r.populated.Add(uint32(page))
		}
		r.mu.Unlock()
	}
}
