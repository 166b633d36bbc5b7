package memory

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// inheritedMappingLifetime is how long an adopted copy stays mapped after its migration. That covers the
// fill of the guest's next copy, whose owner then holds the mapping.
const inheritedMappingLifetime = 2 * time.Minute

// MapForReading makes ReadPages and ViewPages use a mapping until release is called. A pass over mapped pages
// takes a third of the time of system calls and no lock of the kernel's LRU lists, but needs 2 MiB of page tables
// per GiB. release does not block.
func (r *Region) MapForReading() (release func()) {
	if kernel, ok := r.backend.(*kernelBackend); ok && kernel.readMapping.acquireReference(int(kernel.file.Fd()), int(kernel.sizeBytes)) {
		return kernel.readMapping.releaseReference
	}
	return func() {}
}

// PopulateReadMapping creates the page table entries of MapForReading for the populated pages, until ctx ends.
// Their page faults would otherwise more than double the processor time of the first pass.
func (r *Region) PopulateReadMapping(ctx context.Context) {
	pages := make([]uint32, 0, MaxBatchPages)
	for first := uint32(0); first < r.pageCount && ctx.Err() == nil; first += MaxBatchPages {
		pages = pages[:0]
		for page := first; page < min(first+MaxBatchPages, r.pageCount); page++ {
			pages = append(pages, page)
		}
		var firstByte [1]byte
		r.viewMappedPages(pages, func(_ int, content []byte) { copy(firstByte[:], content) })
	}
}

// viewMappedPages calls visit for the populated pages if there is a read mapping, and returns their mask.
func (r *Region) viewMappedPages(pages []uint32, visit func(index int, content []byte)) uint64 {
	kernel, ok := r.backend.(*kernelBackend)
	if !ok || len(pages) > MaxBatchPages {
		return 0
	}
	m := &kernel.readMapping
	m.mu.RLock()
	defer m.mu.RUnlock()
	data := m.data
	if data == nil {
		return 0
	}
	// Reading a hole would allocate it.
	populated := r.getPopulatedMask(pages)
	for index, page := range pages {
		if populated&(1<<index) != 0 {
			visit(index, data[int64(page)*PageSize:][:PageSize])
		}
	}
	return populated
}

// readMapping is a mapping of a memfd that exists while it has users, and through which nothing is written.
type readMapping struct {
	mu   sync.RWMutex
	data []byte
	// userfaultfd is nil unless data is inherited. Closing it earlier would rewrite each page table entry.
	userfaultfd *os.File
	// expiry is nil unless an inherited mapping has taken a reference.
	expiry    *time.Timer
	userCount int
	isClosed  bool
	removals  sync.WaitGroup
}

// mapFile maps a whole memfd.
func mapFile(descriptor, sizeBytes, protection int) ([]byte, error) {
	data, err := unix.Mmap(descriptor, 0, sizeBytes, protection, unix.MAP_SHARED)
	if err == nil {
		// Without this advice, the kernel marks each page as accessed when it is unmapped.
		_ = unix.Madvise(data, unix.MADV_SEQUENTIAL)
	}
	return data, err
}

func (m *readMapping) acquireReference(descriptor, sizeBytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.data == nil && !m.isClosed {
		m.data, _ = mapFile(descriptor, sizeBytes, unix.PROT_READ) // After an error, system calls read the pages.
	}
	if m.data != nil {
		m.userCount++
	}
	return m.data != nil
}

// inheritMapping takes over a populated mapping and its userfaultfd, unless m has a mapping or is closed.
func (m *readMapping) inheritMapping(data []byte, userfaultfd *os.File) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.data != nil || m.isClosed {
		return false
	}
	m.data, m.userfaultfd, m.userCount = data, userfaultfd, 1
	m.expiry = time.AfterFunc(inheritedMappingLifetime, m.releaseReference)
	return true
}

func (m *readMapping) releaseReference() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.userCount--; m.userCount == 0 {
		m.removeMappingLocked()
	}
}

// closeMapping starts to remove the mapping although it may have users.
func (m *readMapping) closeMapping() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isClosed = true
	if m.expiry != nil {
		m.expiry.Stop()
	}
	m.removeMappingLocked()
}

func (m *readMapping) removeMappingLocked() {
	if m.data == nil {
		return
	}
	tables, userfaultfd := newPageTableSet(m.data), m.userfaultfd
	m.data, m.userfaultfd = nil, nil
	m.removals.Go(func() {
		tables.removeLimit()
		tables.removeMapping()
		_ = userfaultfd.Close() // It may be nil.
	})
}
