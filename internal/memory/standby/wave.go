package standby

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

// A wave warns the hosts of its zone that have no notice yet. They use that time and their idle links for a catch-up: they
// bring their replicas in other zones up to date, at the expense of the allowance for fills.
// See journal/migration/waves-in-a-full-fleet.md.
const (
	// catchUpInterval is the shortest interval of the scans that find stale pages.
	catchUpInterval = time.Second
	// maxCatchUpScore is the write score of a page with two recent writes.
	maxCatchUpScore = 144
	// loadPollInterval is how often an upload checks whether loads still read the disk.
	loadPollInterval = 5 * time.Millisecond
)

func (m *Manager) isCatchingUp() bool {
	return m.dependsOnCopies.Load() && m.config.Waves.IsEndangered(m.config.Transport.GetHost())
}

func (r *replica) isCatchingUp() bool {
	return !r.isInZone && r.manager.isCatchingUp() && !r.manager.config.Waves.IsEndangered(r.location.Holder)
}

// runCatchUps wakes the uploaders more often than the grants do.
func (m *Manager) runCatchUps() {
	for m.config.Waves.Detected.Wait(m.ctx, 0) {
		for ; m.isCatchingUp() && m.ctx.Err() == nil; _ = workqueue.Sleep(m.ctx, catchUpInterval) {
			for _, c := range m.listCopies() {
				for _, r := range c.listReplicas() {
					if r.isCatchingUp() {
						workqueue.Notify(r.granted)
					}
				}
			}
		}
	}
}

// getMaxUploadScore returns the highest write score of a page that is worth an upload.
func (r *replica) getMaxUploadScore() uint8 {
	maxScore := r.getPatchEstimate().getMaxScore()
	if r.isCatchingUp() {
		return max(maxScore, maxCatchUpScore)
	}
	return maxScore
}

// waitForUploadTurn delays an upload to held during migrations. A catch-up waits only while loads read the disk.
func (m *Manager) waitForUploadTurn(held *heldCopy) error {
	for m.isYielding() && (!m.config.Waves.IsEndangered(m.getOwner(held)) || m.isHostLeaving() || m.fileReadCount.Load() > 0 && !held.isResident()) {
		delay := quietDelay / 4
		if m.fileReadCount.Load() > 0 {
			delay = loadPollInterval
		}
		if err := workqueue.Sleep(m.ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) getOwner(held *heldCopy) ids.HostID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return held.owner
}
