package memory

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// inheritedMappingLifetime is how long an adopted copy stays mapped after its migration. That covers the
// fill of the guest's next copy, whose owner then holds the mapping.
const inheritedMappingLifetime = 2 * time.Minute

// MapForReading makes ReadPages and HashPages use a mapping until release is called. A pass over mapped pages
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
	pages := make([]uint32, 0, WordPages)
	for index := uint32(0); index < r.written.GetWordCount() && ctx.Err() == nil; index++ {
		r.mu.Lock()
		pages = AppendWordPages(pages[:0], index, r.populated.GetWord(index))
		r.mu.Unlock()
		r.viewMapping(func(mapping []byte) {
			for _, page := range pages {
				// The compiler keeps an atomic load although its result is unused.
				atomic.LoadUint32((*uint32)(unsafe.Pointer(&getPage(mapping, page)[0])))
			}
		})
	}
}

// viewMapping calls view and returns true if the agent has a mapping that keeps its page tables. view must read
// only populated pages, because reading a hole would allocate it.
func (r *Region) viewMapping(view func(mapping []byte)) bool {
	kernel, ok := r.backend.(*kernelBackend)
	return ok && (kernel.pageTables.isUnlimited.Load() && viewLocked(&kernel.mappingMu, &kernel.mapping, view) ||
		viewLocked(&kernel.readMapping.mu, &kernel.readMapping.data, view))
}

func viewLocked(mu *sync.RWMutex, mapping *[]byte, view func(mapping []byte)) bool {
	mu.RLock()
	defer mu.RUnlock()
	if *mapping != nil {
		view(*mapping)
	}
	return *mapping != nil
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
