package memory

import (
	"sync"

	"golang.org/x/sys/unix"
)

// MapForReading makes ReadPages copy from a mapping until release is called. That halves the time of
// a pass over all pages, and takes no lock of the kernel's LRU lists, but needs 2 MiB of page tables
// per GiB. release does not block.
func (r *Region) MapForReading() (release func()) {
	if kernel, ok := r.backend.(*kernelBackend); ok && kernel.readMapping.acquireReference(int(kernel.file.Fd()), int(kernel.sizeBytes)) {
		return kernel.readMapping.releaseReference
	}
	return func() {}
}

// readMappedPages returns the mask of the pages that it has copied to data.
func (r *Region) readMappedPages(pages []uint32, data []byte) uint64 {
	kernel, ok := r.backend.(*kernelBackend)
	if !ok || len(pages) > MaxBatchPages {
		return 0
	}
	m := &kernel.readMapping
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.data == nil {
		return 0
	}
	// Reading a hole would allocate it.
	populated := r.getPopulatedMask(pages)
	for index, page := range pages {
		if populated&(1<<index) != 0 {
			copy(data[index*PageSize:][:PageSize], m.data[int64(page)*PageSize:])
		}
	}
	return populated
}

// readMapping is a read-only mapping of a memfd that exists while it has users.
type readMapping struct {
	mu        sync.RWMutex
	data      []byte
	userCount int
	removals  sync.WaitGroup
}

func (m *readMapping) acquireReference(descriptor, sizeBytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.userCount == 0 {
		data, err := unix.Mmap(descriptor, 0, sizeBytes, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return false
		}
		// Without this advice, the kernel marks each page as accessed when it is unmapped.
		_ = unix.Madvise(data, unix.MADV_SEQUENTIAL)
		m.data = data
	}
	m.userCount++
	return true
}

func (m *readMapping) releaseReference() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.userCount--; m.userCount > 0 {
		return
	}
	tables := newPageTableSet(m.data)
	m.data = nil
	m.removals.Go(func() {
		tables.removeLimit()
		tables.releaseAll()
		_ = unix.Munmap(tables.mapping)
	})
}
