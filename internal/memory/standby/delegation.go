package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// minStallTimeout is how long a load may go without a result, beyond the link time of the blocks that it fetches
// at once, before the source sends its pages.
const minStallTimeout = 3 * time.Second

const (
	maxLoadAttempts = 3
	loadRetryDelay  = 100 * time.Millisecond
	// maxFailedLoadDuration is the duration above which an attempt that installed no page is not repeated, because
	// the source sends delegated pages only behind all other migrations.
	maxFailedLoadDuration = 500 * time.Millisecond
)

// Delegation is the source's side of a load. It suspends the uploads of its Copy until Close.
type Delegation struct {
	copy      *Copy
	replica   *replica
	target    ids.HostID
	isAdopted bool
	// otherSources share the load with replica.
	otherSources []location
	// pages and its subset current are immutable, and nil if the copy has nothing to offer.
	pages, current *memory.Bitmap
	ctx            context.Context
	cancel         context.CancelCauseFunc
	tasks          sync.WaitGroup
}

// DelegationOptions describe the target of a migration.
type DelegationOptions struct {
	// IsAdopted means that the target has adopted the copy. It loads nothing, and the migration engine verifies the current pages.
	IsAdopted bool
	// OmitsRemoteBases keeps the stale pages off the link of a target other than the holder.
	OmitsRemoteBases bool
}

