package migration

import "evac/internal/memory"

// The passes of each order cover all write scores. A score step of 16 is a factor of 2 in the
// write rate.
var (
	addressOrder     = []memory.ScoreRange{{Max: 255}}
	stableFirstOrder = []memory.ScoreRange{
		{Max: 0}, {Max: 63}, {Max: 111}, {Max: 131}, {Max: 147}, {Max: 163}, {Max: 179}, {Max: 195}, {Max: 211}, {Max: 227}, {Max: 255},
	}
	hotFirstOrder = []memory.ScoreRange{
		{Min: 228, Max: 255}, {Min: 196, Max: 255}, {Min: 164, Max: 255}, {Min: 132, Max: 255}, {Min: 64, Max: 255}, {Max: 255},
	}
)

// maxSelectionsPerFrame bounds the time for which takePages holds the sender's mutex.
const maxSelectionsPerFrame = 8

// pageQueue yields a set of pages in passes of ascending address, one pass per score range.
// Scores are read when a pass reaches a page, so writes during the transfer affect the order.
type pageQueue struct {
	pages     *memory.Bitmap
	order     []memory.ScoreRange
	passIndex int
	cursor    uint32
}

func (q *pageQueue) restart(order []memory.ScoreRange) { q.order, q.passIndex, q.cursor = order, 0, 0 }

func (q *pageQueue) isInColdPass() bool {
	return q.pages.GetCount() > 0 && q.order[q.passIndex].Max <= maxColdScore
}

// takePages appends to selected, up to its capacity, from a bounded part of the region. It may
// append nothing although pages remain.
func (q *pageQueue) takePages(region *memory.Region, selected []uint32) []uint32 {
	for attempt := 0; attempt < maxSelectionsPerFrame && len(selected) < cap(selected) && q.pages.GetCount() > 0; attempt++ {
		selected, q.cursor = region.SelectPages(q.pages, q.cursor, q.order[q.passIndex], selected)
		if q.cursor == region.GetPageCount() {
			q.cursor, q.passIndex = 0, min(q.passIndex+1, len(q.order)-1)
		}
	}
	return selected
}

// pageSets is the source's knowledge of the target's pages. Before the handoff, a page that is
// not current on the target is in a queue, deferred, in flight or delegated, and the queues are
// disjoint from each other and from those sets. After it, only the queues are maintained.
type pageSets struct {
	bulk   pageQueue
	urgent pageQueue
	// unverified holds the pages that the target had before the migration and that are probably current.
	unverified *memory.Bitmap
	// unverifiedWord is at most the index of the lowest word of unverified that is not zero.
	unverifiedWord uint32
	// deferred holds the pages for the next round.
	deferred *memory.Bitmap
	// inFlight holds the pages of unacknowledged frames.
	inFlight *memory.Bitmap
	// delegated holds the pages that another component has yet to supply. Like inFlight, it is
	// disjoint from the queues.
	delegated *memory.Bitmap
	// reclaimWord is at least the index of the highest word of delegated that is not zero.
	reclaimWord uint32
	// delegatedCount is the initial size of delegated.
	delegatedCount int
	// sent holds the pages that were taken from the bulk or urgent queue at least once.
	sent *memory.Bitmap
	// patchable holds the pages of which the target probably has some version.
	patchable *memory.Bitmap
}

func newPageSets(pageCount uint32) pageSets {
	return pageSets{
		bulk:       pageQueue{pages: memory.NewBitmap(pageCount), order: addressOrder},
		urgent:     pageQueue{pages: memory.NewBitmap(pageCount), order: addressOrder},
		unverified: memory.NewBitmap(pageCount),
		patchable:  memory.NewBitmap(pageCount),
		deferred:   memory.NewBitmap(pageCount),
		inFlight:   memory.NewBitmap(pageCount),
		delegated:  memory.NewBitmap(pageCount),
		sent:       memory.NewBitmap(pageCount),
	}
}

func (p *pageSets) countQueued() int {
	return p.bulk.pages.GetCount() + p.urgent.pages.GetCount() + p.unverified.GetCount()
}

func (p *pageSets) countRemaining() int {
	return p.countQueued() + p.deferred.GetCount() + p.inFlight.GetCount() - p.inFlight.CountCommon(p.deferred) +
		p.delegated.GetCount() - p.delegated.CountCommon(p.deferred)
}

// addDirty defers the dirty pages that are not queued, and returns how many copies that
// invalidates. It modifies dirty.
func (p *pageSets) addDirty(dirty *memory.Bitmap) int {
	p.unverified.RemoveAll(dirty)
	dirty.RemoveAll(p.bulk.pages)
	dirty.RemoveAll(p.urgent.pages)
	dirty.RemoveAll(p.deferred)
	p.deferred.AddAll(dirty)
	return dirty.CountCommon(p.sent)
}

// startRound moves the deferred pages that are neither in flight nor delegated to queue.
func (p *pageSets) startRound(queue *pageQueue, order []memory.ScoreRange) {
	queue.pages.AddAll(p.deferred)
	queue.pages.RemoveAll(p.inFlight)
	queue.pages.RemoveAll(p.delegated)
	p.deferred.RemoveAll(queue.pages)
	queue.restart(order)
}

// requeueInFlight treats the unacknowledged frames as lost.
func (p *pageSets) requeueInFlight() {
	p.bulk.pages.AddAll(p.inFlight)
	p.deferred.RemoveAll(p.inFlight)
	p.inFlight.Clear()
}

// collectMissing sets missing to every page that is not known to be current on the target.
func (p *pageSets) collectMissing(missing *memory.Bitmap) {
	missing.CopyFrom(p.deferred)
	missing.AddAll(p.bulk.pages)
	missing.AddAll(p.urgent.pages)
	missing.AddAll(p.unverified)
	missing.AddAll(p.inFlight)
	missing.AddAll(p.delegated)
}

// queueFinal replaces the queues with the pages of missing; those in urgent use the urgent queue.
func (p *pageSets) queueFinal(missing, urgent *memory.Bitmap, order []memory.ScoreRange) {
	p.unverified.Clear()
	p.bulk.pages.CopyFrom(missing)
	p.bulk.pages.RemoveAll(urgent)
	p.bulk.restart(order)
	p.urgent.pages.CopyFrom(missing)
	p.urgent.pages.RemoveAll(p.bulk.pages)
	p.urgent.restart(addressOrder)
}
