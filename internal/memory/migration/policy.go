package migration

import (
	"cmp"
	"time"

	"evac/internal/memory"
	"evac/internal/network/linksched"
)

const (
	// unpacedLinkRate is assumed, in bytes per second, if the link rate is not configured.
	unpacedLinkRate = 1250e6
	// bytesPerFlow is the rate that one flow sustains into memory that was never touched.
	bytesPerFlow = 200e6
	// frameDuration bounds how long one frame occupies a slow link.
	frameDuration = 3 * time.Millisecond
	minFramePages = 4
	// windowDuration bounds the unacknowledged data, beyond the round-trip time.
	windowDuration  = 20 * time.Millisecond
	minWindowFrames = 4
	// sharedWindowBytes bounds the unacknowledged data of all senders of a host, beyond the
	// round-trip time, because a slow target holds that data in memory. Each flow may still have
	// reservedWindowFrames, so a stalled target does not stop the other migrations. A sole sender
	// keeps its whole window, which absorbs the scheduling delays of the target.
	sharedWindowBytes    = 20 << 20
	reservedWindowFrames = 2

	pauseDuration = 10 * time.Millisecond
	// minPausePages covers the pages that a guest writes for one request.
	minPausePages = 12
	// SlowLinkPauseBytes is what a pause may have to send, however slow the link is.
	SlowLinkPauseBytes = 2 * minPausePages * memory.PageSize

	// maxWasteFraction is the share of memory that may be sent twice before pre-copy is given up.
	maxWasteFraction = 0.08
	// hotWasteFraction replaces maxWasteFraction when the dirty rate rules out convergence.
	hotWasteFraction = 0.01
	// hotDirtyFraction is the dirty rate, as a share of the link, that rules out convergence.
	hotDirtyFraction = 0.7
	// workingSetInvalidationFraction is the rate of invalidations, as a share of the link, that shows that a
	// transfer has reached the working set, which it sends last.
	workingSetInvalidationFraction = 0.1
	// convergentWasteFraction replaces maxWasteFraction for a remainder of at most convergenceDuration
	// and a dirty rate below convergentDirtyFraction of the link. It is finite because the link rate may
	// be overestimated.
	convergentWasteFraction = 0.5
	convergenceDuration     = 100 * time.Millisecond
	convergentDirtyFraction = 0.25

	// deadlineMargin is the time that a cutover and the last pages need before a deadline.
	deadlineMargin = time.Second
	// throttledDirtyFraction is the dirty rate, as a share of the link, that throttling aims for.
	throttledDirtyFraction = convergentDirtyFraction / 2
	maxThrottle            = 0.99
)

// Strategy selects the response to a pre-copy that does not converge.
type Strategy uint8

const (
	// StrategyPostcopy bounds the bytes sent, but the guest is lost if either host fails before
	// the last page arrives.
	StrategyPostcopy Strategy = iota
	// StrategyThrottle slows the guest with SenderOptions.Throttle. It falls back to post-copy
	// if the deadline is near or the highest throttle is insufficient.
	StrategyThrottle
	// StrategyPrecopy continues until the pre-copy converges or gets another strategy.
	StrategyPrecopy
	// StrategyEarlyPostcopy is StrategyPostcopy without the attempt to converge. It sends the working set
	// of a busy guest only once, for a deadline that leaves no time to send pages again.
	StrategyEarlyPostcopy
)

// tuning holds the sizes that follow from the link rate.
type tuning struct {
	bulkFlowCount   int
	urgentFlowCount int
	framePages      int
	// windowFrames limits the unacknowledged frames of one bulk flow.
	windowFrames int
	// sharedWindowPages limits the unacknowledged pages of all senders.
	sharedWindowPages int
}

// hasWindowSpace reports whether a bulk flow with frameCount unacknowledged frames may send another
// while its sender and its host have the given numbers of unacknowledged pages.
func (t tuning) hasWindowSpace(frameCount, senderPageCount, hostPageCount int) bool {
	isShareFree := hostPageCount <= senderPageCount || hostPageCount < t.sharedWindowPages
	return frameCount < reservedWindowFrames || frameCount < t.windowFrames && isShareFree
}

