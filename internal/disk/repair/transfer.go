package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/workqueue"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

const (
	// requestCount requests are in flight per stream, so that its reads, the link and the local syncs overlap.
	requestCount = 3
	// maxWindowExtentCount keeps the end of a window far from an overflow.
	maxWindowExtentCount = replicastore.MaxSizeBytes / replicastore.ExtentBytes
	// sourceRetryInterval is the delay before a source that was busy or has failed rejoins the others.
	sourceRetryInterval = time.Second
	// minSequentialLinkTime is the link time of an answer from which the refresh of the streams' ranks is quick enough to order the answers.
	minSequentialLinkTime = 10 * refreshInterval
	// maxRequestRegionCount bounds the size of a request.
	maxRequestRegionCount = 4096
)

// fetchFunc answers a request with an offer that the caller owns. It is safe for concurrent use.
type fetchFunc func(context.Context, replicastore.FillRequest) (replicastore.Offer, error)

// source is a copy or a checkpoint that covers a part of a job.
type source struct {
	covered coverage.Set
	// preferred is what it supplies first.
	preferred coverage.Set
	// streamCount, if above one, is the number of streams that connect opens.
	streamCount int
	// readsWholeExtents means that a part of an extent would cost as much as all of it.
	readsWholeExtents bool
	// connect returns a function that is valid until ctx ends.
	connect func(ctx context.Context) (fetchFunc, error)
}

// claim is a range of blocks with a request in flight.
type claim struct {
	// owner is the index of the source.
	owner      int
	first, end int64
	startTime  time.Time
}

// transfer fills one job from all its sources at once. Each source gets the next blocks that it covers and that nobody else is
// supplying, so a fast one supplies more. What one source has lost remains for the others.
type transfer struct {
	target *replicastore.Copy
	// maxOfferBytes is replicastore.FillRequest.MaxBytes.
	maxOfferBytes int64
	// isSparse means that few extents are expected to have data, so that the first request is for all.
	isSparse bool
	// isUrgent means that the end of this transfer matters more than the throughput of the others.
	isUrgent bool
	// requestLinkTime is how long the largest answer takes on the local link.
	requestLinkTime time.Duration
	// maxClaimBlockCount, unless it is zero, divides a window of one extent; see maxAnswerLinkTime.
	maxClaimBlockCount int64
	// onMerge receives each offer once it is durable, and must not retain its data.
	onMerge func(replicastore.Offer)

	mergedCount atomic.Int64

	mu sync.Mutex
	// untried has, for each source, the needed pairs that it covers and has not been asked for.
	untried []coverage.Set
	// preferred has source.preferred for each.
	preferred []coverage.Set
	// readsWholeExtents has source.readsWholeExtents for each.
	readsWholeExtents []bool
	// hasAnswered is set for each source from its first offer on.
	hasAnswered []bool
	claims      []*claim
	// answerTime is when the last offer was merged.
	answerTime time.Time
	// changed is closed and replaced when a claim ends.
	changed chan struct{}
}

// run returns when no source has more to supply. It returns the errors of the sources that have failed before that.
func (t *transfer) run(ctx context.Context, needed coverage.Set, sources []source) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.changed, t.untried, t.preferred, t.hasAnswered = make(chan struct{}), nil, nil, make([]bool, len(sources))
	t.readsWholeExtents = make([]bool, len(sources))
	for index, s := range sources {
		t.readsWholeExtents[index] = s.readsWholeExtents
		t.untried, t.preferred = append(t.untried, needed.Intersect(s.covered)), append(t.preferred, s.preferred)
	}
	errs := make([]error, len(sources))
	var activeCount atomic.Int64
	activeCount.Store(int64(len(sources)))
	var running sync.WaitGroup
	for index, s := range sources {
		running.Go(func() {
			for {
				errs[index] = t.drainSource(ctx, index, s)
				if activeCount.Add(-1) == 0 || t.isFinished() {
					cancel() // A slow source may still be connecting, or answering a request that another has repeated.
				}
				if errs[index] == nil || !t.waitBeforeRetry(ctx) {
					return
				}
				activeCount.Add(1)
			}
		})
	}
	if running.Wait(); t.isFinished() {
		return nil
	}
	return errors.Join(errs...)
}

