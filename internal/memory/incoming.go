package memory

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// MaxBatchPages is the size limit of one InstallPages call.
	MaxBatchPages = 64
	// faultAroundPages is the aligned block that is mapped on a fault on a present page.
	faultAroundPages = 16
	mapThreadCount   = 4
)

var zeroPage [PageSize]byte

// Fault is a request for a missing page.
type Fault struct {
	Page uint32
	// Thread identifies the guest thread or agent reader that waits.
	Thread uint32
}

// incomingState is the target side of a migration. It is guarded by Region.mu.
type incomingState struct {
	// missing is nil until SetMissing. It then only shrinks.
	missing *Bitmap
	// installing holds the missing pages that an InstallPages call is writing.
	installing *Bitmap
	// mapped is nil until ArmFaults. It holds the pages that were claimed for mapping.
	// Only the claimant maps a page as clean, because that erases the written bit of a page that the
	// kernel has unmapped to swap it out.
	mapped *Bitmap
	// claimantCount counts the calls that may have claimed pages and not mapped them yet.
	claimantCount atomic.Int32
	// contested holds the pages that a fault mapped while their claimant could still map them as clean.
	// Scans report them until no claimant is left.
	contested   []uint32
	requestPage func(Fault)
	// waiters has one entry for each missing page that was requested.
	waiters  map[uint32]pageWaiter
	isActive bool
}

type pageWaiter struct {
	thread    uint32
	installed chan struct{}
}

// InstallPages stores received pages. data holds their contents in order, or is nil if they are
// all zero. Before SetMissing it overwrites, and concurrent calls must have disjoint pages.
// After SetMissing it ignores pages that are not missing, and calls may overlap.
func (r *Region) InstallPages(pages []uint32, data []byte) error {
	if data != nil && len(data) != len(pages)*PageSize {
		return fmt.Errorf("batch of %d pages has %d bytes", len(pages), len(data))
	}
	if err := r.validateBatch(pages); err != nil {
		return err
	}
	// Bit i of the masks refers to pages[i]. A zero page needs no store into a hole.
	var claimed, stored, unpopulated uint64
	r.mu.Lock()
	incoming := &r.incoming
	for index, page := range pages {
		if incoming.missing != nil {
			if !r.isMissingLocked(page) || incoming.installing.Contains(page) {
				continue
			}
			incoming.installing.Add(page)
		}
		claimed |= 1 << index
		if data != nil || r.populated.Contains(page) {
			stored |= 1 << index
		}
		if !r.populated.Contains(page) {
			unpopulated |= 1 << index
		}
	}
	r.mu.Unlock()
	err := r.storePages(pages, data, stored, unpopulated)
	var buffer [MaxBatchPages]uint32
	mappable, holes := buffer[:0], []uint32(nil)
	incoming.claimantCount.Add(1)
	defer incoming.claimantCount.Add(-1)
	r.mu.Lock()
	for index, page := range pages {
		if claimed&(1<<index) == 0 {
			continue
		}
		if incoming.installing != nil {
			incoming.installing.Remove(page)
		}
		if err != nil {
			continue
		}
		if stored&(1<<index) != 0 {
			r.populated.Add(page)
		}
		wasRequested := r.markPresentLocked(page)
		if r.claimMappingLocked(page) {
			mappable = append(mappable, page)
		} else if wasRequested && incoming.mapped != nil {
			incoming.mapped.Add(page)
			holes = append(holes, page)
		}
	}
	r.mu.Unlock()
	for _, page := range holes {
		err = errors.Join(err, r.backend.mapHoles(page, 1, true))
	}
	return errors.Join(err, mapCleanRuns(mappable, r.backend.mapRun))
}

