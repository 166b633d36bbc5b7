package standby

import (
	"errors"
	"time"

	"evac/internal/base/workqueue"
)

// maxRemovalDelay bounds the time for which a dropped copy's file waits for migrations to end.
const maxRemovalDelay = 30 * time.Second

type pendingRemoval struct {
	held     *heldCopy
	deadline time.Time
}

// dropCopyLocked ends the copy's loads, and queues its file for removal. Close empties m.held, so it
// cannot be waiting for tasks yet.
func (m *Manager) dropCopyLocked(held *heldCopy, reason string) {
	m.config.Logger.Debug("standby copy dropped", "vm", held.Name, "reason", reason)
	delete(m.held, held.ID)
	held.discardPages()
	m.removingBytes += held.getSizeBytes()
	m.removals = append(m.removals, pendingRemoval{held: held, deadline: time.Now().Add(maxRemovalDelay)})
	if !m.isRemoverRunning {
		m.isRemoverRunning = true
		m.tasks.Go(m.runRemovals)
	}
}

// runRemovals keeps removals away from this host's migrations and from each other, unless the space
// is needed. Freeing blocks delays syncs, and every cutover waits for one.
func (m *Manager) runRemovals() {
	for {
		usage := m.config.Disks.GetUsage()
		isUrgent := m.ctx.Err() != nil || m.hasSaveDemand() || float64(usage.UsedBytes+usage.DemandedBytes) > admissionDiskFraction*float64(usage.CapacityBytes)
		if !m.startDueRemoval(isUrgent, m.isYielding()) {
			return
		}
		if !isUrgent {
			_ = workqueue.Sleep(m.ctx, truncationInterval) // After Close, the next pass is urgent.
		}
	}
}

// startDueRemoval starts the oldest removal if it is due. It returns false, and runRemovals must
// end, if the queue is empty.
func (m *Manager) startDueRemoval(isUrgent, isYielding bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.removals) == 0 {
		m.removals, m.isRemoverRunning = nil, false
		return false
	}
	oldest, isMigrating := m.removals[0], isYielding || m.isLeaving && len(m.copies) > 0
	if isUrgent || !isMigrating || !time.Now().Before(oldest.deadline) {
		m.removals = m.removals[1:]
		m.tasks.Go(func() {
			m.removeFile(oldest.held)
			m.mu.Lock()
			defer m.mu.Unlock()
			m.removingBytes -= oldest.held.getSizeBytes()
		})
	}
	return true
}

// removeFile takes 1.6 s per GiB.
func (m *Manager) removeFile(held *heldCopy) {
	if err := errors.Join(held.replacePin(func(pin) (pin, error) { return pin{}, nil }), held.file.removeFile(m.ctx)); err != nil {
		m.config.Logger.Warn("removing a standby file failed", "vm", held.Name, "error", err)
	}
	held.releaseSpace()
}
