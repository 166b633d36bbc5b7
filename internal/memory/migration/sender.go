package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/bulkbudget"
)

// errComplete is the cause with which the context of a successful Sender ends.
var errComplete = errors.New("migration is complete")

// SenderOptions are the choices of the planner for one migration.
type SenderOptions struct {
	Strategy Strategy
	// Throttle keeps the guest from running for a fraction of the time. It must not block. A
	// failed Precopy, Finalize and Close reset the fraction to 0.
	Throttle func(fraction float64)
	// Deadline is the time by which the last page should have arrived, or zero.
	Deadline time.Time
	// Rank orders senders: a lower rank gets the link first, and others use what it leaves.
	Rank int
	// IsAwaitingGrant is set while the target gives its link to other sources first.
	IsAwaitingGrant bool
	// IsBehindSchedule makes the sender take all the CPU time that it can get.
	IsBehindSchedule bool
	// IsDelegationUnreliable makes the sender reclaim delegated pages at Rank, because its plan counts on none of them.
	IsDelegationUnreliable bool
	// DelegatedPages, if not nil, are supplied by another component; see delegation.go. The
	// engine itself verifies those that the target has stored before the migration.
	DelegatedPages *memory.Bitmap
}

// Progress describes one end of a migration.
type Progress struct {
	// SentBytes counts page frames as sent or received, after compression.
	SentBytes int64
	// SavedBytes counts the bytes of pages that a Sender has replaced by patches and hashes.
	SavedBytes int64
	// PatchGain is the expected size / encoded size of the queued pages as of the last scan, or 0.
	PatchGain float64
	// RemainingBytes counts the pages that are not current on the target. A Receiver knows it
	// only after the handoff.
	RemainingBytes int64
	// DelegatedBytes is the part of a Sender's RemainingBytes that is delegated and neither resolved nor verified.
	DelegatedBytes int64
	// IsReclaiming is set while a Sender uses only the link time that other senders leave.
	IsReclaiming bool
	// IsBacklogged is set while a Sender has pages queued for its bulk flows, so that its rate
	// shows what the path and the target can take.
	IsBacklogged bool
	// Postcopy is set from the handoff of a post-copy migration.
	Postcopy bool
	// LastProgress is the time at which the target last processed a frame, or the start time.
	LastProgress time.Time
	// FaultCount counts the pages that were requested on demand.
	FaultCount int64
	// ReconnectCount counts the sessions after the first.
	ReconnectCount int
}

// Sender is the source side of one migration attempt. Precopy and Finalize must not be called
// concurrently; the other methods are safe for concurrent use. An abandoned attempt has no effect
// on the region.
type Sender struct {
	engine  *Engine
	key     Key
	region  *memory.Region
	tracker *memory.Tracker
	logger  *slog.Logger
	id      uint64
	// isResumed is set by ResumeSender.
	isResumed bool
	// ctx ends with errComplete, ErrClosed or a permanent error.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	stopped chan struct{}
	// changed wakes Precopy or Finalize.
	changed chan struct{}
	precopy precopyState
	// grantTime is when SenderOptions.IsAwaitingGrant was last cleared. mu guards it.
	grantTime time.Time
	// isNearDeadline is set for good once the remaining pages need over half of the time left.
	isNearDeadline atomic.Bool
	// isBehindSchedule holds SenderOptions.IsBehindSchedule.
	isBehindSchedule atomic.Bool
	// releaseMapping belongs to runSessions. It is nil unless the target had a copy of most pages.
	releaseMapping func()

	// throttleMu serializes the calls of SenderOptions.Throttle.
	throttleMu sync.Mutex
	throttle   float64

	mu         sync.Mutex
	options    SenderOptions
	receiverID uint64
	path       Path
	// cancelSession ends the latest session, also while it is being opened.
	cancelSession context.CancelFunc
	// session is nil while the sender is not connected.
	session      *sendSession
	pages        pageSets
	progress     Progress
	wasConnected bool
	// chargedPageCount is the sum over the frames in flight, and acknowledgedBytes that over earlier ones.
	chargedPageCount           int
	acknowledgedBytes          int64
	bulkPatches, urgentPatches patchEstimate
	// latestPatchRatio is that of the estimate which was updated last, or 1.
	latestPatchRatio float64
	// isPrecopying is set during Precopy. At other times before the handoff no page is sent.
	isPrecopying     bool
	isEnding         bool
	isHeld           bool
	isPostcopyForced bool
	// handoff is nil until Finalize, and then immutable.
	handoff *pendingHandoff
}

type pendingHandoff struct {
	payload  []byte
	missing  *memory.Bitmap
	required *memory.Bitmap
}

// NewSender starts to connect to target. The region must stay open until Close. If it belongs to
// an incoming migration, that must have become resumable; missing pages are waited for.
func (e *Engine) NewSender(key Key, target ids.HostID, region *memory.Region, options SenderOptions) *Sender {
	s := e.createSender(key, target, region, options)
	go s.runSessions()
	return s
}

