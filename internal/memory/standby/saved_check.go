package standby

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A holder answers for a sealed copy from its file. A check reads one page, and makes the copy eligible as a source. A
// verification reads and hashes all pages, and precedes the removal of another copy.

const (
	// sampleTimeout is the duration of a check's read after which the copy counts as unreadable.
	sampleTimeout = 5 * time.Second
	// verificationLifetime is how long the result of a verification is reused, so that a caller can poll for it.
	verificationLifetime = 5 * time.Second
)

// ErrSavedCopyUnreadable means that the file of a sealed copy fails or stalls its reads. The volume may recover, so it is not final.
var ErrSavedCopyUnreadable = wire.NewError("standby.saved_copy_unreadable", "the copy of the saved state is unreadable")

var (
	checkMethod  = transport.Method[vmrecord.SavedCopy, struct{}]{Name: "standby.check-saved", Class: linksched.ClassControl}
	verifyMethod = transport.Method[vmrecord.SavedState, struct{}]{Name: "standby.verify-saved", Class: linksched.ClassControl}
)

// copyHealth holds the results of the reads of one sealed copy.
type copyHealth struct {
	// failedPages is the latest read that has failed. Checks repeat it until it succeeds.
	failedPages atomic.Pointer[selection]
	isDamaged   atomic.Bool
	// nextBlock belongs to the running sample.
	nextBlock uint32

	mu                   sync.Mutex
	sample, verification *sharedRead
}

// sharedRead serves all concurrent requests, so that a stalled volume blocks one goroutine.
type sharedRead struct {
	startTime time.Time
	// done is closed after err is set. copyHealth.mu guards endTime, which is zero until then.
	done    chan struct{}
	err     error
	endTime time.Time
}

func (r *sharedRead) waitForResult(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// shareRead returns *latest, which is a field of health. It first replaces it by a run of read, unless it runs or has ended
// within resultLifetime.
func (m *Manager) shareRead(health *copyHealth, latest **sharedRead, resultLifetime time.Duration, read func() error) (*sharedRead, error) {
	if err := m.enterHandler(); err != nil {
		return nil, err
	}
	defer m.tasks.Done()
	health.mu.Lock()
	defer health.mu.Unlock()
	if previous := *latest; previous == nil || !previous.endTime.IsZero() && time.Since(previous.endTime) >= resultLifetime {
		started := &sharedRead{startTime: time.Now(), done: make(chan struct{})}
		*latest = started
		m.tasks.Go(func() {
			defer close(started.done)
			started.err = read()
			health.mu.Lock()
			defer health.mu.Unlock()
			started.endTime = time.Now()
		})
	}
	return *latest, nil
}

// readPages is pageFile.readPages for a sealed copy. Its error is ErrSavedCopyUnreadable.
func (h *copyHealth) readPages(file *pageFile, pages selection, buffer []byte) ([]byte, error) {
	contents, err := file.readPages(pages, buffer)
	if err != nil {
		failed := pages
		h.failedPages.Store(&failed)
		return nil, fmt.Errorf("%w: %w", ErrSavedCopyUnreadable, err)
	}
	return contents, nil
}

// readSample reads failedPages, or else one page of the next block that has any.
func (h *copyHealth) readSample(file *pageFile) error {
	buffer := acquireBlockBuffer()
	defer buffer.Release()
	var pages selection
	failed := h.failedPages.Load()
	if failed != nil {
		pages = *failed
	}
	for blockCount, remaining := uint32(len(file.versions)), len(file.versions); pages.mask == 0 && remaining > 0; remaining-- {
		written := file.getWrittenMask(h.nextBlock)
		pages, h.nextBlock = selection{block: h.nextBlock, mask: written & -written}, (h.nextBlock+1)%blockCount
	}
	_, err := h.readPages(file, pages, buffer.Bytes)
	if err == nil {
		h.failedPages.CompareAndSwap(failed, nil)
	}
	return err
}

func (m *Manager) handleCheck(ctx context.Context, _ ids.HostID, saved vmrecord.SavedCopy) (struct{}, error) {
	held, sealed, err := m.getSealedCopy(saved)
	if err != nil {
		return struct{}{}, err
	}
	health := sealed.health
	if health.isDamaged.Load() {
		return struct{}{}, fmt.Errorf("%w: its file has failed a verification", ErrSavedStateLost)
	}
	sample, err := m.shareRead(health, &health.sample, 0, func() error { return health.readSample(held.file) })
	if err != nil {
		return struct{}{}, err
	}
	if elapsed := time.Since(sample.startTime); elapsed > sampleTimeout {
		return struct{}{}, fmt.Errorf("%w: a read has not returned for %v", ErrSavedCopyUnreadable, elapsed.Round(time.Second))
	}
	return struct{}{}, sample.waitForResult(ctx)
}

// handleVerify verifies state.Copy against state.Digest. The verification outlasts the request.
func (m *Manager) handleVerify(ctx context.Context, from ids.HostID, state vmrecord.SavedState) (struct{}, error) {
	held, sealed, err := m.getSealedCopy(state.Copy)
	if err != nil {
		return struct{}{}, err
	}
	verification, err := m.shareRead(sealed.health, &sealed.health.verification, verificationLifetime, func() error {
		err := m.verifyFile(held, sealed, state)
		if errors.Is(err, ErrSavedStateLost) {
			sealed.health.isDamaged.Store(true)
		}
		return err
	})
	if err == nil {
		err = verification.waitForResult(ctx)
	}
	if err != nil {
		return struct{}{}, err
	}
	return m.handleCheck(ctx, from, state.Copy)
}

func (m *Manager) verifyFile(held *heldCopy, sealed pin, state vmrecord.SavedState) error {
	decoded, savedPages, err := decodeManifest(sealed.manifest, state, held.PageCount)
	if err != nil {
		return err
	}
	buffer := newBlockBuffer()
	for pages := range (&blockQueue{pages: savedPages}).iterateBlocks {
		if held.getPin().health != sealed.health || m.ctx.Err() != nil {
			return context.Canceled
		}
		contents, err := m.loadPages(m.ctx, held, pages, buffer)
		if err == nil {
			err = decoded.verifyBlock(pages.block, contents)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkSavedCopy asks the holder of a committed saved state. Only ErrSavedStateLost is final.
func checkSavedCopy(ctx context.Context, t *transport.Transport, saved vmrecord.SavedCopy) error {
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	_, err := checkMethod.Call(ctx, t, saved.Holder, saved)
	return err
}

// CheckSavedCopies asks the holders of copies at once. A result is nil for a confirmed copy, and only ErrSavedStateLost is final.
func CheckSavedCopies(ctx context.Context, t *transport.Transport, copies []vmrecord.SavedReplica) []error {
	results := make([]error, len(copies))
	var calls sync.WaitGroup
	for index, listed := range copies {
		calls.Go(func() { results[index] = checkSavedCopy(ctx, t, listed.Copy) })
	}
	calls.Wait()
	return results
}

// VerifySavedCopy returns nil if the holder of saved, which is a copy of state, has just read all its pages with the right hashes.
// It waits for at most checkInterval, and a later call gets the result of a longer verification.
func VerifySavedCopy(ctx context.Context, t *transport.Transport, state vmrecord.SavedState, saved vmrecord.SavedCopy) error {
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	_, err := verifyMethod.Call(ctx, t, saved.Holder, vmrecord.SavedState{Copy: saved, Digest: state.Digest})
	return err
}
