package standby

import (
	"context"
	"errors"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
)

// Save is the owner's side of a suspension. It stops the refresh of its Copy until Close. Only the methods of its
// upload may overlap other calls.
type Save struct {
	*savedUpload
	copy *Copy
	// Close may be called repeatedly.
	Close func()

	tracker *memory.Tracker
	// sent holds the pages whose hashes are in pageHashes. The holder has them, unless they are in pending too.
	sent, pending *memory.Bitmap
	pageHashes    []byte
}

// BeginSave uses the copy of GetSaveOption, and calls ReserveHolder if there is none.
func (c *Copy) BeginSave(ctx context.Context, excluded []ids.HostID) (save *Save, err error) {
	if c.GetSaveOption(excluded).Holder == 0 {
		if err := c.ReserveHolder(ctx, excluded); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	r, destination := c.findSaveCopyLocked(excluded)
	if destination.Holder == 0 {
		c.mu.Unlock()
		return nil, errors.New("the host that has accepted the copy is leaving")
	}
	c.delegationCount, c.delegated, c.handedOver = c.delegationCount+1, r, nil
	c.mu.Unlock()
	region := c.guest.Region
	save = &Save{copy: c, tracker: region.NewTracker(), sent: memory.NewBitmap(region.GetPageCount()), pending: memory.NewBitmap(region.GetPageCount())}
	save.Close = sync.OnceFunc(func() {
		save.tracker.Close()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.delegationCount--
	})
	save.savedUpload = c.manager.newSavedUpload(destination, region.GetPageCount())
	return save, nil
}

// PinCopy follows the commit of vmrecord.BeginSuspension with epoch.
func (s *Save) PinCopy(ctx context.Context, epoch ids.Epoch) error { return s.pinCopy(ctx, epoch, 0) }

// Precopy lets the holder verify the pages that the running guest rarely writes, and sends those that differ. The other
// pages would probably be sent twice, and a longer pause costs nothing before a suspension. A further call does nothing.
func (s *Save) Precopy(ctx context.Context) error {
	if s.pageHashes != nil {
		return nil
	}
	region := s.copy.guest.Region
	if err := region.Scan(); err != nil {
		return err
	}
	s.collectWrites()
	s.pageHashes = make([]byte, int(s.pageCount)*hashBytes)
	cold := memory.NewBitmap(s.pageCount)
	var scores [blockPages]uint8
	for pages := range (&blockQueue{pages: s.pending}).iterateBlocks {
		region.CopyScores(pages.block*blockPages, scores[:])
		for index, score := range scores {
			if score > maxColdScore {
				pages.mask &^= 1 << index
			}
		}
		addSelection(cold, pages)
	}
	return s.sendGuestPages(ctx, cold, true)
}

// Finalize follows Precopy and the pause. It seals the copy, and returns the value for vmrecord.CommitSuspension.
func (s *Save) Finalize(ctx context.Context, guestState []byte) (vmrecord.SavedState, error) {
	if err := s.copy.guest.Region.ScanPaused(); err != nil {
		return vmrecord.SavedState{}, err
	}
	s.collectWrites()
	if err := s.sendGuestPages(ctx, s.pending.Clone(), false); err != nil {
		return vmrecord.SavedState{}, err
	}
	saved := manifest{Seed: s.seed, GuestState: guestState, CompressionRatio: s.copy.guest.Region.GetProfile().CompressionRatio}
	indexes, hashes := make([]uint32, 0, blockPages), make([]byte, 0, blockPages*hashBytes)
	for block := range s.sent.GetWordCount() {
		pages := selection{block: block, mask: s.sent.GetWord(block)}
		hashes = hashes[:0]
		for _, page := range pages.appendPages(indexes) {
			hashes = append(hashes, s.getPageHash(page)...)
		}
		saved.appendBlock(pages.mask, hashes)
	}
	return s.sealCopy(ctx, wire.Encode(saved))
}

func (s *Save) getPageHash(page uint32) []byte { return s.pageHashes[int(page)*hashBytes:][:hashBytes] }

func (s *Save) collectWrites() {
	previousCount := s.pending.GetCount()
	s.tracker.Collect(s.pending)
	s.recordProgress(0, int64(s.pending.GetCount()-previousCount)*memory.PageSize)
}

// sendGuestPages takes a subset of s.pending. A page that is written during its read is collected again.
func (s *Save) sendGuestPages(ctx context.Context, selected *memory.Bitmap, shouldVerify bool) error {
	s.pending.RemoveAll(selected)
	s.sent.AddAll(selected)
	return s.sendPages(ctx, selected, func(ctx context.Context, pages selection, buffer []byte) (contents, hashes []byte, err error) {
		indexes, contents := pages.appendPages(make([]uint32, 0, blockPages)), buffer[:pages.getSizeBytes()]
		if err := s.manager.config.BulkBudget.RunInSlot(ctx, func() error {
			err := s.copy.guest.Region.ReadPages(ctx, indexes, contents, readerThread)
			hashes = appendPageHashes(make([]byte, 0, len(indexes)*hashBytes), contents, s.seed)
			return err
		}); err != nil {
			return nil, nil, err
		}
		for index, page := range indexes {
			copy(s.getPageHash(page), hashes[index*hashBytes:])
		}
		if !shouldVerify {
			hashes = nil
		}
		return contents, hashes, nil
	})
}
