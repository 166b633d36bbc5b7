package workload

import "sync/atomic"

// verification is the state of the passes over all pages, which are numbered from 1.
type verification struct {
	startedPass   atomic.Uint64
	completedPass atomic.Uint64
	// failure is the first failure since boot: the page number times 256, plus the kind.
	failure atomic.Uint64
	// verifiedVersionTotal is the sum of the current versions of the ranks below verifiedCount.
	verifiedCount        uint64
	verifiedVersionTotal uint32
}

const (
	failureMismatch = iota + 1
	failureNotZero
	failureOverwritten
	failureVersionTotal
)

var failureDescriptions = [...]string{
	failureMismatch:     "does not hold its last write",
	failureNotZero:      "was never written and is not zero",
	failureOverwritten:  "did not hold its last write when it was overwritten",
	failureVersionTotal: "starts a version table whose sum differs from the write count",
}

// RequestVerification returns the number of a pass that starts after this call.
func (w *Workload) RequestVerification() uint64 {
	w.settings.requestedPass = w.progress.startedPass.Load() + 1
	w.publishSettings()
	return w.settings.requestedPass
}

// GetCompletedPass returns the number of the last completed verification pass.
func (w *Workload) GetCompletedPass() uint64 { return w.progress.completedPass.Load() }

// GetFailure returns the first failure since boot. description is empty if there was none.
func (w *Workload) GetFailure() (pageNumber uint64, description string) {
	failure := w.progress.failure.Load()
	return failure >> 8, failureDescriptions[failure&0xff]
}

func (w *Workload) getPageNumber(index uint64) uint64 {
	return uint64(w.memoryPageCount-len(w.pages)) + index
}

func (w *worker) recordFailure(kind, pageNumber uint64) {
	w.progress.failure.CompareAndSwap(0, pageNumber<<8|kind)
}

// verifyPages continues or starts a requested pass and reports whether it did.
func (w *worker) verifyPages() bool {
	p := w.progress
	if pass := p.startedPass.Load(); pass == p.completedPass.Load() {
		if pass >= w.plan.requestedPass {
			return false
		}
		p.startedPass.Store(pass + 1)
	}
	pageCount := uint64(len(w.pages))
	for end := min(p.verifiedCount+batchPageCount, pageCount); p.verifiedCount < end && w.isRunning.Load(); p.verifiedCount++ {
		w.verifyPage(p.verifiedCount)
	}
	if p.verifiedCount == pageCount {
		if p.verifiedVersionTotal != p.versionTotal {
			w.recordFailure(failureVersionTotal, uint64(w.firstVersionPage))
		}
		p.verifiedCount, p.verifiedVersionTotal = 0, 0
		p.completedPass.Add(1)
	}
	return true
}

func (w *worker) verifyPage(rank uint64) {
	var version pageVersion
	if rank < w.plan.content.nonZeroCount {
		version = w.versions[rank]
	}
	w.progress.verifiedVersionTotal += version.writeCount
	index, kind := w.plan.content.order.permuteIndex(rank), uint64(failureMismatch)
	var isIntact bool
	switch {
	case version.writeCount == 0:
		isIntact, kind = w.pages[index] == page{}, failureNotZero
	case version.checksum != 0:
		isIntact = w.pages[index].computeChecksum() == version.checksum
	default:
		w.plan.content.generatePage(&w.expected, rank, uint64(version.writeCount))
		isIntact = w.pages[index] == w.expected
	}
	if !isIntact {
		w.recordFailure(kind, w.getPageNumber(index))
	}
}