// waitBeforeRetry reports whether a source that has failed is tried again. That takes an offer of another source, so sources
// that all fail end the transfer.
func (t *transfer) waitBeforeRetry(ctx context.Context) bool {
	for previousCount := t.mergedCount.Load(); workqueue.SleepWhileActive(ctx, sourceRetryInterval); {
		if t.mergedCount.Load() > previousCount {
			return true
		}
	}
	return false
}

func (t *transfer) isFinished() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !slices.ContainsFunc(t.untried, func(untried coverage.Set) bool { return len(untried) > 0 })
}

func (t *transfer) drainSource(ctx context.Context, index int, s source) error {
	t.mu.Lock()
	isUseful := len(t.untried[index]) > 0
	t.mu.Unlock()
	if !isUseful {
		return nil
	}
	requests, ctx := errgroup.WithContext(ctx)
	defer func() { _ = requests.Wait() }() // It ends ctx also if connect fails.
	fetch, err := s.connect(ctx)
	if err != nil {
		return err
	}
	for range requestCount * max(s.streamCount, 1) {
		requests.Go(func() error { return t.sendRequests(ctx, index, fetch) })
	}
	return requests.Wait()
}

// sendRequests has one request in flight. Its window doubles while the source has little data in it, and otherwise follows the offers.
func (t *transfer) sendRequests(ctx context.Context, index int, fetch fetchFunc) error {
	for windowExtentCount := max(t.maxOfferBytes/replicastore.ExtentBytes, 1); ; {
		claimed, needed, err := t.claimBlocks(ctx, index, windowExtentCount)
		if claimed == nil {
			return err
		}
		request := t.target.RequestFill(needed, t.maxOfferBytes)
		offer, err := fetch(ctx, request)
		if err == nil {
			// The answer has used the link, so it is stored even if the pass has ended.
			err = t.target.MergeOffer(context.WithoutCancel(ctx), request, offer)
		}
		if err != nil {
			t.releaseClaim(claimed, replicastore.Offer{})
			return err
		}
		t.mergedCount.Add(1)
		t.releaseClaim(claimed, offer)
		t.onMerge(offer)
		offer.ReleaseData()
		if offer.End < claimed.end {
			windowExtentCount = offer.End/replicastore.ExtentBlockCount - claimed.first/replicastore.ExtentBlockCount
		} else if int64(len(offer.Blocks))*replicastore.BlockSize < t.maxOfferBytes/2 {
			windowExtentCount = min(2*windowExtentCount, maxWindowExtentCount)
		}
	}
}

// claimBlocks returns a nil claim once the source has nothing left to supply.
func (t *transfer) claimBlocks(ctx context.Context, index int, windowExtentCount int64) (*claim, coverage.Set, error) {
	for ctx.Err() == nil {
		t.mu.Lock()
		isDrained, changed := len(t.untried[index]) == 0, t.changed
		isAnyClaim := func(*claim) bool { return true }
		claimed, needed := t.tryClaimLocked(index, t.untried[index].Intersect(t.preferred[index]), windowExtentCount, isAnyClaim)
		if claimed == nil {
			claimed, needed = t.tryClaimLocked(index, t.untried[index], windowExtentCount, isAnyClaim)
		}
		if claimed == nil {
			claimed, needed = t.tryClaimLocked(index, t.untried[index], windowExtentCount, func(other *claim) bool {
				return other.owner == index || !t.isOverdueLocked(other)
			})
		}
		t.mu.Unlock()
		if claimed != nil || isDrained {
			return claimed, needed, nil
		}
		select {
		case <-changed:
		case <-time.After(minHedgeDelay):
		case <-ctx.Done():
		}
	}
	return nil, nil, context.Cause(ctx)
}

// isOverdueLocked reports whether the request of claimed is repeated to a source that has nothing else to do. While its source
// works and answers arrive at the rate of the local link, a repetition would only delay them.
func (t *transfer) isOverdueLocked(claimed *claim) bool {
	linkTime := time.Duration(len(t.claims)) * t.requestLinkTime
	isLinkBusy := t.hasAnswered[claimed.owner] && time.Since(t.answerTime) < linkTime+t.requestLinkTime
	return time.Since(claimed.startTime) >= minHedgeDelay+linkTime && !isLinkBusy
}