func countPages(linkRate int64, duration time.Duration) int {
	return int(float64(linkRate) * duration.Seconds() / memory.PageSize)
}

func computeTuning(linkRate int64, roundTripTime time.Duration, flowCount int) tuning {
	if flowCount <= 0 {
		flowCount = int((linkRate + bytesPerFlow - 1) / bytesPerFlow)
	}
	flowCount = min(max(flowCount, 1), maxFlowCount)
	t := tuning{bulkFlowCount: flowCount, urgentFlowCount: (flowCount + 1) / 2, framePages: min(max(countPages(linkRate, frameDuration), minFramePages), maxFramePages)}
	t.resizeWindows(linkRate, roundTripTime)
	return t
}

func (t *tuning) resizeWindows(linkRate int64, roundTripTime time.Duration) {
	t.windowFrames = max(minWindowFrames, 1+countPages(linkRate, windowDuration+roundTripTime)/t.framePages/t.bulkFlowCount)
	t.sharedWindowPages = sharedWindowBytes/memory.PageSize + countPages(linkRate, roundTripTime)
}

// computePausePages returns the number of pages that are planned for the pause. Twice as many
// are accepted in order to avoid a post-copy.
func computePausePages(linkRate int64) int {
	return max(minPausePages, countPages(linkRate, pauseDuration))
}

// observation is the state of a pre-copy after a scan. Counts are pages, and rates are pages per
// second.
type observation struct {
	// linkRate is the achievable rate in bytes per second.
	linkRate     int64
	nonZeroCount int
	// remainingCount includes unacknowledged pages.
	remainingCount int
	// wastedCount counts the copies that a later write invalidated.
	wastedCount int
	// busyWorkingSetCount is the result of countBusyWorkingSet.
	busyWorkingSetCount int
	dirtyRate           float64
	invalidationRate    float64
	// roundIndex is 0 before the first round. roundCount is the initial size of that round.
	roundIndex int
	roundCount int
	// isDrained is set if every page of the round has been acknowledged.
	isDrained bool
	// timeLeft is zero without a deadline.
	timeLeft time.Duration
	// lateDuration is how long isLate has held while the sender had the first claim on the link. A post-copy
	// cannot be undone, so a throttled guest waits out a dip of the rate, which costs it little time.
	lateDuration time.Duration
	strategy     Strategy
	throttle     float64
}

type action uint8

const (
	actionContinue action = iota
	actionPause
	actionPostcopy
	actionThrottle
)

// decideAction chooses the next step of a pre-copy.
func decideAction(o observation) action {
	pausePages := computePausePages(o.linkRate)
	isStalled := o.isDrained && o.roundIndex >= 2 && 4*o.remainingCount > 3*o.roundCount
	if o.isDrained && o.remainingCount <= max(minPausePages, pausePages/8) || isStalled && o.remainingCount <= 2*pausePages {
		return actionPause
	}
	if !isStalled && o.remainingCount <= 2*pausePages || o.strategy == StrategyPrecopy {
		return actionContinue
	}
	if o.needsEarlyPostcopy() {
		return actionPostcopy
	}
	if o.strategy == StrategyEarlyPostcopy {
		o.strategy = StrategyPostcopy
	}
	isWasteful := o.isWasteful()
	// A post-copy that ends within a few pauses cannot stall requests for longer.
	isPostcopyBrief := o.timeLeft != 0 && o.remainingCount <= 4*pausePages
	switch {
	case o.isLate() && o.isInWorkingSet() && (o.strategy == StrategyPostcopy || o.lateDuration.Seconds() >= maxWasteFraction*o.timeLeft.Seconds()):
		return actionPostcopy
	case o.strategy == StrategyThrottle && o.throttle < maxThrottle && (isStalled && !isPostcopyBrief || !isStalled && isWasteful && o.getDirtyFraction() > convergentDirtyFraction):
		return actionThrottle
	case isStalled || o.strategy == StrategyPostcopy && isWasteful || o.getWasteFraction() > 1:
		return actionPostcopy
	}
	return actionContinue
}

