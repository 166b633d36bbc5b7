package replicaserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/workqueue"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/repair"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

const (
	// A copy that no source can help asks again after a delay that doubles between these bounds, and after each change of the record.
	minBlockedDelay = 100 * time.Millisecond
	maxBlockedDelay = 2 * time.Second
	// maxExhaustedDelay replaces maxBlockedDelay while every replica answers.
	maxExhaustedDelay = 30 * time.Second
	// damageReportInterval is the least time between two reports for one disk, and between the scrubs that they start.
	damageReportInterval = 10 * time.Minute
)

// fillCopy runs the passes of the filler while the record lists the copy.
func (t *tracker) fillCopy(ctx context.Context) {
	defer t.filler.Close()
	var reportTime time.Time
	hasProgressed := false
	for delay, blockedDelay := time.Duration(0), minBlockedDelay; t.fillWake.Wait(ctx, delay); {
		t.config.Failpoints.Hold(ctx, failpoint.DiskFill, "", "", func(bool) {})
		local, status, isFillable := t.getFillableCopy()
		if !isFillable {
			t.filler.Close()
			delay = maxRetryInterval
			continue
		}
		t.verification.observeStatus(status)
		if len(status.Coverage.Holes) > 0 && t.checkpoints.GetConfirmationTime().IsZero() && t.checkpoints.HasObjectStore() {
			t.scheduler.RequestPoll()
		}
		if status.DamagedExtentCount > 0 && time.Since(reportTime) >= damageReportInterval {
			reportTime = time.Now()
			t.goroutines.Go(func() { t.reportDamage(ctx, status.DamagedExtentCount) })
			t.goroutines.Go(func() { t.scrubAfterDamage(ctx, local) })
		}
		outcome, err := t.filler.RunPass(ctx, local)
		isBlocked := outcome == repair.Blocked || outcome == repair.Exhausted
		if t.isFillBlocked.Store(isBlocked); isBlocked || outcome == repair.Complete {
			t.verifyWake.Notify()
		}
		switch {
		case err != nil:
			t.storageBackoff.observeError(err)
			t.config.Node.Logger.Debug("disk fill is delayed", "disk", t.disk, "error", err)
			// The delay ignores wake-ups, and is random so that the receivers of one source do not retry together.
			workqueue.SleepWhileActive(ctx, retryInterval/2+rand.N(retryInterval))
			t.fillWake.Notify()
		case outcome == repair.Blocked:
			delay, blockedDelay = min(blockedDelay, maxBlockedDelay), min(2*blockedDelay, maxBlockedDelay)
		case outcome == repair.Exhausted:
			delay, blockedDelay = blockedDelay, min(2*blockedDelay, maxExhaustedDelay)
		case outcome == repair.Progressed:
			blockedDelay, hasProgressed = minBlockedDelay, true
			t.fillWake.Notify()
		default:
			if hasProgressed {
				t.announceFillEnd()
			}
			delay, blockedDelay, hasProgressed = 0, minBlockedDelay, false
		}
	}
}

// announceFillEnd reaches the leader of the disk's group if that has a replica, as it usually does.
func (t *tracker) announceFillEnd() {
	for _, host := range t.getRecord().ListHosts() {
		if !t.config.Node.Hosts.GetState(host).IsFailed() {
			t.config.Node.Transport.Send(host, diskprotocol.FillEndMessageName, wire.Encode(t.disk))
		}
	}
}

// getFillableCopy excludes a copy whose first fill has moved to another host. On a leaving host, the rank of the fill decides.
func (t *tracker) getFillableCopy() (*replicastore.Copy, replicastore.CopyStatus, bool) {
	local, status, record, isListed := t.getListedCopy()
	isSurplus := slices.Contains(record.ListLeavingHosts(), t.host) && !t.config.Node.Hosts.GetState(t.host).IsLeaving()
	hasMoved := isSurplus && !record.Log.HasMember(t.host) && lacksEarliestWrites(status)
	return local, status, isListed && !status.IsReadOnly && !hasMoved && t.tryGrowth(local, record.SizeBytes)
}
