package migration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/runtimetune"
	"evac/internal/memory"
)

// Handoff is what the target needs, besides memory, to resume the guest.
type Handoff struct {
	DeviceState []byte
	// Postcopy is set if the guest may resume while pages are missing.
	Postcopy bool
}

// Receiver is the target side of one migration attempt. Its methods are safe for concurrent use.
type Receiver struct {
	engine *Engine
	key    Key
	region *memory.Region
	id     uint64
	// ctx ends with ErrClosed or a permanent error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// workers counts stream handlers. Add is called under mu while ctx is live.
	workers sync.WaitGroup

	// installMu is held for reading while a frame is installed, and for writing to replace the
	// session or to apply the handoff. It is acquired before mu.
	installMu sync.RWMutex
	// delegationMu is held for reading by InstallDelegated, between installMu and mu.
	delegationMu sync.RWMutex

	// mu also guards the closing of the event channels.
	mu       sync.Mutex
	senderID uint64
	session  *receiveSession
	progress Progress
	handoff  Handoff
	// required holds the missing pages without which the guest must not resume. The handoff sets it and passes
	// missing to the region. Both exist before, because their allocation could start a garbage collection.
	required, missing *memory.Bitmap
	// arrived holds the pages that were stored, received or delegated, and delegatedInstalls those that
	// InstallDelegated is writing.
	arrived, delegatedInstalls *memory.Bitmap
	// delegatedPages holds the pages whose latest copy came from InstallDelegated.
	delegatedPages *memory.Bitmap
	// untrusted holds the pages from before the migration that no frame has replaced or confirmed.
	// Writers hold installMu too.
	untrusted *memory.Bitmap

	ending, handedOff, resumable, complete chan struct{}
}

// Receive accepts a migration into region, which must be attached. It may hold any pages, such as an
// old copy of the guest, but only the Receiver may write it from now on. Receive
// replaces a Receiver with the same key. The region must stay open until Close.
func (e *Engine) Receive(key Key, region *memory.Region) *Receiver {
	r := e.createReceiver(key, region)
	stored, err := region.AdoptStoredPages()
	if err != nil {
		stored = memory.NewBitmap(region.GetPageCount())
		r.cancel(err)
	}
	r.arrived, r.untrusted = stored, stored.Clone()
	e.addReceiver(r)
	return r
}

func (e *Engine) createReceiver(key Key, region *memory.Region) *Receiver {
	endDeferral := runtimetune.DeferCollections()
	r := &Receiver{
		engine:    e,
		key:       key,
		region:    region,
		id:        ids.New[uint64](),
		progress:  Progress{LastProgress: time.Now()},
		ending:    make(chan struct{}),
		handedOff: make(chan struct{}),
		resumable: make(chan struct{}),
		complete:  make(chan struct{}),
	}
	r.delegatedPages, r.delegatedInstalls = memory.NewBitmap(region.GetPageCount()), memory.NewBitmap(region.GetPageCount())
	r.required, r.missing = memory.NewBitmap(region.GetPageCount()), memory.NewBitmap(region.GetPageCount())
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(r.ctx, endDeferral)
	return r
}

func (e *Engine) addReceiver(r *Receiver) {
	e.mu.Lock()
	replaced := e.receivers[r.key]
	e.receivers[r.key] = r
	e.mu.Unlock()
	if replaced != nil {
		replaced.cancel(ErrClosed)
	}
}

// WaitUntilPrecopyEnding returns when the source expects to pause the guest soon.
func (r *Receiver) WaitUntilPrecopyEnding(ctx context.Context) error {
	return r.waitForEvent(ctx, r.ending)
}