func (e *Engine) createSender(key Key, target ids.HostID, region *memory.Region, options SenderOptions) *Sender {
	endDeferral := runtimetune.DeferCollections()
	if options.Throttle == nil {
		options.Strategy = StrategyPostcopy
	}
	pageCount := region.GetPageCount()
	s := &Sender{
		engine:           e,
		key:              key,
		path:             Path{Target: target},
		cancelSession:    func() {},
		region:           region,
		tracker:          region.NewTracker(),
		logger:           e.logger.With("vm", key.VM, "epoch", key.Epoch, "target", target),
		id:               ids.New[uint64](),
		stopped:          make(chan struct{}),
		changed:          make(chan struct{}, 1),
		precopy:          precopyState{dirty: memory.NewBitmap(pageCount), recent: memory.NewBitmap(pageCount)},
		options:          options,
		latestPatchRatio: 1,
		pages:            newPageSets(pageCount),
		progress:         Progress{LastProgress: time.Now()},
	}
	if options.DelegatedPages != nil {
		// Earlier writes must not count as invalidations. Precopy reports a failed scan.
		_ = region.Scan()
	}
	s.tracker.Collect(s.pages.deferred)
	if e.options.DisableZeroSkipping {
		for page := range pageCount {
			s.pages.deferred.Add(page)
		}
	}
	if options.DelegatedPages != nil {
		s.pages.delegated.AddAll(options.DelegatedPages)
		s.pages.deferred.RemoveAll(options.DelegatedPages)
		s.pages.reclaimWord, s.pages.delegatedCount = s.pages.delegated.GetWordCount()-1, s.pages.delegated.GetCount()
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(s.ctx, endDeferral)
	return s
}

// Finalize sends the handoff and the pages that the target needs to resume. The guest must be
// paused, and must not run again while the Sender is open. Finalize returns when the data has
// been written to a connection; it is repeated after a link break. It may be called once, also
// without a successful Precopy.
func (s *Sender) Finalize(ctx context.Context, deviceState []byte) error {
	defer s.setThrottle(0)
	if len(deviceState) > MaxDeviceStateBytes {
		return fmt.Errorf("device state has %d bytes, more than the limit %d", len(deviceState), MaxDeviceStateBytes)
	}
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	start := time.Now()
	if err := s.createHandoff(deviceState); err != nil {
		return err
	}
	scanDuration := time.Since(start)
	for {
		s.mu.Lock()
		isWritten := s.session != nil && s.session.isHandoffWritten && s.session.urgentWriterCount == 0 && s.pages.urgent.pages.GetCount() == 0
		s.mu.Unlock()
		if isWritten {
			s.logger.Debug("handoff written", "scan", scanDuration, "write", time.Since(start)-scanDuration,
				"handoff_bytes", len(s.handoff.payload), "required_pages", s.handoff.required.GetCount(), "missing_pages", s.handoff.missing.GetCount())
			return nil
		}
		select {
		case <-s.changed:
		case <-s.ctx.Done():
			return s.getResult()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *Sender) createHandoff(deviceState []byte) error {
	if s.precopy.isFinalized {
		return errors.New("migration was already finalized")
	}
	s.precopy.isFinalized = true
	if _, _, err := s.collectDirty(true); err != nil {
		return err
	}
	// On a slow link, minPausePages exceeds the planned pause. Patches fill half of its bytes.
	pausePages := max(computePausePages(s.getAchievableRate()), int(minPausePages*s.updatePatchGain()/2))
	s.mu.Lock()
	defer s.mu.Unlock()
	// An allocation of this size could start a garbage collection, which would lengthen the pause.
	missing := s.precopy.dirty
	s.pages.collectMissing(missing)
	handoff := &pendingHandoff{missing: missing, required: missing}
	message := handoffMessage{DeviceState: deviceState, Missing: missing.Encode()}
	if fitsPause := missing.GetCount() <= 2*pausePages; !fitsPause || s.isPostcopyForced && missing.GetCount() > 0 {
		limit := max(minPausePages, pausePages/8)
		if s.engine.options.DisableEagerPages || fitsPause {
			limit = 0
		}
		// A page that was sent after its last write is recent but not missing.
		s.precopy.recent.Intersect(missing)
		handoff.required = s.region.SelectMostWritten(s.precopy.recent, limit)
		message.Required = handoff.required.Encode()
		s.progress.Postcopy = true
	}
	handoff.payload = wire.Encode(message)
	s.handoff = handoff
	s.queueFinalLocked(missing)
	s.wakeSessionLocked()
	return nil
}

func (s *Sender) queueFinalLocked(missing *memory.Bitmap) {
	order := hotFirstOrder
	if s.engine.options.DisableStableFirst {
		order = addressOrder
	}
	s.pages.queueFinal(missing, s.handoff.required, order)
}

// WaitUntilComplete returns nil when the target has reported that it has every page. Link breaks
// do not end the wait.
func (s *Sender) WaitUntilComplete(ctx context.Context) error {
	select {
	case <-s.ctx.Done():
		return s.getResult()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Sender) getResult() error {
	if err := context.Cause(s.ctx); !errors.Is(err, errComplete) {
		return err
	}
	return nil
}

// ForcePostcopy makes Finalize leave the missing pages to a post-copy even if they would fit the pause.
func (s *Sender) ForcePostcopy() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isPostcopyForced = true
}

// HoldPostcopy suspends or resumes the background push of a post-copy. Faults are still served.
func (s *Sender) HoldPostcopy(hold bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isHeld = hold
	s.wakeSessionLocked()
}

// SetDeadline replaces SenderOptions.Deadline.
func (s *Sender) SetDeadline(deadline time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.options.Deadline = deadline
}

// SetStrategy replaces SenderOptions.Strategy, unless SenderOptions.Throttle is nil.
func (s *Sender) SetStrategy(strategy Strategy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.options.Throttle != nil {
		s.options.Strategy = strategy
	}
}

// SetBehindSchedule replaces SenderOptions.IsBehindSchedule.
func (s *Sender) SetBehindSchedule(isBehind bool) { s.isBehindSchedule.Store(isBehind) }

// isUrgent reports whether the deadline matters more than the latency of the host's guests.
func (s *Sender) isUrgent() bool { return s.isNearDeadline.Load() || s.isBehindSchedule.Load() }

// GetReadBudget returns the budget for reading the region's pages, which is nil for an urgent sender. It is also nil
// while the region has missing pages: a read can then wait for another host, and would keep its slot meanwhile.
func (s *Sender) GetReadBudget() *bulkbudget.Budget {
	if s.isUrgent() || s.region.GetMissingCount() > 0 {
		return nil
	}
	return s.engine.bulkBudget
}

// SetAwaitingGrant replaces SenderOptions.IsAwaitingGrant.
func (s *Sender) SetAwaitingGrant(isAwaiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.options.IsAwaitingGrant && !isAwaiting {
		s.grantTime = time.Now()
	}
	s.options.IsAwaitingGrant = isAwaiting
}

// HasAwaitedGrantSince reports whether SenderOptions.IsAwaitingGrant was set at any time after startTime.
func (s *Sender) HasAwaitedGrantSince(startTime time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.options.IsAwaitingGrant || s.grantTime.After(startTime)
}

// SetRank replaces SenderOptions.Rank.
func (s *Sender) SetRank(rank int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.options.Rank == rank {
		return
	}
	s.options.Rank = rank
	if s.session != nil {
		s.session.setRank(s.getRankLocked())
	}
}

// SetDelegationUnreliable replaces SenderOptions.IsDelegationUnreliable.
func (s *Sender) SetDelegationUnreliable(isUnreliable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previousRank := s.getRankLocked()
	if s.options.IsDelegationUnreliable = isUnreliable; s.session != nil && s.getRankLocked() != previousRank {
		s.session.setRank(s.getRankLocked())
	}
}

// GetProgress returns the current state.
func (s *Sender) GetProgress() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	progress := s.progress
	progress.IsBacklogged = s.pages.bulk.pages.GetCount() > 0
	if progress.IsReclaiming && s.options.IsDelegationUnreliable {
		progress.IsReclaiming, progress.IsBacklogged = false, true
	}
	switch {
	case errors.Is(context.Cause(s.ctx), errComplete):
	case s.handoff == nil:
		progress.RemainingBytes = int64(s.pages.countRemaining()) * memory.PageSize
		progress.DelegatedBytes = int64(s.pages.delegated.GetCount()+s.pages.unverified.GetCount()) * memory.PageSize
		if !s.wasConnected {
			// Only ResolveDelegated has queued pages so far, and the first welcome may show that the target stores them.
			progress.DelegatedBytes += int64(s.pages.bulk.pages.GetCount()) * memory.PageSize
			progress.IsBacklogged = false
		}
	default:
		progress.RemainingBytes = int64(s.pages.countQueued()+s.pages.inFlight.GetCount()) * memory.PageSize
	}
	return progress
}

// Close stops the transfer and returns when the Sender no longer reads the region.
func (s *Sender) Close() {
	s.cancel(ErrClosed)
	s.setThrottle(0)
	<-s.stopped
	s.tracker.Close()
}

// wakeSessionLocked skips the bulk flows unless they may have pages to take, because each would take the mutex.
func (s *Sender) wakeSessionLocked() {
	if s.session == nil {
		return
	}
	hasBulkPages := s.pages.bulk.pages.GetCount()+s.pages.delegated.GetCount() > 0
	for _, flow := range s.session.flows {
		if !flow.isBulk || hasBulkPages || flow.answeredCount > 0 {
			workqueue.Notify(flow.wake)
		}
	}
}
