package standby

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/memory/migration"
)

const (
	// checkInterval is how often the load of a saved state asks whether its holder still has it.
	checkInterval = time.Second
	// savedStallTimeout is how long that load may get no block from a holder that answers. Evacuations may take the link.
	savedStallTimeout = time.Minute
)

// savedLoad is one call of LoadSavedState.
type savedLoad struct {
	*Load
	state  vmrecord.SavedState
	region *memory.Region
	// pages is nil until manifest has arrived.
	manifest manifest
	pages    *memory.Bitmap

	mu           sync.Mutex
	installed    *memory.Bitmap
	progressTime time.Time
}

// LoadSavedState fills the zeroed region of the instance key with the verified pages of state. It returns the argument of
// Save.Finalize, and a closed Load for TrackGuest. It gives up when the holder has not answered for holderTimeout.
func (m *Manager) LoadSavedState(ctx context.Context, key migration.Key, state vmrecord.SavedState, region *memory.Region, holderTimeout time.Duration) (guestState []byte, _ *Load, err error) {
	defer m.yieldToMigration()()
	source := getLocation(state.Copy)
	l := &savedLoad{
		Load:  &Load{manager: m, key: key, pageCount: region.GetPageCount(), location: source, handover: handover{Replicas: []location{source}}},
		state: state, region: region, installed: memory.NewBitmap(region.GetPageCount()), progressTime: time.Now(),
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	monitor.Go(func() { cancel(l.monitorHolder(ctx, holderTimeout)) })
	defer monitor.Wait()
	defer cancel(nil)
	for err = l.loadRemainder(ctx); err != nil; err = l.loadRemainder(ctx) {
		if errors.Is(err, ErrSavedStateLost) {
			return nil, nil, err
		}
		if err := workqueue.Sleep(ctx, loadRetryDelay); err != nil {
			return nil, nil, context.Cause(ctx)
		}
	}
	l.getLoadedPages = l.pages.Clone
	return l.manifest.GuestState, l.Load, nil
}

// monitorHolder returns why the load must end.
func (l *savedLoad) monitorHolder(ctx context.Context, holderTimeout time.Duration) error {
	for answerTime := time.Now(); workqueue.Sleep(ctx, checkInterval) == nil; {
		err := checkSavedCopy(ctx, l.manager.config.Transport, l.state.Copy)
		l.mu.Lock()
		stallTime := time.Since(l.progressTime)
		l.mu.Unlock()
		switch {
		case stallTime > max(savedStallTimeout, holderTimeout):
			return fmt.Errorf("host %s has supplied no block for %v", l.state.HolderName, stallTime.Round(time.Second))
		case err == nil:
			answerTime = time.Now()
		case errors.Is(err, ErrSavedStateLost), min(time.Since(answerTime), stallTime) > holderTimeout:
			return fmt.Errorf("host %s: %w", l.state.HolderName, err)
		}
	}
	return nil
}

func (l *savedLoad) loadRemainder(ctx context.Context) error {
	if l.pages == nil {
		encoded, err := manifestMethod.Call(ctx, l.manager.config.Transport, l.location.Holder, l.state.Copy)
		if err != nil {
			return err
		}
		if l.manifest, l.pages, err = decodeManifest(encoded, l.state, l.pageCount); err != nil {
			return err
		}
	}
	queue := &blockQueue{pages: l.pages.Clone()}
	queue.pages.RemoveAll(l.installed)
	group, ctx := errgroup.WithContext(ctx)
	for range l.manager.getWorkerCount() {
		group.Go(func() error { return l.installBlocks(ctx, queue) })
	}
	return group.Wait()
}

func (l *savedLoad) installBlocks(ctx context.Context, queue *blockQueue) error {
	readPages, err := l.openReader(ctx, l.location)
	if err != nil {
		return err
	}
	indexes := make([]uint32, 0, blockPages)
	for pages := range queue.iterateBlocks {
		contents, err := readPages(pages)
		if err != nil {
			return err
		}
		if err := l.manager.config.BulkBudget.RunInSlot(ctx, func() error {
			if err := l.manifest.verifyBlock(pages.block, contents); err != nil {
				return err
			}
			return l.region.InstallPages(pages.appendPages(indexes), contents)
		}); err != nil {
			return err
		}
		l.mu.Lock()
		addSelection(l.installed, pages)
		l.progressTime = time.Now()
		l.mu.Unlock()
	}
	return context.Cause(ctx)
}
