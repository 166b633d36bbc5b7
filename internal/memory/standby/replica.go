package standby

import (
	"cmp"
	"math/bits"
	"sync"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/memory"
)

const (
	// maxColdScore is the write score of a page whose only recent write was 16 s ago. Pages with
	// higher scores are uploaded only where patches pay.
	maxColdScore = 120
	// segmentBlocks is the number of blocks whose scores are read at once.
	segmentBlocks = 16
	// A replica is filled once at most 1 non-zero page in unfilledDivisor is cold and unsent.
	unfilledDivisor = 8
)

// replica is what the owner knows of a guest's pages on one holder. It is safe for concurrent use.
type replica struct {
	manager  *Manager
	guest    Guest
	location location
	isInZone bool
	tracker  *memory.Tracker
	// granted wakes the uploader.
	granted chan struct{}
	// These belong to Copy.maintainReplicas. stopUploader returns when the uploader has ended.
	stopUploader                 func()
	renewTime, platformCheckTime time.Time
	isUnableToRun                bool

	// mu is acquired after Copy.mu.
	mu sync.Mutex
	// The three sets are disjoint, and together hold every non-zero page as of the last collection.
	// The holder has an older or an unknown version of a stale page, and none of an unsent page.
	current, stale, unsent *memory.Bitmap
	isFilled               bool
	grant                  refreshGrant
	patches                patchEstimate
	// refreshedBytes counts the wire bytes by which refreshes have shortened a migration.
	refreshedBytes     float64
	loadBytesPerSecond int64
	fileBytesPerSecond int64
	isHolderIneligible bool
	isResident         bool
}

// newReplica returns an empty replica without an uploader.
func (c *Copy) newReplica(held location) *replica {
	pageCount := c.guest.Region.GetPageCount()
	r := &replica{
		manager: c.manager, guest: c.guest, location: held, isInZone: c.manager.isInLocalZone(held.Holder),
		tracker: c.guest.Region.NewTracker(), granted: make(chan struct{}, 1), stopUploader: func() {}, renewTime: time.Now(),
		current: memory.NewBitmap(pageCount), stale: memory.NewBitmap(pageCount), unsent: memory.NewBitmap(pageCount),
	}
	r.tracker.Collect(r.unsent)
	return r
}

// skipFill leaves the unsent pages to the refresh. It precedes all concurrent use of r.
func (r *replica) skipFill() { r.stale, r.unsent, r.isFilled = r.unsent, r.stale, true }

// collectWritesLocked applies the writes that scans have found.
func (r *replica) collectWritesLocked() {
	r.tracker.Collect(r.unsent)
	r.stale.AddAll(r.current)
	r.current.RemoveAll(r.unsent)
	r.stale.RemoveAll(r.current)
	r.unsent.RemoveAll(r.stale)
}

// markUnsent makes the next pass upload the pages again.
func (r *replica) markUnsent(blocks ...selection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.movePagesLocked(r.unsent, blocks...)
}

func (r *replica) movePagesLocked(destination *memory.Bitmap, blocks ...selection) {
	for _, moved := range blocks {
		for _, set := range [...]*memory.Bitmap{r.current, r.stale, r.unsent} {
			removeSelection(set, moved)
		}
		addSelection(destination, moved)
	}
}

// visitPages calls visit, under r.mu, for each page of set in the segment from firstBlock on whose score
// is at most maxScore. offset is the page's block minus firstBlock.
func (r *replica) visitPages(set *memory.Bitmap, firstBlock uint32, maxScore uint8, visit func(offset uint32, bit int, score uint8)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var scores [segmentBlocks * blockPages]uint8
	hasScores := false
	for offset := range min(segmentBlocks, set.GetWordCount()-firstBlock) {
		for word := set.GetWord(firstBlock + offset); word != 0; word &= word - 1 {
			if !hasScores {
				r.guest.Region.CopyScores(firstBlock*blockPages, scores[:])
				hasScores = true
			}
			bit := bits.TrailingZeros64(word)
			if score := scores[int(offset)*blockPages+bit]; score <= maxScore {
				visit(offset, bit, score)
			}
		}
	}
}

func (r *replica) hasBeenFilled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.isFilled
}

func (r *replica) countColdUnsentBytes() (byteCount int64) {
	for first := uint32(0); first < r.unsent.GetWordCount(); first += segmentBlocks {
		r.visitPages(r.unsent, first, maxColdScore, func(uint32, int, uint8) { byteCount += memory.PageSize })
	}
	return byteCount
}

// detectFill reports whether the replica has become filled.
func (r *replica) detectFill() bool {
	if r.hasBeenFilled() {
		return false
	}
	unsentBytes := r.countColdUnsentBytes()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isFilled = unsentBytes <= r.guest.Region.GetProfile().NonZeroBytes/unfilledDivisor
	return r.isFilled
}

// recordRenewal limits the load rate to the holder's link if the holder cannot be the target.
func (r *replica) recordRenewal(reply renewal) {
	rate := reply.ReadBytesPerSecond
	if reply.IsResident {
		rate = VerifiedBytesPerSecond
	}
	member, _ := r.manager.config.Members.GetMember(r.location.Holder)
	state := hoststate.FromGossip(member)
	isHolderIneligible := reply.FreeMemoryBytes < r.guest.Region.GetSize() || state.IsCordoned() || state.IsAvoided() || r.isUnableToRun
	if isHolderIneligible {
		linkRate := int64(float64(member.LinkBytesPerSecond) * memory.PageSize / r.estimateWireBytesPerPage())
		rate = min(cmp.Or(rate, linkRate), linkRate)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fileBytesPerSecond = reply.ReadBytesPerSecond
	r.loadBytesPerSecond, r.isHolderIneligible, r.isResident = rate, isHolderIneligible, reply.IsResident
}

// estimateWireBytesPerPage applies to a page that is sent whole.
func (r *replica) estimateWireBytesPerPage() float64 {
	return memory.PageSize * r.guest.Region.GetProfile().CompressionRatio * wireOverhead
}

// getStatus disregards the state of the holder.
func (r *replica) getStatus() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	status := Status{
		Holder: r.location.Holder, CurrentBytes: int64(r.current.GetCount()) * memory.PageSize,
		LoadBytesPerSecond: r.loadBytesPerSecond, LocalBytesPerSecond: r.fileBytesPerSecond, IsHolderIneligible: r.isHolderIneligible, IsResident: r.isResident,
	}
	if savedFraction := r.patches.getSavedFraction(); savedFraction > 0 {
		status.BaseBytes = int64(r.stale.GetCount()) * memory.PageSize
		status.SavedBytes = int64(savedFraction * float64(status.BaseBytes))
	}
	return status
}

// getMissingFraction returns the part of the guest's non-zero memory that a migration with this replica sends.
func (r *replica) getMissingFraction() float64 {
	return 1 - float64(r.getStatus().GetAvoidedBytes())/float64(max(r.guest.Region.GetProfile().NonZeroBytes, 1))
}
