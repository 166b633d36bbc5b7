package memory

import (
	"context"
	"fmt"
	"os"
	"time"
)

// A background scan costs the guest one write-protection fault for each page that it writes
// again, and costs the agent a walk of the page tables. The interval bounds both.
const (
	minScanInterval = time.Second
	// scanIntervalPerRewrite keeps faults of 1.5 us below 2.5% of one guest thread.
	scanIntervalPerRewrite = 60 * time.Microsecond
	// Without a Tracker, scans serve only the profile, and the faults get untrackedScanFactor times less.
	untrackedScanFactor = 8
	// scanIntervalPerPage keeps a walk of 2 ns per page below 0.1% of one core.
	scanIntervalPerPage = 2 * time.Microsecond
	// A guest is idle if a scan finds less than one page in idlePageRatio written. A walk takes about
	// 10 ns per page with cold caches, so each idle scan doubles scanIntervalPerPage, within limits.
	idlePageRatio        = 4096
	maxIdleDoublingCount = 4
	maxIdleScanInterval  = time.Minute
)

var processID = os.Getpid()

// Tracker is one consumer of dirty bits. Trackers do not affect each other.
type Tracker struct {
	region *Region
	dirty  *Bitmap // Guarded by region.mu.
}

// NewTracker returns a Tracker for a copy that is all zeros: its first Collect reports every
// page that may be non-zero, missing pages included. In a region that receives a migration, it
// must be called after SetMissing.
func (r *Region) NewTracker() *Tracker {
	r.mu.Lock()
	defer r.mu.Unlock()
	tracker := &Tracker{region: r, dirty: r.populated.Clone()}
	if r.incoming.missing != nil {
		tracker.dirty.AddAll(r.incoming.missing)
	}
	r.trackers[tracker] = struct{}{}
	return tracker
}

// Collect adds to dirty the pages that scans have found since the previous Collect. After Scan
// and Collect, a copy of a page that is read afterwards stays current until a later Collect
// reports the page.
func (t *Tracker) Collect(dirty *Bitmap) {
	t.region.mu.Lock()
	defer t.region.mu.Unlock()
	dirty.AddAll(t.dirty)
	t.dirty.Clear()
}

// CopyWrittenPages scans the region, and copies the pages that Collect then reports to target, a region of the same size.
func (t *Tracker) CopyWrittenPages(ctx context.Context, target *Region) error {
	if err := t.region.Scan(); err != nil {
		return err
	}
	written, data := NewBitmap(t.region.GetPageCount()), make([]byte, PageSize)
	t.Collect(written)
	for page := range t.region.GetPageCount() {
		if !written.Contains(page) {
			continue
		}
		if err := t.region.ReadPages(ctx, []uint32{page}, data, 0); err != nil {
			return err
		}
		if err := target.InstallPages([]uint32{page}, data); err != nil {
			return err
		}
	}
	return nil
}

// Close stops the accumulation of dirty bits.
func (t *Tracker) Close() {
	t.region.mu.Lock()
	defer t.region.mu.Unlock()
	delete(t.region.trackers, t)
}

// Scan adds every guest write that completed before the call to the trackers and the history.
func (r *Region) Scan() error { return r.scanPages(true) }

// ScanPaused is a faster Scan for a guest that will probably not run again. It leaves the written
// pages unprotected, so the next scan reports them too.
func (r *Region) ScanPaused() error { return r.scanPages(false) }

func (r *Region) scanPages(shouldProtect bool) error {
	r.scanMu.Lock()
	defer r.scanMu.Unlock()
	if r.scanErr != nil {
		return r.scanErr
	}
	r.written.Clear()
	if err := r.backend.scanWritten(r.written, shouldProtect); err != nil {
		r.scanErr = fmt.Errorf("scan for written pages: %w", err)
		return r.scanErr
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.addContestedPagesLocked(r.written)
	r.history.recordScan(r.written, r.populated)
	if r.written.GetCount() < int(r.pageCount/idlePageRatio) {
		r.history.idleScanCount++
	} else {
		r.history.idleScanCount = 0
	}
	r.populated.AddAll(r.written)
	for tracker := range r.trackers {
		tracker.dirty.AddAll(r.written)
	}
	return nil
}

func (r *Region) scheduleScan(interval time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isClosed {
		return
	}
	if r.scanTimer == nil {
		r.scanTimer = time.AfterFunc(interval, r.runBackgroundScan)
	} else {
		r.scanTimer.Reset(interval)
	}
}

// runBackgroundScan maintains the history and the profile. It ends for good when a scan fails.
func (r *Region) runBackgroundScan() {
	r.mu.Lock()
	if r.isClosed {
		r.mu.Unlock()
		return
	}
	r.workers.Add(1)
	defer r.workers.Done()
	// A migration that scans by itself must not find this scan in progress during its pause.
	isScanDue := time.Since(r.history.lastScanTime) >= minScanInterval/2
	r.mu.Unlock()
	if isScanDue && r.Scan() != nil {
		return
	}
	r.updateProfile()
	r.mu.Lock()
	interval := max(computeScanInterval(r.pageCount, r.history.lastRewriteCount), computeIdleScanInterval(r.pageCount, r.history.idleScanCount))
	if len(r.trackers) == 0 {
		interval = max(interval, computeUntrackedScanInterval(r.history.lastRewriteCount))
	}
	r.mu.Unlock()
	r.scheduleScan(alignScanInterval(interval))
}

// alignScanInterval changes interval by at most half of minScanInterval, so that the scans of all
// regions of this process share one wake-up. The phase differs between processes.
func alignScanInterval(interval time.Duration) time.Duration {
	const phaseStep = 618 * time.Millisecond
	dueTime := time.Now().Add(interval + time.Duration(processID)*phaseStep%minScanInterval)
	return interval + dueTime.Round(minScanInterval).Sub(dueTime)
}

func computeIdleScanInterval(pageCount uint32, idleScanCount int) time.Duration {
	return min(time.Duration(pageCount)*scanIntervalPerPage<<min(idleScanCount, maxIdleDoublingCount), maxIdleScanInterval)
}

func computeScanInterval(pageCount uint32, rewriteCount int) time.Duration {
	return max(minScanInterval, time.Duration(pageCount)*scanIntervalPerPage, time.Duration(rewriteCount)*scanIntervalPerRewrite)
}

func computeUntrackedScanInterval(rewriteCount int) time.Duration {
	return min(time.Duration(rewriteCount)*scanIntervalPerRewrite*untrackedScanFactor, dirtyRateTimeConstant)
}
