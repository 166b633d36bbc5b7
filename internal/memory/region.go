// Package memory owns the RAM of a guest: its storage, dirty tracking, write history and
// post-copy page faults.
//
// A Region is a memfd that the guest maps. The guest's mapping is write-protected through its
// userfaultfd in asynchronous mode, and PAGEMAP_SCAN reads and re-arms the written bits.
//
// Invariants:
//
//   - Every guest write is reported by the next scan, and every scan is added to every Tracker.
//     A scan that may be incomplete, for example because the guest has exited, fails all later
//     scans.
//   - A page that is neither populated nor missing was zero at the last scan. Such pages are
//     read only with pread, which does not allocate holes.
//   - Neither the guest nor ReadPages observes a missing page: both block until InstallPages
//     supplies it. A page that is no longer missing is never installed again.
//   - Installed pages are not mapped into the guest before the missing set is known, so a stale
//     page is invalidated by one bit, with no system call.
//
// Tracking state is one byte of history and two bits per page, plus one bit per Tracker and three
// bits in a region that received a post-copy migration: at most 7 MiB for 16 GiB.
package memory

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/vm/driver"
)

// PageSize is the unit of tracking and transfer in bytes.
const PageSize = 4096

// MaxSizeBytes is the size limit of a Region.
const MaxSizeBytes = 1 << 40

// ErrClosed is returned by operations on a closed Region.
var ErrClosed = errors.New("memory region is closed")

// pageRun is the content of consecutive pages. isHole is a hint that the first has no storage.
type pageRun struct {
	first  uint32
	isHole bool
	data   []byte
}

// backend is the part of a Region that differs between the kernel and a simulation. Its methods
// are safe for concurrent use and fail after close.
type backend interface {
	attach(mapping driver.Mapping) error
	readRun(first uint32, data []byte) error
	// writeRuns stores whole pages without marking them as written or mapping them in the guest.
	writeRuns(runs iter.Seq[pageRun]) error
	// viewPages passes view a function that returns a page with storage without copying it. After
	// finishWrites the contents may be zeros.
	viewPages(view func(getContent func(page uint32) []byte))
	// addStoredPages completes stored, a subset of the pages that have storage.
	addStoredPages(stored *Bitmap) error
	// prepareRewrites makes writeRuns and viewPages faster on pages with storage, and slower on holes.
	prepareRewrites()
	keepPageTables()
	// reopenPages returns a backend with the same pages and no guest. Only close may follow.
	reopenPages() (backend, error)
	// finishWrites releases the resources of writeRuns, which is not called again.
	finishWrites()
	// scanWritten adds to the empty bitmap written the pages that the guest wrote since the
	// previous call with shouldProtect.
	scanWritten(written *Bitmap, shouldProtect bool) error
	// armFaults makes the guest block on every page until mapRun or mapHoles is called for it.
	armFaults(handleFault func(Fault)) error
	// mapRun maps stored pages into the guest, and wakes the threads that wait for them. The
	// pages count as written unless clean is set.
	mapRun(first, count uint32, clean bool) error
	// mapHoles is mapRun for up to MaxBatchPages zero pages that may have no storage.
	mapHoles(first, count uint32, clean bool) error
	// close calls released, possibly later, when it has dropped its references to the memory.
	close(released func())
}

// Region is the memory of one guest. Its methods are safe for concurrent use.
type Region struct {
	backend     backend
	file        *os.File
	pageCount   uint32
	closed      chan struct{}
	released    chan struct{}
	releaseHook func()
	// workers counts background goroutines. Add is called under mu while isClosed is false.
	workers sync.WaitGroup

	// storeMu is held for reading while pages are stored, and for writing by HoldInstalls.
	storeMu         sync.RWMutex
	allocationLimit allocationLimit

	// scanMu serializes scans and guards written. It is acquired before mu.
	scanMu  sync.Mutex
	written *Bitmap
	scanErr error

	mu       sync.Mutex
	isClosed bool
	// populated holds the pages that were written by the guest or installed with content.
	populated *Bitmap
	trackers  map[*Tracker]struct{}
	history   history
	scanTimer *time.Timer
	incoming  incomingState
}

// NewRegion returns zeroed memory in a memfd that is named "evac-ram:"+name.
func NewRegion(name string, sizeBytes int64) (*Region, error) {
	if err := validateSize(sizeBytes); err != nil {
		return nil, err
	}
	kernel, err := newKernelBackend(name, sizeBytes)
	if err != nil {
		return nil, fmt.Errorf("create memory region %q of %d bytes: %w", name, sizeBytes, err)
	}
	region := newRegion(kernel, sizeBytes)
	region.file = kernel.file
	return region, nil
}

