package health

import (
	"fmt"
	"time"

	"evac/internal/base/units"
	"evac/internal/base/workqueue"
)

const (
	storageCheckInterval = time.Second
	// writeProbeTickCount is the period of the write probe while it succeeds.
	writeProbeTickCount  = 8
	minWriteFailureCount = 2
	stalledTickCount     = 20
	// A file system is full below its size divided by freeSpaceDivisor, within these bounds. It stays
	// full until twice as much is free.
	freeSpaceDivisor = 50
	minFreeBytes     = 4 << 20
	maxFreeBytes     = 1 << 30
)

type storageCheck struct {
	// writeProbeTick is when the latest write probe began.
	writeProbeTick    int
	isWriting         bool
	writeFailureCount int
}

// advanceStorageLocked judges a write probe that does not return.
func (m *Monitor) advanceStorageLocked() {
	if m.symptoms[KindStorageStalled] = nil; m.isWriting && m.tickCount-m.writeProbeTick >= stalledTickCount {
		m.symptoms[KindStorageStalled] = &symptom{detail: fmt.Sprintf("a sync in %s has taken more than %v", m.RaftDirectory, stalledTickCount*workqueue.TickInterval)}
	}
}

func (m *Monitor) checkStorage() {
	m.mu.Lock()
	wasFull, wereReplicasFull := m.symptoms[KindStorageFull] != nil, m.symptoms[KindReplicaStorageFull] != nil
	m.mu.Unlock()
	var replicaShortage *symptom
	missingBytes := m.Ballast.getMissingBytes()
	shortage := m.checkFreeSpace(m.RaftDirectory, missingBytes, wasFull)
	if shortage == nil {
		if missingBytes > 0 {
			m.Ballast.allocateSpace()
		}
		replicaShortage = m.checkFreeSpace(m.DiskDirectory, 0, wereReplicasFull)
	}
	m.mu.Lock()
	m.symptoms[KindStorageFull], m.symptoms[KindReplicaStorageFull] = shortage, replicaShortage
	isProbeDue := m.writeFailureCount > 0 || m.tickCount-m.writeProbeTick >= writeProbeTickCount
	if isProbeDue {
		m.isWriting, m.writeProbeTick = true, m.tickCount
	}
	m.mu.Unlock()
	if isProbeDue {
		m.recordWriteProbe(m.Ballast.probeWrite())
	}
}

// checkFreeSpace returns nil if directory has enough space beside reservedBytes, or no known size.
func (m *Monitor) checkFreeSpace(directory string, reservedBytes int64, wasFull bool) *symptom {
	usage, err := m.FS.GetDiskUsage(directory)
	requiredBytes := int64(min(max(usage.TotalBytes/freeSpaceDivisor, minFreeBytes), maxFreeBytes))
	recoveryBytes := 2*requiredBytes + reservedBytes
	if availableBytes := int64(usage.AvailBytes); err != nil || usage.TotalBytes == 0 || availableBytes >= recoveryBytes ||
		!wasFull && availableBytes >= requiredBytes+reservedBytes {
		return nil
	}
	return &symptom{detail: fmt.Sprintf("%s needs %s of free space", directory, units.FormatBytes(recoveryBytes))}
}

func (m *Monitor) recordWriteProbe(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isWriting, m.writeFailureCount = false, countStreak(m.writeFailureCount, err != nil)
	if m.symptoms[KindStorageFailed] = nil; m.writeFailureCount >= minWriteFailureCount {
		m.symptoms[KindStorageFailed] = &symptom{detail: err.Error()}
	}
}