// getQueuePosition returns the number of sources that go before that of index on the local link. Answers that share a slow link all
// end late, and a new plan or a notice discards those in flight. So they arrive there one after another, the oldest request first.
func (t *transfer) getQueuePosition(index int) int {
	if t.requestLinkTime < minSequentialLinkTime {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	claims := slices.SortedStableFunc(slices.Values(t.claims), func(a, b *claim) int { return a.startTime.Compare(b.startTime) })
	precedingOwners := map[int]bool{}
	for _, other := range claims {
		if other.owner == index {
			break
		}
		precedingOwners[other.owner] = true
	}
	return len(precedingOwners)
}

func (t *transfer) hasClaimLocked(owner int) bool {
	return slices.ContainsFunc(t.claims, func(other *claim) bool { return other.owner == owner })
}

// isOnTrialLocked reports whether one of several sources has yet to answer its first request. It gets no second one until then,
// because a source with a busy link would hold back the blocks of all of them.
func (t *transfer) isOnTrialLocked(index int) bool {
	return len(t.untried) > 1 && !t.hasAnswered[index] && t.hasClaimLocked(index)
}

// isLeftToOthersLocked reports whether a source that has a request in flight leaves the last windows, from block first on, to those
// that have none. They would otherwise wait in its queue while other links are free.
func (t *transfer) isLeftToOthersLocked(index int, first, windowExtentCount int64) bool {
	var idleCount int64
	for other, untried := range t.untried {
		if !t.hasClaimLocked(other) && untried.FindBlock(first) == first {
			idleCount++
		}
	}
	remainingCount := t.target.GetSizeBytes()/replicastore.BlockSize - first
	return t.hasClaimLocked(index) && remainingCount <= idleCount*windowExtentCount*replicastore.ExtentBlockCount
}

// tryClaimLocked claims the untried blocks from the first of candidates on that is outside the claims that isExclusive accepts.
func (t *transfer) tryClaimLocked(index int, candidates coverage.Set, windowExtentCount int64, isExclusive func(*claim) bool) (*claim, coverage.Set) {
	exclusive := slices.DeleteFunc(slices.Clone(t.claims), func(other *claim) bool { return !isExclusive(other) })
	first := candidates.FindBlock(0)
	for _, other := range exclusive {
		if other.first <= first && first < other.end {
			first = candidates.FindBlock(other.end)
		}
	}
	if first == coverage.EndOfDisk || t.isOnTrialLocked(index) || t.isUrgent && t.isLeftToOthersLocked(index, first, windowExtentCount) {
		return nil, nil
	}
	if t.isSparse && t.mergedCount.Load() == 0 {
		windowExtentCount = maxWindowExtentCount
	}
	end := (first/replicastore.ExtentBlockCount + windowExtentCount) * replicastore.ExtentBlockCount
	if end >= t.target.GetSizeBytes()/replicastore.BlockSize {
		end = coverage.EndOfDisk
	}
	if t.maxClaimBlockCount > 0 && !t.readsWholeExtents[index] && windowExtentCount == 1 && first+t.maxClaimBlockCount < t.target.GetSizeBytes()/replicastore.BlockSize {
		end = min(end, first+t.maxClaimBlockCount)
	}
	for _, other := range exclusive {
		if first < other.first {
			end = min(end, other.first)
		}
	}
	needed := t.untried[index].SelectBlocks(first, end)
	if len(needed) > maxRequestRegionCount {
		needed, end = needed[:maxRequestRegionCount], needed[maxRequestRegionCount].First
	}
	claimed := &claim{owner: index, first: first, end: end, startTime: time.Now()}
	t.claims = append(t.claims, claimed)
	slices.SortFunc(t.claims, func(a, b *claim) int { return cmp.Compare(a.first, b.first) })
	return claimed, needed
}

// releaseClaim takes the merged answer to the claim's request, or the zero offer.
func (t *transfer) releaseClaim(claimed *claim, merged replicastore.Offer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	answered := coverage.NewSet(claimed.first, min(claimed.end, merged.End), coverage.Interval{Through: coverage.MaxStamp})
	if merged.End > 0 {
		t.hasAnswered[claimed.owner], t.answerTime = true, time.Now()
	}
	t.untried[claimed.owner] = t.untried[claimed.owner].Subtract(answered)
	for index := range t.untried {
		t.untried[index] = t.untried[index].Subtract(merged.Covered)
	}
	t.claims = slices.DeleteFunc(t.claims, func(other *claim) bool { return other == claimed })
	close(t.changed)
	t.changed = make(chan struct{})
}