// DelegatePages prepares the load for one migration attempt. The target loads the stale pages too, as the bases
// of patches, if those pay or if it is the holder, which reads whole blocks anyway.
func (c *Copy) DelegatePages(target ids.HostID, options DelegationOptions) *Delegation {
	isAdopted := options.IsAdopted
	d := &Delegation{copy: c, target: target, isAdopted: isAdopted}
	d.ctx, d.cancel = context.WithCancelCause(c.ctx)
	isUseful := c.GetStatus().Holder != 0 && c.guest.Region.Scan() == nil
	c.mu.Lock()
	defer c.mu.Unlock()
	var r *replica
	ranked := c.rankReplicasLocked(target)
	if len(ranked) > 0 {
		r = ranked[max(slices.IndexFunc(ranked, func(r *replica) bool { return isAdopted && r.location.Holder == target }), 0)]
	}
	c.delegationCount, c.delegated, c.handedOver = c.delegationCount+1, r, nil
	c.omitsBases = r != nil && options.OmitsRemoteBases && target != r.location.Holder
	if !isUseful || r == nil {
		return d
	}
	// Replicas have different stale pages, so only a load that includes those can take any block from any replica.
	if target != r.location.Holder && !c.omitsBases && r.getStatus().BaseBytes > 0 {
		for _, other := range c.selectSimilar(excludeReplica(ranked, r), r, secondaryPenalty) {
			d.otherSources = append(d.otherSources, other.location)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.collectWritesLocked()
	pages := r.current.Clone()
	if !isAdopted && !c.omitsBases && (target == r.location.Holder || r.patches.getSavedFraction() > 0) {
		pages.AddAll(r.stale)
	}
	if pages.GetCount() > 0 {
		d.replica, d.pages, d.current, c.handedOver = r, pages, r.current.Clone(), []location{r.location}
	}
	return d
}

// GetPages returns the value for migration.SenderOptions.DelegatedPages.
func (d *Delegation) GetPages() *memory.Bitmap { return d.pages }

// StartLoad makes the target load the pages in the background, and reports the outcome to sender.
func (d *Delegation) StartLoad(key migration.Key, sender *migration.Sender) {
	d.tasks.Go(func() { d.copy.handReplicasOver(d.ctx, key, d.target) })
	if d.pages == nil {
		return
	}
	d.tasks.Go(func() {
		start := time.Now()
		var installedCount int
		var err error
		if !d.isAdopted {
			installedCount, err = d.runLoadWithRetries(key, sender)
		}
		sender.RevokeDelegation()
		d.copy.manager.config.Logger.Info("standby load ended", "vm", d.copy.guest.Name, "target_is_holder", d.target == d.replica.location.Holder, "adopted", d.isAdopted,
			"holder", d.replica.location.Holder, "source_count", 1+len(d.otherSources), "duration", time.Since(start), "delegated_pages", d.pages.GetCount(), "installed_pages", installedCount, "error", err)
	})
}

// Close ends the load and lets the uploads continue.
func (d *Delegation) Close() {
	d.cancel(nil)
	d.tasks.Wait()
	d.copy.mu.Lock()
	defer d.copy.mu.Unlock()
	d.copy.delegationCount--
}

// runLoadWithRetries repeats a failed load for the blocks without a result. The target refuses those of them that
// it has already installed, and the source sends them.
func (d *Delegation) runLoadWithRetries(key migration.Key, sender *migration.Sender) (installedCount int, err error) {
	unreported := d.pages.Clone()
	for attempt := 1; ; attempt++ {
		start := time.Now()
		pageCount, err := d.runLoad(key, sender, unreported)
		installedCount += pageCount
		isUnresponsive := pageCount == 0 && time.Since(start) > maxFailedLoadDuration
		if err == nil || attempt == maxLoadAttempts || isUnresponsive || workqueue.Sleep(d.ctx, loadRetryDelay) != nil || !sender.HasDelegatedPages() {
			return installedCount, err
		}
	}
}

// runLoad requests the pages of unreported, and removes each block that has a result. It returns when sender has
// no delegated page left, or the load has failed.
func (d *Delegation) runLoad(key migration.Key, sender *migration.Sender, unreported *memory.Bitmap) (installedCount int, err error) {
	m, requested := d.copy.manager, &blockQueue{pages: unreported.Clone()}
	group, ctx := errgroup.WithContext(d.ctx)
	header := streamHeader{Location: d.replica.location, OtherSources: d.otherSources, Key: key, Seed: ids.New[uint64]()}
	stream, err := m.openStream(ctx, d.target, verifyStream, linksched.ClassMigration, header, d.copy.guest.Region.GetPageCount())
	if err != nil {
		return 0, err
	}
	defer stream.close()
	requests := make(chan verification, maxWorkerCount)
	for range m.getWorkerCount() / minWorkerCount {
		group.Go(func() error { return d.hashBlocks(ctx, sender, requested, header.Seed, requests) })
	}
	group.Go(func() error { return writeVerifications(ctx, stream, requests) })
	group.Go(func() (err error) {
		installedCount, err = d.readResults(stream, sender, unreported)
		return err
	})
	if err = group.Wait(); errors.Is(err, errLoaded) {
		return installedCount, nil
	}
	if d.ctx.Err() != nil {
		err = context.Cause(d.ctx)
	}
	return installedCount, err
}

// verification is a message of a verify stream.
type verification struct {
	selection
	hashes []byte
}

// writeVerifications sends messages until ctx ends, several per write if they are ready.
func writeVerifications(ctx context.Context, stream *blockStream, messages <-chan verification) (err error) {
	for err == nil {
		select {
		case message := <-messages:
			if err = stream.writeMessage(message.selection, message.hashes); err == nil && len(messages) == 0 {
				err = stream.writer.Flush()
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// hashBlocks shares the blocks of requested, in ascending order, with concurrent calls.
func (d *Delegation) hashBlocks(ctx context.Context, sender *migration.Sender, requested *blockQueue, seed uint64, requests chan<- verification) error {
	contents, pages := make([]byte, blockBytes), make([]uint32, 0, blockPages)
	for selected := range requested.iterateBlocks {
		request := verification{selection: selected}
		err := sender.GetReadBudget().RunInSlot(ctx, func() error {
			err := d.copy.guest.Region.ReadPages(ctx, request.appendPages(pages), contents, readerThread)
			request.hashes = appendPageHashes(make([]byte, 0, request.countPages()*hashBytes), contents[:request.getSizeBytes()], seed)
			return err
		})
		if err != nil {
			return err
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// errLoaded ends the goroutines of a load that is complete.
var errLoaded = errors.New("no delegated page is left")

// readResults resolves the pages of each block that the target reports.
func (d *Delegation) readResults(stream *blockStream, sender *migration.Sender, unreported *memory.Bitmap) (installedCount int, err error) {
	m, stallTimeout := d.copy.manager, minStallTimeout
	if linkRate := m.getLinkRate(); linkRate > 0 {
		stallTimeout += time.Duration(m.countLoadWorkers(1+len(d.otherSources))*blockBytes) * time.Second / time.Duration(linkRate)
	}
	reported := workqueue.NewSignal()
	watchCtx, stopWatching := context.WithCancel(d.ctx)
	defer stopWatching()
	go d.cancelIfStalled(watchCtx, sender, reported, stallTimeout)
	pages := make([]uint32, 0, blockPages)
	for sender.HasDelegatedPages() {
		installed, _, err := stream.readMessage()
		if err != nil {
			return installedCount, err
		}
		if installed.block >= d.pages.GetWordCount() {
			return installedCount, fmt.Errorf("result names block %d of %d", installed.block, d.pages.GetWordCount())
		}
		reported.Notify()
		removeSelection(unreported, selection{block: installed.block, mask: d.pages.GetWord(installed.block)})
		installedCount += installed.countPages()
		sender.ResolveDelegated(installed.appendPages(pages), true)
		if rejected := (selection{block: installed.block, mask: d.pages.GetWord(installed.block) &^ installed.mask}); rejected.mask != 0 {
			sender.ResolveDelegated(rejected.appendPages(pages), false)
			if len(d.otherSources) == 0 {
				d.replica.markUnsent(selection{block: rejected.block, mask: rejected.mask & d.current.GetWord(rejected.block)})
			}
		}
	}
	return installedCount, errLoaded
}

// cancelIfStalled ends the load if the target neither reports a block nor withholds its link for timeout.
func (d *Delegation) cancelIfStalled(ctx context.Context, sender *migration.Sender, reported workqueue.Signal, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for ; ; timer.Reset(timeout) {
		select {
		case <-ctx.Done():
			return
		case <-reported:
		case <-timer.C:
			if !sender.HasAwaitedGrantSince(time.Now().Add(-timeout)) {
				d.cancel(fmt.Errorf("the target has reported no block for %v", timeout))
				return
			}
		}
	}
}

// EstimateHashBytes returns the bytes that the source sends in order to delegate pageBytes.
func EstimateHashBytes(pageBytes int64) int64 { return pageBytes / memory.PageSize * hashBytes }
