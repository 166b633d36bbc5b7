package memory

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const (
	// statBlockBytes is the unit of st_blocks.
	statBlockBytes = 512
	// zeroSamplePages gives SampleNonZeroFraction a standard error of at most 0.016.
	zeroSamplePages = 1024
)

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

// SampleNonZeroFraction estimates the part of the populated pages that is not zero.
func (r *Region) SampleNonZeroFraction() (float64, error) {
	r.mu.Lock()
	pages := r.samplePopulatedLocked(zeroSamplePages)
	r.mu.Unlock()
	data, zeroPage, zeroCount := make([]byte, PageSize), make([]byte, PageSize), 0
	for _, page := range pages {
		if err := r.backend.readRun(page, data); err != nil {
			return 0, fmt.Errorf("read page %d: %w", page, err)
		}
		if bytes.Equal(data, zeroPage) {
			zeroCount++
		}
	}
	return 1 - float64(zeroCount)/float64(max(len(pages), 1)), nil
}

// samplePopulatedLocked returns about count populated pages.
func (r *Region) samplePopulatedLocked(count int) (pages []uint32) {
	// The stride is odd so that it does not coincide with a power-of-two data layout.
	stride, index := r.populated.GetCount()/count|1, 0
	for page := range r.populated.IterateAll() {
		if index++; index%stride == 0 {
			pages = append(pages, page)
		}
	}
	return pages
}
