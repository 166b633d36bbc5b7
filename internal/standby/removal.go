package standby

import (
	"time"

	"evac/internal/workqueue"
)

// maxRemovalDelay bounds the time for which a dropped copy's file waits for migrations to end.
const maxRemovalDelay = 30 * time.Second

// dropCopyLocked ends the copy's loads, and removes its file in the background. Close empties m.held,
// so it cannot be waiting for tasks yet.
func (m *Manager) dropCopyLocked(held *heldCopy, reason string) {
	m.config.Logger.Debug("standby copy dropped", "vm", held.Name, "reason", reason)
	delete(m.held, held.ID)
	held.file.isDropped.Store(true)
	m.removingBytes += held.getSizeBytes()
	m.tasks.Go(func() {
		m.waitUntilRemovalDue()
		m.removeFile(held)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.removingBytes -= held.getSizeBytes()
	})
}

// waitUntilRemovalDue keeps removals away from this host's migrations and from each other, unless
// the space is needed. Freeing blocks delays syncs, and every cutover waits for one.
func (m *Manager) waitUntilRemovalDue() {
	for deadline := time.Now().Add(maxRemovalDelay); time.Now().Before(deadline) && !m.claimRemoval(); {
		usage := m.config.Disks.GetUsage()
		if float64(usage.UsedBytes) > admissionDiskFraction*float64(usage.CapacityBytes) || workqueue.Sleep(m.ctx, truncationInterval) != nil {
			return
		}
	}
}

// claimRemoval succeeds at most once per truncationInterval, and only while no migration runs.
func (m *Manager) claimRemoval() bool {
	if m.isYielding() {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.isLeaving && len(m.copies) > 0 || time.Since(m.lastRemovalTime) < truncationInterval {
		return false
	}
	m.lastRemovalTime = time.Now()
	return true
}

// removeFile takes 1.6 s per GiB.
func (m *Manager) removeFile(held *heldCopy) {
	if err := held.file.removeFile(m.ctx); err != nil {
		m.config.Logger.Warn("removing a standby file failed", "vm", held.Name, "error", err)
	}
	held.releaseSpace()
}
