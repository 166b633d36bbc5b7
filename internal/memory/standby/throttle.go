package standby

import (
	"context"
	"time"

	"evac/internal/base/workqueue"
)

// Uploads use idle processor and disk time, as they use idle link time. Each block waits in
// proportion to the delay that other work sees, so an overloaded host still fills slowly.
const (
	// toleratedSchedulingDelay is above the timer lateness of an idle host.
	toleratedSchedulingDelay = 2 * time.Millisecond
	schedulingDelayWeight    = 4
	// toleratedSyncLatency is above the sync latency of an idle network disk.
	toleratedSyncLatency = 20 * time.Millisecond
	maxBlockDelay        = time.Second
)

// A load yields only to syncs that approach the stall which a revocation may cause. The source sends
// the pages that a slowed load does not reach.
const (
	loadSyncLatency = 100 * time.Millisecond
	maxReadDelay    = 100 * time.Millisecond
)

// throttle delays one block at a time, so its delay bounds the block rate of the whole host.
type throttle chan struct{}

func newThrottle() throttle { return make(throttle, 1) }

// delayBlock waits for the earlier blocks, and then for the result of computeDelay.
func (t throttle) delayBlock(ctx context.Context, computeDelay func() time.Duration) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if delay := computeDelay(); delay > 0 {
		return workqueue.Sleep(ctx, min(delay, maxBlockDelay))
	}
	return nil
}

func (m *Manager) computeSendDelay() time.Duration {
	return schedulingDelayWeight * (m.config.Transport.GetScheduler().GetSchedulingDelay() - toleratedSchedulingDelay)
}

// computeStoreDelay uses the syncs of the disk replicas. The copies' own writes are no measure,
// because a write cache absorbs them at the expense of the next sync.
func (m *Manager) computeStoreDelay() time.Duration {
	return max(m.computeSendDelay(), m.config.Disks.GetSyncLatency()-toleratedSyncLatency)
}

// loadPages is pageFile.readPages for a load, whose deep queue of reads can starve the syncs of the
// disk replicas.
func (m *Manager) loadPages(ctx context.Context, held *heldCopy, pages selection, buffer []byte) ([]byte, error) {
	if delay := m.config.Disks.GetSyncLatency() - loadSyncLatency; delay > 0 {
		if err := workqueue.Sleep(ctx, min(delay, maxReadDelay)); err != nil {
			return nil, err
		}
	}
	return held.file.readPages(pages, buffer)
}
