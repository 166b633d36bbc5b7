package standby

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
)

const (
	// maintenanceInterval is the period of the refresh budget and of the holder's expiry.
	maintenanceInterval = 5 * time.Second
	// maxColdScore is the write score of a page whose only recent write was 16 s ago. Pages with
	// higher scores are never uploaded.
	maxColdScore = 120
	// wireOverhead covers message, TLS and TCP/IP headers.
	wireOverhead = 1.06
	// segmentBlocks is the number of blocks whose scores are read at once.
	segmentBlocks = 16
)

// refreshGrant allows the upload of pageCount stale pages with scores of at most maxScore.
type refreshGrant struct {
	maxScore  uint8
	pageCount int
}

// refreshDemand describes the stale pages of one copy.
type refreshDemand struct {
	// pageCounts is indexed by write score.
	pageCounts       [maxColdScore + 1]int
	wireBytesPerPage float64
}

// divideBudget grants budgetBytes to the pages with the lowest scores in all of demands, which are
// the pages most likely to stay current.
func divideBudget(demands []refreshDemand, budgetBytes float64) []refreshGrant {
	grants := make([]refreshGrant, len(demands))
	for score := 0; score <= maxColdScore && budgetBytes > 0; score++ {
		var demandBytes float64
		for index := range demands {
			demandBytes += float64(demands[index].pageCounts[score]) * demands[index].wireBytesPerPage
		}
		if demandBytes == 0 {
			continue
		}
		for index := range demands {
			grants[index].maxScore = uint8(score)
			grants[index].pageCount += int(float64(demands[index].pageCounts[score]) * min(1, budgetBytes/demandBytes))
		}
		budgetBytes -= demandBytes
	}
	return grants
}

func (m *Manager) runMaintenance() {
	for workqueue.Sleep(m.ctx, maintenanceInterval) == nil {
		m.expireCopies()
		m.updateReadRate()
		m.mu.Lock()
		copies := slices.Collect(maps.Keys(m.copies))
		m.mu.Unlock()
		demands := make([]refreshDemand, len(copies))
		for index, listed := range copies {
			demands[index] = listed.measureDemand()
		}
		budgetBytes := m.config.RefreshBudget * float64(m.getLinkRate()) * maintenanceInterval.Seconds()
		for index, grant := range divideBudget(demands, budgetBytes) {
			copies[index].setGrant(grant)
		}
	}
}

func (c *Copy) estimateWireBytesPerPage() float64 {
	return memory.PageSize * c.guest.Region.GetProfile().CompressionRatio * wireOverhead
}

func (c *Copy) measureDemand() refreshDemand {
	demand := refreshDemand{wireBytesPerPage: c.estimateWireBytesPerPage()}
	c.mu.Lock()
	c.collectWritesLocked()
	blockCount, staleCount := c.stale.GetWordCount(), c.stale.GetCount()
	c.mu.Unlock()
	for first := uint32(0); first < blockCount && staleCount > 0; first += segmentBlocks {
		c.visitColdPages(c.stale, first, func(_ uint32, _ int, score uint8) { demand.pageCounts[score]++ })
	}
	return demand
}

// setGrant replaces the previous grant, so an unused budget does not accumulate.
func (c *Copy) setGrant(grant refreshGrant) {
	c.mu.Lock()
	c.grant = grant
	c.mu.Unlock()
	workqueue.Notify(c.granted)
}

// visitColdPages calls visit, under c.mu, for each page of set in the segment from firstBlock on
// whose score is at most maxColdScore. offset is the page's block minus firstBlock.
func (c *Copy) visitColdPages(set *memory.Bitmap, firstBlock uint32, visit func(offset uint32, bit int, score uint8)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var scores [segmentBlocks * blockPages]uint8
	hasScores := false
	for offset := range min(segmentBlocks, set.GetWordCount()-firstBlock) {
		for word := set.GetWord(firstBlock + offset); word != 0; word &= word - 1 {
			if !hasScores {
				c.guest.Region.CopyScores(firstBlock*blockPages, scores[:])
				hasScores = true
			}
			bit := bits.TrailingZeros64(word)
			if score := scores[int(offset)*blockPages+bit]; score <= maxColdScore {
				visit(offset, bit, score)
			}
		}
	}
}
