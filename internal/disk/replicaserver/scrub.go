package replicaserver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/replicastore"
)

const (
	// firstComparisonDelay lets the peers of the copies that the host had at its start come up.
	firstComparisonDelay = 15 * time.Second
	// firstScrubDelay keeps the scrub away from the fills that follow a start.
	firstScrubDelay      = 10 * time.Minute
	defaultScrubInterval = 6 * time.Hour
	// A pass spreads its reads over scrubDuration, so that it ends within the life of a spot host.
	scrubDuration = 3 * time.Hour
	// minScrubBytesPerSecond ends the pass sooner on a host with little data.
	minScrubBytesPerSecond = 4 << 20
	// damageScrubBytesPerSecond applies to the scrub that damage starts, of which a host runs one at a time.
	damageScrubBytesPerSecond = 256 << 20
)

// runScrub finds the damage that no guest reads while an intact copy still exists. It compares the digests of each
// copy with those of the other replicas, and then its blocks with its digests.
func (r *replicaSet) runScrub() {
	interval, loaded := cmp.Or(r.config.ScrubInterval, defaultScrubInterval), r.listTrackers()
	startTime := time.Now().Add(min(firstScrubDelay, interval))
	if workqueue.SleepWhileActive(r.ctx, min(firstComparisonDelay, interval)) {
		r.compareWithPeers(loaded)
	}
	for workqueue.SleepWhileActive(r.ctx, time.Until(startTime)) {
		startTime = time.Now().Add(interval)
		copies, storedBytes := r.engine.ListCopies(), int64(0)
		for _, local := range copies {
			status, _ := local.GetStatus() // A failed copy is not read.
			storedBytes += status.StoredBytes
		}
		if len(copies) > 0 {
			r.engine.RequestTableCommit()
		}
		r.compareWithPeers(r.listTrackers())
		limit := rate.Limit(max(float64(storedBytes)/scrubDuration.Seconds(), minScrubBytesPerSecond))
		// The position is not stored, so a fixed order could keep the last disks from being reached.
		for _, index := range rand.Perm(len(copies)) {
			_ = scrubCopy(r.ctx, copies[index], limit) // The copy has been deleted, or a replay will replace it.
		}
	}
}

func (r *replicaSet) compareWithPeers(trackers []*tracker) {
	for _, t := range trackers {
		local, _, record, isListed := t.getListedCopy()
		for _, host := range record.ListCompleteHosts() {
			if !isListed || host == r.host {
				continue
			}
			repairedCount, err := t.filler.CompareWithPeer(r.ctx, local, host)
			if err != nil {
				r.config.Node.Logger.Debug("the comparison of two disk replicas has ended early", "disk", t.disk, "peer", host, "error", err)
			}
			if r.outdatedExtentCount.Add(repairedCount); repairedCount > 0 {
				t.reportDamage(r.ctx, repairedCount)
			}
		}
	}
}

func (t *tracker) reportDamage(ctx context.Context, extentCount int64) {
	if t.config.ReportDamage != nil {
		t.config.ReportDamage(ctx, t.disk, extentCount)
	}
}

// scrubAfterDamage reads the whole copy at once, because damage seldom comes alone.
func (t *tracker) scrubAfterDamage(ctx context.Context, local *replicastore.Copy) {
	if t.damageScrubs.Acquire(ctx, 1) == nil {
		defer t.damageScrubs.Release(1)
		_ = scrubCopy(ctx, local, damageScrubBytesPerSecond) // The copy has been deleted, or a replay will replace it.
	}
}

// scrubCopy reads every block of local. The engine reports the damage that it finds.
func scrubCopy(ctx context.Context, local *replicastore.Copy, bytesPerSecond rate.Limit) error {
	limiter := rate.NewLimiter(bytesPerSecond, replicastore.ExtentBytes+replicastore.BlockSize)
	for next := int64(0); ; {
		extent, dataBytes, isFound := local.FindStoredExtent(next)
		if !isFound {
			return local.VerifyIndex()
		}
		if err := limiter.WaitN(ctx, int(dataBytes)+replicastore.BlockSize); err != nil {
			return err
		}
		if _, err := local.VerifyExtent(extent); err != nil {
			return err
		}
		next = extent + 1
	}
}

// verification tracks whether a copy may justify the deletion of another. It is safe for concurrent use.
type verification struct {
	mu sync.Mutex
	// verified is an incarnation that has written or read all its blocks. behind is one that has had a hole.
	verified, behind ids.Incarnation
}

func (v *verification) markVerified(incarnation ids.Incarnation) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.verified = incarnation
}

// observeStatus must see a hole before it is filled.
func (v *verification) observeStatus(status replicastore.CopyStatus) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(status.Coverage.Holes) > 0 {
		v.behind = status.Incarnation
	}
}

func (v *verification) isVerified(status replicastore.CopyStatus) bool {
	v.observeStatus(status)
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.verified == status.Incarnation || v.behind != status.Incarnation
}

// verifyCopy reads all blocks of the copy whenever verifyWake finds it unverified. It runs beside the fills,
// which must not wait for it.
func (t *tracker) verifyCopy(ctx context.Context) {
	for t.verifyWake.Wait(ctx, 0) {
		if local, status, isFillable := t.getFillableCopy(); isFillable && !t.verification.isVerified(status) && scrubCopy(ctx, local, rate.Inf) == nil {
			t.verification.markVerified(status.Incarnation)
			t.announceFillEnd()
		}
	}
}