// countBusyWorkingSet returns the pages of the working set if the guest writes them too fast for a cheap convergence, and otherwise zero.
func countBusyWorkingSet(profile memory.Profile, linkRate int64) int {
	if profile.DirtyBytesPerSecond < convergentDirtyFraction*float64(linkRate) {
		return 0
	}
	return int(profile.WorkingSetBytes / memory.PageSize)
}

// needsEarlyPostcopy reports whether only the working set remains, which a round sends last.
func (o observation) needsEarlyPostcopy() bool {
	return o.strategy == StrategyEarlyPostcopy && o.remainingCount <= o.busyWorkingSetCount
}

// shouldFinishRound overrides any action but the pause. The rates count a page at every scan, so a few pages can exceed a
// slow link. A round is finished while the deferredCount pages that it leaves behind may fit the pause as patches,
// and a second round measures those. That may not cost a small guest more than maxWasteFraction.
func (o observation) shouldFinishRound(deferredCount int) bool {
	patchRoundPages := min(minPausePages/minPatchRatio, int(maxWasteFraction*float64(o.nonZeroCount)))
	return !o.needsEarlyPostcopy() && deferredCount <= max(2*computePausePages(o.linkRate), patchRoundPages) && (!o.isDrained || o.roundIndex < 2)
}

// latenessTimer measures observation.lateDuration.
type latenessTimer struct{ startTime time.Time }

// updateDuration restarts the timer for a rank above 1, whose rate will rise when the earlier transfers end.
func (l *latenessTimer) updateDuration(isLate bool, rank int, now time.Time) time.Duration {
	if !isLate || rank > 1 || l.startTime.IsZero() {
		l.startTime = now
	}
	return now.Sub(l.startTime)
}

func (o observation) getDirtyFraction() float64 {
	return o.dirtyRate * memory.PageSize / float64(o.linkRate)
}

func (o observation) getWasteFraction() float64 {
	return float64(o.wastedCount) / float64(max(1, o.nonZeroCount))
}

func (o observation) isInWorkingSet() bool {
	return o.invalidationRate*memory.PageSize > workingSetInvalidationFraction*float64(o.linkRate) && o.getWasteFraction() > hotWasteFraction
}

func (o observation) isLate() bool {
	return o.timeLeft != 0 && countPages(o.linkRate, o.timeLeft-deadlineMargin) < o.remainingCount*3/2
}

// isWasteful reports whether further rounds would mostly send pages that are written again.
func (o observation) isWasteful() bool {
	wasteLimit := maxWasteFraction
	if o.remainingCount <= countPages(o.linkRate, convergenceDuration) && o.getDirtyFraction() < convergentDirtyFraction && !o.isLate() {
		wasteLimit = convergentWasteFraction
	}
	return o.getWasteFraction() > wasteLimit || o.isInWorkingSet() && o.getDirtyFraction() > hotDirtyFraction
}

// computeThrottle returns the fraction that follows o.throttle. It at least halves the run time.
func computeThrottle(o observation) float64 {
	factor := throttledDirtyFraction * float64(o.linkRate) / memory.PageSize / max(o.dirtyRate, 1)
	return min(maxThrottle, 1-(1-o.throttle)*min(factor, 0.5))
}

// EstimateBytes returns the wire bytes of a migration with StrategyPostcopy.
func EstimateBytes(profile memory.Profile, linkBytesPerSecond int64) int64 {
	if linkBytesPerSecond <= 0 {
		linkBytesPerSecond = unpacedLinkRate
	}
	nonZeroBytes := float64(profile.NonZeroBytes)
	wastedBytes := 2 * hotWasteFraction * nonZeroBytes
	if load := profile.DirtyBytesPerSecond / float64(linkBytesPerSecond); load < hotDirtyFraction {
		// The working set is sent last. On average half of it is then exposed to writes.
		wastedBytes = min(maxWasteFraction*nonZeroBytes, float64(profile.WorkingSetBytes)*load/(2*(1-load)))
	}
	return ConvertToWireBytes(profile, int64(nonZeroBytes+wastedBytes))
}

// ConvertToWireBytes returns what pageBytes of a guest's memory occupy on the link.
func ConvertToWireBytes(profile memory.Profile, pageBytes int64) int64 {
	return int64(linksched.EstimateWireBytes(int(float64(pageBytes) * cmp.Or(profile.CompressionRatio, 1))))
}
