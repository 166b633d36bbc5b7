package memory

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Filling a memfd with pages of 4 KiB is limited to about 3 GB/s by the lock of its page cache, on
// which every writer spins. A target therefore allocates the memory of a dense guest in huge pages,
// ahead of the transfer. MADV_COLLAPSE does that without privileges, also where shmem_enabled is
// "never". It preserves contents, so writers do not wait for it. The guest's mapping keeps its
// entries of 4 KiB, and with them its dirty tracking. See journal/memory-region.md.
const (
	hugePageBytes = pageTableSpanBytes
	// extentBytes is the range of one MADV_COLLAPSE call, each of which interrupts every processor.
	extentBytes = 8 * hugePageBytes
	// minDenseBytes excludes guests that are copied too quickly for the lock to matter.
	minDenseBytes = 256 << 20
	// minDenseFraction bounds the memory that is allocated for zero pages.
	minDenseFraction       = 0.75
	maxAllocationThreads   = 4
	processorsPerAllocator = 4
)

// allocationSlots bounds the MADV_COLLAPSE calls of all regions.
var allocationSlots = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/processorsPerAllocator, 1), maxAllocationThreads))
})

// IsDense reports whether the target of a migration of this region should call Preallocate.
func (r *Region) IsDense() bool {
	return r.GetSize() >= minDenseBytes && float64(r.GetProfile().NonZeroBytes) >= minDenseFraction*float64(r.GetSize())
}

// Preallocate allocates the region in huge pages, in ascending order, to speed up InstallPages. It
// changes no content. It returns at the end of the region or of ctx, at SetMissing, or when the
// kernel has no huge page.
func (r *Region) Preallocate(ctx context.Context) {
	kernel, ok := r.backend.(*kernelBackend)
	if !ok {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var threads sync.WaitGroup
	defer threads.Wait()
	slots := allocationSlots()
	for extent := range int(r.GetSize() / extentBytes) {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		threads.Go(func() {
			defer func() { <-slots }()
			r.preallocationMu.RLock()
			defer r.preallocationMu.RUnlock()
			if ctx.Err() != nil || r.isHandedOff() || !r.isExtentInstalled(extent) && !kernel.allocateExtent(extent) {
				cancel()
			}
		})
	}
}

func (r *Region) isHandedOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.incoming.missing != nil
}

// isExtentInstalled reports whether the transfer has overtaken the allocation, which would then
// copy most of the extent.
func (r *Region) isExtentInstalled(extent int) bool {
	const extentPages = extentBytes / PageSize
	r.mu.Lock()
	defer r.mu.Unlock()
	populatedCount := 0
	for range r.populated.IterateRange(uint32(extent*extentPages), uint32((extent+1)*extentPages)) {
		populatedCount++
	}
	return populatedCount > extentPages/2
}

// allocateExtent reports whether a later extent may succeed.
func (k *kernelBackend) allocateExtent(extent int) bool {
	k.mappingMu.RLock()
	defer k.mappingMu.RUnlock()
	return k.mapping != nil && !errors.Is(k.hugePages.collapseExtent(extent), unix.ENOMEM)
}

// hugeMapping is a second mapping of a memfd, for the extents that consist of huge pages. It needs
// no page tables of the lowest level. Unlike the first, it is aligned and has no userfaultfd.
type hugeMapping struct {
	reservation, data []byte
	isCollapsed       []atomic.Bool
}

func newHugeMapping(descriptor int, sizeBytes int) (*hugeMapping, error) {
	reservation, err := unix.Mmap(-1, 0, sizeBytes+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	data := reservation[-getAddress(reservation)%hugePageBytes:][:sizeBytes]
	if _, err := unix.MmapPtr(descriptor, 0, unsafe.Pointer(&data[0]), uintptr(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return nil, errors.Join(err, unix.Munmap(reservation))
	}
	return &hugeMapping{reservation: reservation, data: data, isCollapsed: make([]atomic.Bool, sizeBytes/extentBytes+1)}, nil
}

func (h *hugeMapping) collapseExtent(extent int) (err error) {
	data := h.data[extent*extentBytes:][:extentBytes]
	// The kernel collapses only a range that has at least one page.
	for offset := 0; offset < extentBytes && err == nil; offset += hugePageBytes {
		err = unix.Madvise(data[offset:offset+PageSize], unix.MADV_POPULATE_WRITE)
	}
	if err == nil {
		err = unix.Madvise(data, unix.MADV_COLLAPSE)
	}
	if err != nil {
		return errors.Join(err, unix.Madvise(data, unix.MADV_DONTNEED))
	}
	h.isCollapsed[extent].Store(true)
	return nil
}

// tryWrite stores at most extentBytes, unless their range is not in huge pages.
func (h *hugeMapping) tryWrite(offset int, data []byte) bool {
	if !h.isCollapsed[offset/extentBytes].Load() || !h.isCollapsed[(offset+len(data)-1)/extentBytes].Load() {
		return false
	}
	copy(h.data[offset:], data)
	return true
}

// unmapPages ignores errors, because the calls cannot fail on a range that mmap returned. It drops
// the entries in steps, because munmap would block the page faults of the whole agent meanwhile.
func (h *hugeMapping) unmapPages() {
	for extent := range h.isCollapsed {
		if h.isCollapsed[extent].Load() {
			_ = unix.Madvise(h.data[extent*extentBytes:][:extentBytes], unix.MADV_DONTNEED)
		}
	}
	_ = unix.Munmap(h.reservation)
}
