package standby

import (
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// A probe computes the patches of a uniform sample of the stale pages without sending them. The patches of
// refreshes are no such sample, because a sweep takes the oldest and least written pages.
const (
	// A probe takes 1 stale page in probeDivisor, within these bounds.
	probeDivisor      = 512
	minProbePageCount = 8
	maxProbePageCount = 64
	// priorPageCount is the weight of the earlier probes, until they are priorLifetime old.
	priorPageCount = 32
	priorLifetime  = 2 * time.Minute
	// estimateLifetime applies where a budget allows no further probe while the patches grow.
	estimateLifetime = 15 * time.Minute
	// remoteProbeFraction is the part of the budget between zones that probes may use.
	remoteProbeFraction = 0.25
	// probeBytesPerPage is what countMessage charges for a query and its reply.
	probeBytesPerPage = 2*messageOverheadBytes + pagedelta.SignatureBytes*wireOverhead
	// Stale pages count as whole while they are less than 1 page in negligibleDivisor.
	negligibleDivisor = 64
	// Where patches do not pay, the next probe waits until 1 stale page in turnoverDivisor may be new.
	turnoverDivisor = 4

	// minSavedFraction is the saving from which patches are worth their signatures and the reads of their bases.
	minSavedFraction = 0.15
	// minHotSavedFraction is the saving from which most of a page outlasts a write, so that hot pages are uploaded too.
	minHotSavedFraction = 0.5
)

// patchEstimate is the result of the probes of one replica.
type patchEstimate struct {
	// savedFraction applies to all stale pages, and changedSavedFraction to those that differ from the holder's.
	savedFraction, changedSavedFraction float64
	probeTime                           time.Time
	// probedStaleCount is the number of pages that were stale at probeTime and have not been refreshed.
	probedStaleCount int
}

// getSavedFraction returns zero if patches do not pay, or if that is no longer known.
func (e patchEstimate) getSavedFraction() float64 {
	if e.savedFraction < minSavedFraction || time.Since(e.probeTime) > estimateLifetime {
		return 0
	}
	return e.savedFraction
}

// getMaxScore returns the highest write score of a page that is worth an upload.
func (e patchEstimate) getMaxScore() uint8 {
	if e.changedSavedFraction < minHotSavedFraction {
		return maxColdScore
	}
	return math.MaxUint8
}

func (r *replica) getPatchEstimate() patchEstimate {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.patches
}

// countProbePagesLocked returns zero unless a probe is due. crossZoneRate is the guest's share of that budget.
func (r *replica) countProbePagesLocked(crossZoneRate float64) int {
	staleCount, age := r.stale.GetCount(), time.Since(r.patches.probeTime)
	maxCount := float64(maxProbePageCount)
	if !r.isInZone && !r.patches.probeTime.IsZero() {
		maxCount = min(maxCount, remoteProbeFraction*crossZoneRate*age.Seconds()/probeBytesPerPage)
	}
	switch {
	case maxCount < minProbePageCount, staleCount <= r.current.GetCount()/negligibleDivisor,
		r.patches.savedFraction < minSavedFraction && staleCount-r.patches.probedStaleCount <= staleCount/turnoverDivisor:
		return 0
	case age > priorLifetime:
		return min(staleCount, int(maxCount))
	}
	return min(staleCount, max(staleCount/probeDivisor, minProbePageCount), int(maxCount))
}

// sampleStalePages returns up to sampleCount single pages, one from each equal part of the stale set.
func (r *replica) sampleStalePages(sampleCount int) (sample []selection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	staleCount, block, precedingCount := r.stale.GetCount(), uint32(0), 0
	sampleCount = min(sampleCount, staleCount)
	for index := range sampleCount {
		first, end := index*staleCount/sampleCount, (index+1)*staleCount/sampleCount
		rank := first + rand.IntN(end-first)
		for ; precedingCount+bits.OnesCount64(r.stale.GetWord(block)) <= rank; block++ {
			precedingCount += bits.OnesCount64(r.stale.GetWord(block))
		}
		word := r.stale.GetWord(block)
		for range rank - precedingCount {
			word &= word - 1
		}
		sample = append(sample, selection{block: block, mask: word & -word})
	}
	return sample
}

// probePatches sends all queries before it reads a reply. They are too few to fill the stream's window.
func (u *uploader) probePatches(ctx context.Context, sampleCount int) error {
	sample := u.sampleStalePages(sampleCount)
	if len(sample) == 0 {
		return nil
	}
	// A replica's first probe is outside the budget, as its fill is.
	if !u.isInZone && !u.getPatchEstimate().probeTime.IsZero() {
		u.manager.probeDebtBytes.Add(int64(float64(len(sample)) * probeBytesPerPage))
	}
	for _, page := range sample {
		if err := u.writeUpload(ctx, kindProbe, page, nil); err != nil {
			return err
		}
	}
	if err := u.stream.writer.Flush(); err != nil {
		return err
	}
	var wholeBytes, savedBytes, unchangedBytes float64
	for _, page := range sample {
		signature, err := u.readSignatures(page)
		if err == nil {
			err = u.readGuestPages(ctx, page)
		}
		if err != nil {
			return err
		}
		pageBytes := float64(len(u.stream.compressContents(u.contents[:memory.PageSize])))
		wholeBytes += pageBytes
		var hasPatch bool
		if u.patchBuffer, hasPatch = u.codec.AppendPatch(u.patchBuffer[:0], u.contents, signature); len(u.patchBuffer) == pagedelta.HeaderBytes {
			unchangedBytes += pageBytes
		} else if hasPatch {
			savedBytes += max(pageBytes-float64(len(u.patchBuffer)), 0)
		}
	}
	u.recordProbe(len(sample), (savedBytes+unchangedBytes)/wholeBytes, savedBytes/max(wholeBytes-unchangedBytes, 1))
	return nil
}

func (r *replica) recordProbe(pageCount int, savedFraction, changedSavedFraction float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	estimate, weight := &r.patches, 1.0
	if time.Since(estimate.probeTime) <= priorLifetime {
		weight = float64(pageCount) / float64(pageCount+min(priorPageCount, r.stale.GetCount()))
	}
	estimate.savedFraction += weight * (savedFraction - estimate.savedFraction)
	estimate.changedSavedFraction += weight * (changedSavedFraction - estimate.changedSavedFraction)
	estimate.probeTime, estimate.probedStaleCount = time.Now(), r.stale.GetCount()
}
