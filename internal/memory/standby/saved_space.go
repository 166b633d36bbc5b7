package standby

import (
	"cmp"
	"context"
	"slices"
	"time"

	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/disk/replicaserver"
)

// The disk space of a holder goes to these copies, in this order:
//
//  1. The first and second copy of a disk.
//  2. The only copy of a saved state, by the priority of its VM.
//  3. The third copy of a disk.
//  4. Another copy of a saved state. It yields through the record of its VM; see IsShortOfSpace.
//  5. Standby copies.

const (
	// saveDemandLifetime is how long the space that is freed for a saved state stays closed to other copies.
	saveDemandLifetime    = 5 * time.Second
	saveSpacePollInterval = 20 * time.Millisecond
)

// SavedCopyValue is what the record of a VM says about a sealed copy.
type SavedCopyValue struct {
	Priority int32
	// HasOtherCopy is set if a host that stays has confirmed another copy.
	HasOtherCopy bool
}

// SetSavedCopyValue orders pinned among the copies that may have to yield their space.
func (m *Manager) SetSavedCopyValue(pinned PinnedCopy, value SavedCopyValue) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held := m.held[getLocation(pinned.Copy).ID]; held != nil {
		held.value = value
	}
}

// IsShortOfSpace reports whether the copies of saved states that have another copy should leave this host.
func (m *Manager) IsShortOfSpace() bool {
	usage := m.config.Disks.GetUsage()
	m.mu.Lock()
	defer m.mu.Unlock()
	usage, _ = m.subtractCopiesLocked(usage, m.isDispensableLocked)
	return time.Since(m.shortageTime) < saveDemandLifetime || float64(usage.UsedBytes+usage.DemandedBytes) > evictionDiskFraction*float64(usage.CapacityBytes)
}

func (m *Manager) isDispensableLocked(held *heldCopy) bool {
	return !held.getPin().isSet() && !m.isCopyNeededLocked(held)
}

// subtractCopiesLocked returns usage without the dropped copies and the selected ones, and the size of the others.
func (m *Manager) subtractCopiesLocked(usage replicaserver.Usage, isSelected func(*heldCopy) bool) (_ replicaserver.Usage, heldBytes int64) {
	usage.UsedBytes -= m.removingBytes
	for _, held := range m.held {
		if isSelected(held) {
			usage.UsedBytes -= held.getSizeBytes()
		} else {
			heldBytes += held.getSizeBytes()
		}
	}
	return usage, heldBytes
}

// GetSaveRoom returns the bytes of saved states that the host would accept, if all copies of later ranks yielded.
func (m *Manager) GetSaveRoom() int64 {
	if m.isClosedToCopies() {
		return 0
	}
	usage := m.config.Disks.GetUsage()
	m.mu.Lock()
	defer m.mu.Unlock()
	return computeDiskRoom(m.subtractCopiesLocked(usage, func(held *heldCopy) bool {
		return m.isDispensableLocked(held) || held.getPin().manifest != nil && held.value.HasOtherCopy
	}))
}

// freeSaveRoom returns when sizeBytes fit, if GetSaveRoom suffices.
func (m *Manager) freeSaveRoom(ctx context.Context, sizeBytes int64) error {
	for {
		usage, byShare := m.config.Disks.GetUsage(), m.listByShare()
		if computeDiskRoom(usage, m.sumHeldBytes()) >= sizeBytes {
			return nil
		}
		m.mu.Lock()
		m.saveDemandTime = time.Now()
		lacksRoom := func() bool {
			return computeDiskRoom(m.subtractCopiesLocked(usage, func(*heldCopy) bool { return false })) < sizeBytes
		}
		for _, held := range slices.Backward(byShare) {
			if m.held[held.ID] == held && m.isDispensableLocked(held) && lacksRoom() {
				m.dropCopyLocked(held, "a saved state needs its space")
			}
		}
		if lacksRoom() && time.Since(m.shortageTime) > checkInterval {
			m.shortageTime = time.Now()
			m.pinsChanged.Notify()
		}
		m.mu.Unlock()
		if err := workqueue.Sleep(ctx, saveSpacePollInterval); err != nil {
			return err
		}
	}
}

func (m *Manager) hasSaveDemand() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.saveDemandTime) < saveDemandLifetime
}

// displaceSavedStatesLocked follows the eviction of all caches, and frees what usage.UrgentDemandedBytes still lack.
func (m *Manager) displaceSavedStatesLocked(usage replicaserver.Usage, copies []*heldCopy) {
	getLossRank := func(held *heldCopy) int {
		if held.getPin().manifest != nil && !held.value.HasOtherCopy {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(copies, func(a, b *heldCopy) int {
		return cmp.Or(cmp.Compare(getLossRank(a), getLossRank(b)), cmp.Compare(a.value.Priority, b.value.Priority), cmp.Compare(b.PageCount, a.PageCount))
	})
	for _, held := range copies {
		missingBytes := usage.UsedBytes + usage.UrgentDemandedBytes - m.removingBytes - usage.CapacityBytes
		if usage.UrgentDemandedBytes == 0 || missingBytes <= 0 {
			return
		}
		if m.held[held.ID] == held && m.authorizeRemoval(held, removal.SavedStateDisplacement{VM: held.VM, MissingBytes: missingBytes}) == nil {
			m.config.Logger.Warn("dropping a saved state for a copy of a disk; add hosts", "vm", held.Name, "missing_bytes", missingBytes)
			m.dropCopyLocked(held, "a copy of a disk needs its space")
		}
	}
}

// authorizeRemoval returns nil for a copy that is not sealed, and so is nobody's only memory.
func (m *Manager) authorizeRemoval(held *heldCopy, evidence removal.Evidence) error {
	if held.getPin().manifest == nil {
		return nil
	}
	_, err := m.config.Removals.Authorize(removal.NewSavedStateSubject(held.VM, m.config.Transport.GetHost()), evidence)
	return err
}
