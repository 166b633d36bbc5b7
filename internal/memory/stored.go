package memory

import "fmt"

// A Region without a guest can hold a copy of another host's guest, and later become the target of
// that guest's migration. This file has the operations on such stored pages.

// AdoptStoredPages returns every page that may be non-zero, also if this Region did not write it,
// and prepares for VisitPages and InstallPages on all of them. It must not overlap other writes.
func (r *Region) AdoptStoredPages() (*Bitmap, error) {
	if err := r.findStoredPages(); err != nil {
		return nil, err
	}
	r.mu.Lock()
	stored := r.populated.Clone()
	r.incoming.installing = NewBitmap(r.pageCount) // SetMissing would allocate it during the pause.
	r.mu.Unlock()
	if stored.GetCount() > int(r.pageCount/2) {
		r.backend.prepareRewrites()
	}
	return stored, nil
}

// VisitPages calls visit with the index and the stored content of each of up to MaxBatchPages pages,
// missing or not. visit must neither retain nor change content, nor call the Region.
func (r *Region) VisitPages(pages []uint32, visit func(index int, content []byte)) error {
	if err := r.validateBatch(pages); err != nil {
		return err
	}
	populated := r.getPopulatedMask(pages)
	r.backend.viewPages(func(getContent func(page uint32) []byte) {
		for index, page := range pages {
			content := zeroPage[:]
			if populated&(1<<index) != 0 {
				content = getContent(page)
			}
			visit(index, content)
		}
	})
	return nil
}

func (r *Region) getPopulatedMask(pages []uint32) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.populated.GetMask(pages)
}

// KeepPageTables keeps the page tables that InstallPages creates, 2 MiB per GiB, so that a later migration
// into the region verifies and patches those pages without page faults.
func (r *Region) KeepPageTables() { r.backend.keepPageTables() }

// Detach closes r and returns a Region with the same pages, but without a guest or a missing set.
// The guest must have exited. After an error r is closed too. A channel that Released has returned
// before passes to the new Region with the memory.
func (r *Region) Detach() (*Region, error) {
	defer r.Close()
	backend, err := r.backend.reopenPages()
	if err != nil {
		return nil, fmt.Errorf("reopen memory of %d pages: %w", r.pageCount, err)
	}
	detached := newRegion(backend, r.GetSize())
	detached.released, r.released = r.released, detached.released
	detached.releaseHook, r.releaseHook = r.releaseHook, nil
	r.mu.Lock()
	detached.populated.AddAll(r.populated)
	r.mu.Unlock()
	if kernel, ok := backend.(*kernelBackend); ok {
		detached.file = kernel.file
	}
	return detached, nil
}
