package standby

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/memory"
)

// pausedRank precedes every rank that a planner uses.
const pausedRank = -1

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

// findSaveReplicaLocked returns the replica on a staying holder that lacks the fewest pages, or nil.
func (c *Copy) findSaveReplicaLocked(excluded []ids.HostID) (best *replica) {
	for _, r := range c.replicas {
		holder := r.location.Holder
		isUsable := c.manager.isHolderAvailable(holder) && !c.manager.isHolderLeaving(holder) && !slices.Contains(excluded, holder)
		if isUsable && (best == nil || r.getStatus().CurrentBytes > best.getStatus().CurrentBytes) {
			best = r
		}
	}
	return best
}

// SaveOption describes the copy that BeginSave would use.
type SaveOption struct {
	// IsPossible is false if no host can get a copy. Holder is zero for a new one.
	IsPossible bool
	Holder     ids.HostID
	// IsUnlikely is set if a new copy is needed, and no host has accepted the latest request for one.
	IsUnlikely bool
	// CurrentBytes need not be sent, but the holder reads them at ReadBytesPerSecond, which is zero if it is unknown.
	CurrentBytes, ReadBytesPerSecond int64
}

// GetSaveOption asks no other host.
func (c *Copy) GetSaveOption(excluded []ids.HostID) SaveOption {
	c.mu.Lock()
	r, wasRefused := c.findSaveReplicaLocked(excluded), c.wasRefused
	c.mu.Unlock()
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		return SaveOption{IsPossible: true, Holder: r.location.Holder, CurrentBytes: int64(r.current.GetCount()) * memory.PageSize, ReadBytesPerSecond: r.fileBytesPerSecond}
	}
	return SaveOption{IsPossible: !c.manager.config.Disabled && len(c.manager.listPossibleHolders(excluded)) > 0, IsUnlikely: wasRefused}
}

func (m *Manager) listPossibleHolders(excluded []ids.HostID) []membership.Member {
	return slices.DeleteFunc(hoststate.ListGossipedMembers(m.config.Members, hoststate.State.CanHoldReplica), func(member membership.Member) bool {
		return member.ID == m.config.Transport.GetHost() || slices.Contains(excluded, member.ID)
	})
}

// RequestOffers updates SaveOption.IsUnlikely in the background, at most once per renewInterval. A leaving host creates
// no replicas, and so learns of no refusal otherwise.
func (c *Copy) RequestOffers(excluded []ids.HostID) {
	c.mu.Lock()
	isDue := time.Since(c.offerTime) >= renewInterval
	if isDue {
		c.offerTime = time.Now()
	}
	c.mu.Unlock()
	if !isDue {
		return
	}
	c.manager.startTask(func() {
		offers := c.manager.rankSample(c.ctx, c.newCopyRequest(0), c.guest.Demand, c.manager.listPossibleHolders(excluded))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wasRefused = len(offers) == 0
	})
}

// BeginSave chooses a replica, or creates a copy, on a host other than the excluded ones.
func (c *Copy) BeginSave(ctx context.Context, excluded []ids.HostID) (save *Save, err error) {
	c.mu.Lock()
	r := c.findSaveReplicaLocked(excluded)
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
	var destination location
	if r != nil {
		destination = r.location
	} else if destination, err = c.manager.createCopy(ctx, c.newCopyRequest(0), holderConstraints{acceptsAnyZone: true, excluded: excluded, demand: c.guest.Demand}); err != nil {
		save.Close()
		return nil, err
	}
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
	s.SetRank(pausedRank)
	if err := s.copy.guest.Region.ScanPaused(); err != nil {
		return vmrecord.SavedState{}, err
	}
	s.collectWrites()
	if err := s.sendGuestPages(ctx, s.pending.Clone(), false); err != nil {
		return vmrecord.SavedState{}, err
	}
	saved := manifest{Seed: s.seed, GuestState: guestState}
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
