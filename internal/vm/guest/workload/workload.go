// Package workload fills guest memory, keeps rewriting it, and verifies it.
//
// The data of a page is a function of the boot ID, the seed, the page and its version, which is
// the number of times that it was written. After a partial write, a checksum identifies it instead.
// Verification detects
//   - a torn or stale page, by generating its data or its checksum again;
//   - a stale page whose version is stale as well, by a running total of all versions;
//   - a stale page that was overwritten since, because each write first checks the old data;
//   - a zero page that is not zero.
//
// The methods of Workload belong to the network goroutine. A worker goroutine does all page
// writes and verification. The two hold no common lock across a guest memory access, except in
// Pause, so a page fault of the worker does not delay the network.
package workload

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"evac/internal/base/workqueue"
	"evac/internal/vm/guest/arena"
)

// settings is the part of the state that only the network goroutine writes.
type settings struct {
	options Options
	key     uint64
	// The load last changed at changedAt in run time, when the working set began at windowStart.
	changedAt   time.Duration
	windowStart float64
	// requestedWrites is the integral of the write rate over run time until changedAt and over all pauses.
	requestedWrites float64
	requestedPass   uint64
	readGenerator   generator
}

// plan is a copy of the settings, with derived values, in Go memory.
type plan struct {
	settings
	content             content
	sampler             sampler
	driftPagesPerSecond float64
	clockOrigin         time.Time
	throttle            float64
}

func (p *plan) getWindowStart(now time.Duration) float64 {
	return p.windowStart + p.driftPagesPerSecond*(now-p.changedAt).Seconds()
}

func (p *plan) getWritesPerSecond() float64 {
	return float64(p.options.Load.DirtyBytesPerSecond) / arena.PageSize
}

// Workload is a view of the workload's state and pages. It starts paused.
type Workload struct {
	settings *settings
	progress *progress
	versions []pageVersion // Indexed by rank, so that the working set's entries are dense.
	pages    []page

	memoryPageCount  int
	firstVersionPage int

	planMutex sync.Mutex // Guards writes of plan, and the worker's reads.
	plan      plan
	// batchMutex is held by the worker while it accesses guest memory.
	batchMutex sync.Mutex
	isRunning  atomic.Bool
	wakeup     chan struct{}
}

// New takes all remaining pages of layout. It accesses no guest memory.
func New(layout *arena.Layout) *Workload {
	w := &Workload{memoryPageCount: layout.GetMemoryBytes() / arena.PageSize, wakeup: make(chan struct{}, 1)}
	w.settings = arena.Allocate[settings](layout)
	layout.AlignToPage()
	w.progress = arena.Allocate[progress](layout)
	layout.AlignToPage()
	w.firstVersionPage = layout.GetOffset() / arena.PageSize
	w.versions = arena.AllocateSlice[pageVersion](layout, w.memoryPageCount)
	data := layout.AllocateRemainingPages()
	w.pages = unsafe.Slice((*page)(unsafe.Pointer(&data[0])), len(data)/arena.PageSize)
	return w
}

// Boot initializes zeroed memory.
func (w *Workload) Boot(options Options, bootID uint64) {
	key := mixWord(mixWord(options.Seed+generatorIncrement) + bootID)
	*w.settings = settings{options: options, key: key, readGenerator: generator(^key)}
	w.progress.writeGenerator = generator(key)
}

// Resume lets the worker run. Run time, which excludes pauses, is the time since clockOrigin.
// The writes of pauseDuration count as requested and are not made up for.
func (w *Workload) Resume(clockOrigin time.Time, pauseDuration time.Duration) {
	w.updatePlan(func(p *plan) { p.clockOrigin = clockOrigin })
	w.publishSettings()
	w.settings.requestedWrites += w.plan.getWritesPerSecond() * pauseDuration.Seconds()
	w.isRunning.Store(true)
	w.wakeWorker()
}

// Pause returns when the worker has finished its current page.
func (w *Workload) Pause() {
	w.isRunning.Store(false)
	w.batchMutex.Lock()
	defer w.batchMutex.Unlock()
}

// SetThrottle takes the given fraction of time, and of the write rate, from the worker.
func (w *Workload) SetThrottle(fraction float64) {
	w.updatePlan(func(p *plan) { p.throttle = fraction })
}

// GetLoad returns the load in effect.
func (w *Workload) GetLoad() Load { return w.plan.options.Load }

// SetLoad changes the load from run time now on.
func (w *Workload) SetLoad(load Load, now time.Duration) {
	w.settings.requestedWrites = w.getRequestedWrites(now)
	w.settings.windowStart, w.settings.changedAt = w.plan.getWindowStart(now), now
	w.settings.options.Load = load
	w.publishSettings()
}

// ReadWorkingSetPage loads one word of a working-set page.
func (w *Workload) ReadWorkingSetPage(now time.Duration) {
	if p := &w.plan; p.content.nonZeroCount > 0 {
		rank := p.sampler.drawRank(&w.settings.readGenerator, uint64(p.getWindowStart(now)))
		atomic.LoadUint64(&w.pages[p.content.order.permuteIndex(rank)][0])
	}
}

// Status reports the progress of the workload.
type Status struct {
	IsFilled            bool
	NonZeroBytes        uint64
	PageWrites          uint64 // Without the initial fill.
	PageWritesRequested uint64
}

// GetStatus returns the status at run time now.
func (w *Workload) GetStatus(now time.Duration) Status {
	filledCount := w.progress.filledCount.Load()
	return Status{
		IsFilled:            filledCount == w.plan.content.nonZeroCount,
		NonZeroBytes:        filledCount * (arena.PageSize + 8),
		PageWrites:          w.progress.pageWrites.Load(),
		PageWritesRequested: uint64(w.getRequestedWrites(now)),
	}
}

func (w *Workload) getRequestedWrites(now time.Duration) float64 {
	return w.settings.requestedWrites + w.plan.getWritesPerSecond()*(now-w.plan.changedAt).Seconds()
}

func (w *Workload) publishSettings() {
	current := *w.settings // A page fault must not occur under planMutex.
	w.updatePlan(func(p *plan) {
		p.settings = current
		p.content = newContent(current.options, current.key, w.memoryPageCount, len(w.pages))
		p.sampler = newSampler(&p.content, current.options.Load, w.memoryPageCount)
		p.driftPagesPerSecond = current.options.Load.DriftPerMinute * float64(w.memoryPageCount) / 60
	})
}

func (w *Workload) updatePlan(update func(*plan)) {
	w.planMutex.Lock()
	update(&w.plan)
	w.planMutex.Unlock()
	w.wakeWorker()
}

func (w *Workload) wakeWorker() {
	workqueue.Notify(w.wakeup)
}
