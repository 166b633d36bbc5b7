package migration

import (
	"errors"
	"fmt"
	"time"
)

// Delegation lets another component supply pages to the target, for example from a copy on a
// third host. That component:
//
//  1. lists the pages in SenderOptions.DelegatedPages;
//  2. after NewSender, reads each page from the source region and sends its hash to the target;
//  3. on the target, loads the page, verifies the hash and calls InstallDelegated;
//  4. on the source, calls ResolveDelegated with the outcome, also after a timeout.
//
// A page that the guest writes after NewSender is sent by the engine whatever the outcome, and so
// is a page that is unresolved at Finalize. Precopy does not return while pages are unresolved.

// ResolveDelegated reports that InstallDelegated has succeeded for pages, or that the engine must
// send them. It ignores pages that are not delegated, and has no effect after Finalize.
func (s *Sender) ResolveDelegated(pages []uint32, isInstalled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.handoff != nil {
		return
	}
	for _, page := range pages {
		if page >= s.region.GetPageCount() || !s.pages.delegated.Contains(page) {
			continue
		}
		s.pages.delegated.Remove(page)
		if !isInstalled {
			s.pages.deferred.Remove(page)
			s.pages.bulk.pages.Add(page)
		}
	}
	s.progress.LastProgress = time.Now()
	if !isInstalled {
		s.wakeSessionLocked()
	}
	if s.pages.delegated.GetCount() == 0 {
		notify(s.changed)
	}
}

// InstallDelegated stores up to memory.MaxBatchPages verified pages. It fails, and stores nothing,
// after the handoff or if one of the pages has already arrived by either path.
func (r *Receiver) InstallDelegated(pages []uint32, data []byte) error {
	r.installMu.RLock()
	defer r.installMu.RUnlock()
	r.delegationMu.RLock()
	defer r.delegationMu.RUnlock()
	if err := r.claimDelegated(pages); err != nil {
		return err
	}
	defer r.workers.Done()
	err := r.region.InstallPages(pages, data)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, page := range pages {
		r.delegatedInstalls.Remove(page)
	}
	return err
}

func (r *Receiver) claimDelegated(pages []uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return ErrClosed
	}
	if isClosed(r.handedOff) {
		return errors.New("delegated pages arrived after the handoff")
	}
	for _, page := range pages {
		if page >= r.region.GetPageCount() || r.arrived.Contains(page) {
			return fmt.Errorf("delegated page %d is outside the region or has already arrived", page)
		}
	}
	for _, page := range pages {
		r.arrived.Add(page)
		r.delegatedInstalls.Add(page)
	}
	r.workers.Add(1)
	return nil
}

// excludeDelegated returns when no InstallDelegated call can overwrite the pages of a frame.
func (r *Receiver) excludeDelegated(pages *frame) {
	hasConflict := false
	r.mu.Lock()
	for _, list := range [...][]uint32{pages.contentPages, pages.zeroPages} {
		for _, page := range list {
			r.arrived.Add(page)
			hasConflict = hasConflict || r.delegatedInstalls.Contains(page)
		}
	}
	r.mu.Unlock()
	if hasConflict {
		r.delegationMu.Lock()
		r.delegationMu.Unlock() //nolint:staticcheck // The lock is a barrier for calls in progress.
	}
}
