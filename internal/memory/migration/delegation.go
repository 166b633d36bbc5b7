package migration

import (
	"errors"
	"fmt"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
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
//
// Until then Precopy sends only the pages that are likely to stay clean. When it has none, it
// reclaims delegated pages from the highest index down, behind all other senders. A component
// that works in ascending order therefore never leaves the link idle, however slow it is.

const (
	// maxStableScore is the highest write score that is sent while pages are delegated.
	maxStableScore = 147
	// maxDelegationGain bounds the factor by which delegation lowers the waste that ends a pre-copy.
	// Beyond it, a post-copy would stall the guest in order to save a negligible time.
	maxDelegationGain = 4
	// reclaimRankOffset puts a reclaiming sender behind every rank that a planner uses.
	reclaimRankOffset = 1 << 24
)

// getRankLocked returns the rank of the bulk flows.
func (s *Sender) getRankLocked() int {
	if s.progress.IsReclaiming && !s.options.IsDelegationUnreliable {
		return s.options.Rank + reclaimRankOffset
	}
	return s.options.Rank
}

// updateReclaimingLocked reports whether the bulk flows must take delegated pages.
func (s *Sender) updateReclaimingLocked() bool {
	bulk := &s.pages.bulk
	isReclaiming := s.handoff == nil && s.isPrecopying && s.precopy.roundIndex > 0 && s.pages.delegated.GetCount() > 0 &&
		(bulk.pages.GetCount() == 0 || bulk.order[bulk.passIndex].Max > maxStableScore)
	if isReclaiming != s.progress.IsReclaiming {
		s.progress.IsReclaiming = isReclaiming
		if s.session != nil {
			s.session.setRank(s.getRankLocked())
		}
		s.wakeSessionLocked()
		workqueue.Notify(s.changed)
	}
	return isReclaiming
}

// reclaimPagesLocked moves the delegated pages of the highest word that has any to selected, up to
// its capacity.
func (s *Sender) reclaimPagesLocked(selected []uint32) []uint32 {
	if s.engine.options.DisableReclaiming {
		return selected
	}
	delegated := s.pages.delegated
	for delegated.GetWord(s.pages.reclaimWord) == 0 {
		s.pages.reclaimWord--
	}
	first := s.pages.reclaimWord * memory.WordPages
	for page := range delegated.IterateRange(first, first+memory.WordPages) {
		if len(selected) == cap(selected) {
			break
		}
		delegated.Remove(page)
		s.pages.deferred.Remove(page)
		selected = append(selected, page)
	}
	s.updateReclaimingLocked()
	return selected
}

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
		s.pages.patchable.Add(page)
		if !isInstalled {
			s.pages.deferred.Remove(page)
			s.pages.bulk.pages.Add(page)
		}
	}
	s.finishResolutionLocked(isInstalled)
}

// RevokeDelegation is ResolveDelegated without an installation for all pages that are still delegated.
func (s *Sender) RevokeDelegation() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.handoff != nil {
		return
	}
	pages := &s.pages
	pages.patchable.AddAll(pages.delegated)
	pages.deferred.RemoveAll(pages.delegated)
	pages.bulk.pages.AddAll(pages.delegated)
	pages.delegated.Clear()
	s.finishResolutionLocked(false)
}

func (s *Sender) finishResolutionLocked(isInstalled bool) {
	s.updateReclaimingLocked()
	if isInstalled {
		s.progress.LastProgress = time.Now()
	} else {
		s.wakeSessionLocked()
	}
	if s.pages.delegated.GetCount() == 0 {
		workqueue.Notify(s.changed)
	}
}

// HasDelegatedPages reports whether ResolveDelegated can still have an effect.
func (s *Sender) HasDelegatedPages() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handoff == nil && s.pages.delegated.GetCount() > 0
}

// InstallDelegated stores up to memory.MaxBatchPages pages. An unverified page must be resolved as not
// installed, and then serves as the base of a patch. The call fails, and stores nothing, after the
// handoff or if the region already has one of the pages.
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
		r.delegatedPages.Add(page)
	}
	r.workers.Add(1)
	return nil
}

// excludeDelegated returns when no InstallDelegated call can overwrite the pages of a frame.
func (r *Receiver) excludeDelegated(pages *frame) {
	hasConflict := false
	r.mu.Lock()
	for _, list := range pages.listPages() {
		for _, page := range list {
			r.arrived.Add(page)
			r.delegatedPages.Remove(page)
			hasConflict = hasConflict || r.delegatedInstalls.Contains(page)
		}
	}
	r.mu.Unlock()
	if hasConflict {
		r.delegationMu.Lock()
		r.delegationMu.Unlock() //nolint:staticcheck // The lock is a barrier for calls in progress.
	}
}

// GetDelegatedPages returns the pages that InstallDelegated stored and that the source has not
// replaced and will not replace. It must follow WaitUntilResumable.
func (r *Receiver) GetDelegatedPages() *memory.Bitmap {
	r.mu.Lock()
	defer r.mu.Unlock()
	pages := r.delegatedPages.Clone()
	pages.RemoveAll(r.region.GetMissing())
	return pages
}