func validateSize(sizeBytes int64) error {
	if sizeBytes <= 0 || sizeBytes > MaxSizeBytes || sizeBytes%PageSize != 0 {
		return fmt.Errorf("memory size %d is not a multiple of %d between %d and %d", sizeBytes, PageSize, PageSize, int64(MaxSizeBytes))
	}
	return nil
}

func newRegion(backend backend, sizeBytes int64) *Region {
	pageCount := uint32(sizeBytes / PageSize)
	return &Region{
		backend:   backend,
		pageCount: pageCount,
		closed:    make(chan struct{}),
		released:  make(chan struct{}),
		written:   NewBitmap(pageCount),
		populated: NewBitmap(pageCount),
		trackers:  map[*Tracker]struct{}{},
		history:   newHistory(pageCount),

		allocationLimit: allocationLimit{slots: make(chan struct{}, allocationSlotCount)},
	}
}

// GetFile returns the memfd, which the Region owns. It is nil for a simulated region.
func (r *Region) GetFile() *os.File { return r.file }

// GetSize returns the size in bytes.
func (r *Region) GetSize() int64 { return int64(r.pageCount) * PageSize }

// GetPageCount returns the size in pages.
func (r *Region) GetPageCount() uint32 { return r.pageCount }

// Attach starts dirty tracking of the guest's mapping. It must be called once, before the guest
// accesses its memory.
func (r *Region) Attach(mapping driver.Mapping) error {
	if err := r.backend.attach(mapping); err != nil {
		return fmt.Errorf("attach memory of process %d at address %#x: %w", mapping.PID, mapping.Address, err)
	}
	r.scheduleScan(minScanInterval)
	return nil
}

// Close stops tracking and fault handling; a guest that waits for a page stays blocked. Freeing
// the pages takes about 0.2 s per GiB and continues in the background until Released is closed.
func (r *Region) Close() error {
	r.mu.Lock()
	wasClosed := r.isClosed
	r.isClosed = true
	if r.scanTimer != nil {
		r.scanTimer.Stop()
	}
	r.mu.Unlock()
	if !wasClosed {
		close(r.closed)
		r.workers.Wait()
		r.backend.close(r.finishRelease)
	}
	return nil
}

// Released is closed when a closed Region has dropped its references to the memory. The memory
// is then free unless the guest process still exists.
func (r *Region) Released() <-chan struct{} { return r.released }

func (r *Region) validatePages(pages []uint32) error {
	for _, page := range pages {
		if page >= r.pageCount {
			return fmt.Errorf("page %d is outside a region of %d pages", page, r.pageCount)
		}
	}
	return nil
}

func (r *Region) validateBatch(pages []uint32) error {
	if len(pages) > MaxBatchPages {
		return fmt.Errorf("batch of %d pages exceeds %d pages", len(pages), MaxBatchPages)
	}
	return r.validatePages(pages)
}

// iterateRuns yields the index in pages and the length of each run of consecutive page indexes.
func iterateRuns(pages []uint32) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for start := 0; start < len(pages); {
			end := start + 1
			for end < len(pages) && pages[end] == pages[end-1]+1 {
				end++
			}
			if !yield(start, end-start) {
				return
			}
			start = end
		}
	}
}

// processInParallel calls process for chunks of [0, pageCount) on up to maxThreadCount goroutines, one per 512 MiB.
// The caller is one of them, and it does not wait for one that is scheduled too late to take a chunk.
func processInParallel(pageCount uint32, maxThreadCount int, process func(first, end uint32) error) error {
	const chunkPages = 128 << 20 / PageSize
	threadCount := min(uint32(maxThreadCount), pageCount/(512<<20/PageSize))
	if threadCount <= 1 {
		return process(0, pageCount)
	}
	errs := make([]error, (pageCount+chunkPages-1)/chunkPages)
	var takenCount atomic.Uint32
	var pendingChunks sync.WaitGroup
	pendingChunks.Add(len(errs))
	processChunks := func() {
		for index := takenCount.Add(1) - 1; int(index) < len(errs); index = takenCount.Add(1) - 1 {
			errs[index] = process(index*chunkPages, min((index+1)*chunkPages, pageCount))
			pendingChunks.Done()
		}
	}
	for range threadCount - 1 {
		go processChunks()
	}
	processChunks()
	pendingChunks.Wait()
	return cmp.Or(errs...)
}