// WaitUntilResumable returns when every page is present, or when the required pages are present
// and accesses to the others block until they arrive.
func (r *Receiver) WaitUntilResumable(ctx context.Context) (Handoff, error) {
	if err := r.waitForEvent(ctx, r.resumable); err != nil {
		return Handoff{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.handoff, nil
}

// Activate starts the background work that was kept out of the pause. It does not block.
func (r *Receiver) Activate() { r.region.Activate() }

// WaitUntilComplete returns nil when no page is missing. Link breaks do not end the wait.
func (r *Receiver) WaitUntilComplete(ctx context.Context) error {
	return r.waitForEvent(ctx, r.complete)
}

func (r *Receiver) waitForEvent(ctx context.Context, event chan struct{}) error {
	select {
	case <-event:
	case <-r.ctx.Done():
	case <-ctx.Done():
	}
	if isClosed(event) && (r.ctx.Err() == nil || isClosed(r.complete)) {
		return nil
	}
	return errors.Join(context.Cause(r.ctx), context.Cause(ctx))
}

// GetProgress returns the current state.
func (r *Receiver) GetProgress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	progress := r.progress
	progress.RemainingBytes = int64(r.region.GetMissingCount()) * memory.PageSize
	return progress
}

// Close stops the transfer and returns when the Receiver no longer writes the region. A guest
// that accesses a missing page stays blocked. If the migration was complete, the source still
// learns that.
func (r *Receiver) Close() {
	r.mu.Lock()
	r.cancel(ErrClosed)
	r.mu.Unlock()
	r.workers.Wait()
	r.engine.removeReceiver(r, r.getOutcome())
}

func (r *Receiver) getOutcome() receiverOutcome {
	r.mu.Lock()
	defer r.mu.Unlock()
	return receiverOutcome{senderID: r.senderID, isComplete: isClosed(r.complete)}
}

// applyHandoff declares the missing pages. Holding installMu excludes frames that were read
// before the pause.
func (r *Receiver) applyHandoff(session *receiveSession, payload []byte) error {
	start := time.Now()
	r.installMu.Lock()
	defer r.installMu.Unlock()
	if err := session.ctx.Err(); err != nil || isClosed(r.handedOff) {
		return err
	}
	missing, required := r.missing, r.required
	deviceState, err := decodeHandoff(payload, missing, required)
	if err != nil {
		return fmt.Errorf("handoff: %w", err)
	}
	lockDuration := time.Since(start)
	isPostcopy := required.GetCount() < missing.GetCount()
	if err := r.clearUntrusted(missing); err != nil {
		r.cancel(err)
		return err
	}
	r.region.SetMissing(missing)
	if isPostcopy {
		if err := r.region.ArmFaults(r.requestPage); err != nil {
			r.cancel(err)
			return err
		}
	}
	r.engine.logger.Debug("handoff applied", "vm", r.key.VM, "epoch", r.key.Epoch, "decode_and_lock", lockDuration, "arm", time.Since(start)-lockDuration)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handoff = Handoff{DeviceState: deviceState, Postcopy: isPostcopy}
	r.progress.Postcopy = isPostcopy
	closeOnce(r.ending)
	close(r.handedOff)
	r.updateEventsLocked()
	return nil
}

// installFrame stores and acknowledges a frame of wireBytes. It stores nothing if the handoff has
// superseded the frame.
func (r *Receiver) installFrame(session *receiveSession, streamIndex uint8, pages *frame, wireBytes int) (err error) {
	if pages.isFinal {
		// The handoff travels on another connection.
		select {
		case <-r.handedOff:
		case <-session.ctx.Done():
		}
	}
	r.installMu.RLock()
	defer r.installMu.RUnlock()
	if err := session.ctx.Err(); err != nil {
		return err
	}
	var rejected uint64
	if pages.isFinal == isClosed(r.handedOff) {
		if rejected, err = r.storeFrame(session, pages); err != nil {
			r.cancel(err)
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.SentBytes += int64(wireBytes)
	r.progress.LastProgress = time.Now()
	for _, list := range pages.listPages() {
		for index := 0; index < len(list) && r.untrusted.GetCount() > 0; index++ {
			r.untrusted.Remove(list[index])
		}
		if pages.isFinal && r.required.GetCount() > 0 {
			r.region.RemovePresent(r.required, list)
		}
	}
	if pages.isFinal {
		r.updateEventsLocked()
	}
	if streamIndex != controlIndex {
		session.enqueueLocked(messageAck, encodeAck(streamIndex, rejected))
	}
	return nil
}

func (r *Receiver) storeFrame(session *receiveSession, pages *frame) (rejected uint64, err error) {
	r.excludeDelegated(pages)
	if len(pages.contentPages) > 0 {
		err = r.region.InstallPages(pages.contentPages, pages.contents)
	}
	if err == nil && len(pages.zeroPages) > 0 {
		err = r.region.InstallPages(pages.zeroPages, nil)
	}
	if err == nil && len(pages.patchedPages) > 0 {
		return r.installPatches(session.codec, pages)
	}
	return 0, err
}

func (r *Receiver) updateEventsLocked() {
	isComplete := r.region.GetMissingCount() == 0
	if isComplete || r.required.GetCount() == 0 {
		closeOnce(r.resumable)
	}
	if isComplete && !isClosed(r.complete) {
		close(r.complete)
		r.session.enqueueLocked(messageComplete, nil)
	}
}

// requestPage forwards a fault. If the session is broken, the next one repeats the request.
func (r *Receiver) requestPage(fault memory.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress.FaultCount++
	r.session.enqueueLocked(messageFault, encodeFault(fault))
}
