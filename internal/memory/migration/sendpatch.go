package migration

import (
	"fmt"
	"math/bits"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/memory/pagedelta"
)

// A page of which the target has an older version can travel as a patch. The source sends the frame's
// page indexes in a messageQuery, and reads the pages when their signatures have arrived. The target
// acknowledges each frame with the patches that did not lead to their hash, and the source sends those again.

const (
	// patchCPUTime is what a query and a patch cost both hosts per page.
	patchCPUTime = 2 * time.Microsecond
	// patchProbeInterval is the number of frames between queries while patches do not pay.
	patchProbeInterval = 16
	// patchRatioWeight is the weight of one frame in the moving average of the patch ratio.
	patchRatioWeight = 0.25
	// minPatchRatio bounds how far windows and pauses overshoot when a guest begins to rewrite whole pages.
	minPatchRatio = 1.0 / 8
)

// patchEstimate predicts the size of patches. It is guarded by Sender.mu.
type patchEstimate struct {
	// ratio is the moving average of encoded size / size of the queried pages, or 0 before the first.
	ratio             float64
	skippedFrameCount int
}

func (e *patchEstimate) getRatio() float64 { return max(e.ratio, minPatchRatio) }

func (e *patchEstimate) recordFrame(ratio float64) {
	if e.ratio == 0 {
		e.ratio = ratio
	}
	e.ratio += patchRatioWeight * (ratio - e.ratio)
}

// getPatchEstimateLocked keeps the flows apart, because urgent flows carry the most written pages.
func (s *Sender) getPatchEstimateLocked(flow *sendFlow) *patchEstimate {
	if flow.isBulk {
		return &s.bulkPatches
	}
	return &s.urgentPatches
}

// shouldQueryLocked reports whether patches would save more time on frame than they cost.
func (s *Sender) shouldQueryLocked(session *sendSession, flow *sendFlow, frame *sentFrame) bool {
	if s.engine.options.DisablePatches || s.pages.patchable.GetMask(frame.pages) == 0 {
		return false
	}
	estimate, linkRate := s.getPatchEstimateLocked(flow), float64(flow.linkRate)
	savedBytes := (1 - estimate.getRatio()) * memory.PageSize
	// No other frames fill the round trip of an urgent query.
	roundPageCount := s.pages.urgent.pages.GetCount() + s.pages.inFlight.GetCount() + len(frame.pages)
	if !flow.isBulk && float64(roundPageCount)*(1-minPatchRatio)*memory.PageSize < session.roundTripTime.Seconds()*linkRate {
		return false
	}
	minSavedBytes := max(pagedelta.SignatureBytes, patchCPUTime.Seconds()*linkRate/float64(session.tuning.bulkFlowCount))
	if savedBytes < minSavedBytes && estimate.skippedFrameCount < patchProbeInterval {
		estimate.skippedFrameCount++
		return false
	}
	estimate.skippedFrameCount = 0
	return true
}

// chargePatchesLocked sets the expected size of a frame that will be queried.
func (s *Sender) chargePatchesLocked(flow *sendFlow, frame *sentFrame) {
	frame.patchable, frame.chargedPageCount = s.pages.patchable.GetMask(frame.pages), len(frame.pages)
	if estimate := s.getPatchEstimateLocked(flow); estimate.ratio != 0 {
		frame.chargedPageCount -= int(float64(bits.OnesCount64(frame.patchable)) * (1 - estimate.getRatio()))
	}
}

func (s *Sender) recordPatchesLocked(flow *sendFlow, frame *sentFrame) {
	estimate := s.getPatchEstimateLocked(flow)
	estimate.recordFrame(1 - float64(frame.savedBytes)/float64(bits.OnesCount64(frame.patchable)*memory.PageSize))
	s.latestPatchRatio = estimate.getRatio()
}

// updatePatchGain returns the expected size / encoded size of the pages that remain to be sent.
func (s *Sender) updatePatchGain() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	var pageCount, patchableCount int
	for _, pages := range [...]*memory.Bitmap{s.pages.deferred, s.pages.bulk.pages, s.pages.urgent.pages} {
		pageCount, patchableCount = pageCount+pages.GetCount(), patchableCount+pages.CountCommon(s.pages.patchable)
	}
	s.progress.PatchGain = 1 / (1 - (1-s.latestPatchRatio)*float64(patchableCount)/float64(max(pageCount, 1)))
	return s.progress.PatchGain
}

// acceptSignaturesLocked handles the reply to the oldest query of a flow.
func (s *Sender) acceptSignaturesLocked(session *sendSession, payload []byte) error {
	if len(payload) == 0 || int(payload[0]) >= len(session.flows) {
		return fmt.Errorf("signature message of %d bytes names no flow", len(payload))
	}
	flow, signatures := session.flows[payload[0]], payload[1:]
	if flow.answeredCount == len(flow.queried) || len(signatures) != len(flow.queried[flow.answeredCount].pages)*pagedelta.SignatureBytes {
		return fmt.Errorf("%d bytes of signatures match no query of flow %d", len(signatures), payload[0])
	}
	copy(flow.queried[flow.answeredCount].signatures.resizeStorage(len(signatures)), signatures)
	flow.answeredCount++
	workqueue.Notify(flow.wake)
	return nil
}

// adoptStoredLocked plans for the pages that the target had before the migration. It must precede
// the first frame.
func (s *Sender) adoptStoredLocked(stored *memory.Bitmap) {
	pages := &s.pages
	pages.patchable.AddAll(stored)
	if 2*stored.GetCount() > int(s.region.GetPageCount()) && !s.engine.options.DisableReadMapping {
		s.releaseMapping = s.region.MapForReading()
	}
	if s.handoff != nil {
		// The target clears the stored pages that are not missing.
		return
	}
	// The target refuses InstallDelegated for stored pages, so they are delegated still, or queued.
	pages.unverified.AddAll(pages.delegated)
	pages.unverified.AddAll(pages.bulk.pages)
	pages.unverified.Intersect(stored)
	pages.unverified.RemoveAll(pages.deferred)
	pages.delegated.RemoveAll(stored)
	pages.bulk.pages.RemoveAll(stored)
	pages.deferred.AddAll(stored)
	pages.deferred.RemoveAll(pages.unverified)
}