func (r *Region) storePages(pages []uint32, data []byte, stored, unpopulated uint64) error {
	if stored == 0 {
		return nil
	}
	r.storeMu.RLock()
	defer r.storeMu.RUnlock()
	defer r.allocationLimit.acquireSlot(bits.OnesCount64(stored & unpopulated))()
	err := r.backend.writeRuns(func(yield func(pageRun) bool) {
		for start := 0; start < len(pages); start++ {
			if stored&(1<<start) == 0 {
				continue
			}
			run := pageRun{first: pages[start], isHole: unpopulated&(1<<start) != 0, data: zeroPage[:]}
			if data != nil {
				end := start + 1
				for end < len(pages) && stored&(1<<end) != 0 && pages[end] == pages[end-1]+1 {
					end++
				}
				run.data, start = data[start*PageSize:end*PageSize], end-1
			}
			if !yield(run) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("store %d pages from page %d on: %w", len(pages), pages[0], err)
	}
	return nil
}

func (r *Region) isMissingLocked(page uint32) bool {
	return r.incoming.missing != nil && r.incoming.missing.Contains(page)
}

// markPresentLocked reports whether page had been requested.
func (r *Region) markPresentLocked(page uint32) bool {
	if !r.isMissingLocked(page) {
		return false
	}
	r.incoming.missing.Remove(page)
	waiter, wasRequested := r.incoming.waiters[page]
	if wasRequested {
		close(waiter.installed)
		delete(r.incoming.waiters, page)
	}
	r.finishIfCompleteLocked()
	return wasRequested
}

// finishIfCompleteLocked releases the resources for installing pages. Because that takes about
// 15 ms per GiB, it waits for Activate, which ends the pause.
func (r *Region) finishIfCompleteLocked() {
	if r.incoming.isActive && r.incoming.missing.GetCount() == 0 && !r.isClosed {
		r.incoming.installing = nil
		r.workers.Go(r.backend.finishWrites)
		if r.incoming.mapped != nil {
			r.workers.Go(r.mapRemainingHoles)
		}
	}
}

// claimMappingLocked reports whether the caller must map page.
func (r *Region) claimMappingLocked(page uint32) bool {
	mapped := r.incoming.mapped
	if mapped == nil || mapped.Contains(page) || !r.populated.Contains(page) || r.isMissingLocked(page) {
		return false
	}
	mapped.Add(page)
	return true
}

func mapCleanRuns(pages []uint32, mapRun func(first, count uint32, clean bool) error) error {
	for start, length := range iterateRuns(pages) {
		if err := mapRun(pages[start], uint32(length), true); err != nil {
			return fmt.Errorf("map %d pages at page %d: %w", length, pages[start], err)
		}
	}
	return nil
}

// SetMissing declares that every page outside missing is current, and takes ownership of the
// bitmap. It must be called once, while no InstallPages call is in progress.
func (r *Region) SetMissing(missing *Bitmap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.incoming.missing = missing
	if r.incoming.installing == nil {
		r.incoming.installing = NewBitmap(r.pageCount)
	}
	r.incoming.waiters = map[uint32]pageWaiter{}
}

// ArmFaults allows the guest to run while pages are missing. It must follow SetMissing.
// requestPage is called once for each missing page that is accessed, and must not block.
func (r *Region) ArmFaults(requestPage func(Fault)) error {
	if err := r.backend.armFaults(r.handleFault); err != nil {
		return fmt.Errorf("register for page faults: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.incoming.mapped = NewBitmap(r.pageCount)
	r.incoming.requestPage = requestPage
	return nil
}

// Activate starts the background work that follows a cutover: after ArmFaults it maps the present
// pages, so that the guest does not fault on each of them. It has no effect before SetMissing.
func (r *Region) Activate() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isClosed || r.incoming.isActive || r.incoming.missing == nil {
		return
	}
	r.incoming.isActive = true
	r.finishIfCompleteLocked()
	if r.incoming.mapped == nil {
		return
	}
	r.workers.Go(func() {
		// An error means that the guest has exited or the region is closed.
		_ = processInParallel(r.pageCount, mapThreadCount, func(first, end uint32) error {
			for ; first < end; first += MaxBatchPages {
				if err := r.mapPresentPages(first, min(first+MaxBatchPages, end)); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (r *Region) mapPresentPages(first, end uint32) error {
	return r.claimAndMapPages(first, end, r.claimMappingLocked, r.backend.mapRun)
}

func (r *Region) claimAndMapPages(first, end uint32, claimLocked func(page uint32) bool, mapRun func(first, count uint32, clean bool) error) error {
	var buffer [MaxBatchPages]uint32
	pages := buffer[:0]
	r.incoming.claimantCount.Add(1)
	defer r.incoming.claimantCount.Add(-1)
	r.mu.Lock()
	if r.isClosed {
		r.mu.Unlock()
		return ErrClosed
	}
	for page := first; page < end; page++ {
		if claimLocked(page) {
			pages = append(pages, page)
		}
	}
	r.mu.Unlock()
	return mapCleanRuns(pages, mapRun)
}

// handleFault resolves a guest fault. A signal makes the kernel report a pending fault again, so
// duplicates are common. Mapping fails only if the guest has exited or memory is exhausted; the
// thread then stays blocked.
func (r *Region) handleFault(fault Fault) {
	if r.requestIfMissing(fault) != nil {
		return
	}
	r.mu.Lock()
	wasMapped := r.incoming.mapped.Contains(fault.Page)
	isPopulated := r.populated.Contains(fault.Page)
	if !isPopulated {
		r.incoming.mapped.Add(fault.Page)
	}
	if wasMapped && r.incoming.claimantCount.Load() > 0 {
		r.incoming.contested = append(r.incoming.contested, fault.Page)
	}
	r.mu.Unlock()
	// If the kernel unmapped a page to swap it out, its written bit must not be reset.
	switch {
	case !isPopulated:
		_ = r.backend.mapHoles(fault.Page, 1, !wasMapped)
	case wasMapped:
		_ = r.backend.mapRun(fault.Page, 1, false)
	default:
		first := fault.Page &^ (faultAroundPages - 1)
		_ = r.mapPresentPages(first, min(first+faultAroundPages, r.pageCount))
	}
}

// addContestedPagesLocked adds to written the pages whose written bit a claimant may have erased.
func (r *Region) addContestedPagesLocked(written *Bitmap) {
	for _, page := range r.incoming.contested {
		written.Add(page)
	}
	if r.incoming.claimantCount.Load() == 0 {
		r.incoming.contested = nil
	}
}

// requestIfMissing returns nil if the page is present, and otherwise a channel that is closed
// when it has been installed.
func (r *Region) requestIfMissing(fault Fault) <-chan struct{} {
	r.mu.Lock()
	if !r.isMissingLocked(fault.Page) {
		r.mu.Unlock()
		return nil
	}
	waiter, wasRequested := r.incoming.waiters[fault.Page]
	if !wasRequested {
		waiter = pageWaiter{thread: fault.Thread, installed: make(chan struct{})}
		r.incoming.waiters[fault.Page] = waiter
	}
	requestPage := r.incoming.requestPage
	r.mu.Unlock()
	if !wasRequested && requestPage != nil {
		requestPage(fault)
	}
	return waiter.installed
}

// waitUntilPresent requests all missing pages among pages and waits for them.
func (r *Region) waitUntilPresent(ctx context.Context, pages []uint32, thread uint32) error {
	if r.GetMissingCount() == 0 {
		return nil
	}
	var pending []<-chan struct{}
	for _, page := range pages {
		if installed := r.requestIfMissing(Fault{Page: page, Thread: thread}); installed != nil {
			pending = append(pending, installed)
		}
	}
	for _, installed := range pending {
		select {
		case <-installed:
		case <-r.closed:
			return ErrClosed
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// GetMissingCount returns the number of missing pages, which is 0 before SetMissing.
func (r *Region) GetMissingCount() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.incoming.missing == nil {
		return 0
	}
	return r.incoming.missing.GetCount()
}

// GetMissing returns a copy of the missing set. It must follow SetMissing.
func (r *Region) GetMissing() *Bitmap {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.incoming.missing.Clone()
}

// RemovePresent deletes from set those of pages that are not missing.
func (r *Region) RemovePresent(set *Bitmap, pages []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, page := range pages {
		if !r.isMissingLocked(page) {
			set.Remove(page)
		}
	}
}

// ListFaults returns the unanswered requests in page order, to repeat them after a link break.
func (r *Region) ListFaults() []Fault {
	r.mu.Lock()
	defer r.mu.Unlock()
	faults := make([]Fault, 0, len(r.incoming.waiters))
	for page, waiter := range r.incoming.waiters {
		faults = append(faults, Fault{Page: page, Thread: waiter.thread})
	}
	slices.SortFunc(faults, func(left, right Fault) int { return int(left.Page) - int(right.Page) })
	return faults
}
