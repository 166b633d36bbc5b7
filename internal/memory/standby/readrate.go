package standby

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A probe reads at most 256 MiB, and is not representative below 4 MiB.
	maxProbeBlocks = 1024
	minProbeBlocks = 16
	probeInterval  = time.Hour
	// maxQuietLinkFraction is the rate of uploads up to which the disk counts as idle.
	maxQuietLinkFraction = 0.05
	// maxProbeDeferral outlasts a fill. The refresh of busy guests never leaves the disk idle.
	maxProbeDeferral = 5 * time.Minute
)

// readProbe measures how fast this host can load a copy, for the owners' projections.
type readProbe struct {
	// bytesPerSecond is zero until the first measurement.
	bytesPerSecond atomic.Int64
	// uploadedBytes counts the pages written to files since the last maintenance.
	uploadedBytes atomic.Int64
	nextTime      time.Time
	// deferral is how long uploads have delayed the measurement that is due.
	deferral time.Duration
}

// updateReadRate measures the rate if that is due and no first fill would disturb it.
func (m *Manager) updateReadRate() {
	uploadRate := float64(m.probe.uploadedBytes.Swap(0)) / maintenanceInterval.Seconds()
	if time.Now().Before(m.probe.nextTime) || m.isYielding() {
		return
	}
	if uploadRate > maxQuietLinkFraction*float64(m.getLinkRate()) && m.probe.deferral < maxProbeDeferral {
		m.probe.deferral += maintenanceInterval
		return
	}
	var file *pageFile
	var blocks []selection
	m.mu.Lock()
	for _, held := range m.held {
		if len(held.sampleBlocks) > len(blocks) {
			file, blocks = held.file, held.sampleBlocks
		}
	}
	m.mu.Unlock()
	if len(blocks) < minProbeBlocks {
		return
	}
	var nextIndex, readBytes atomic.Int64
	var readers sync.WaitGroup
	start := time.Now()
	for range m.getWorkerCount() {
		readers.Go(func() {
			buffer := newBlockBuffer()
			for index := nextIndex.Add(1) - 1; index < int64(len(blocks)); index = nextIndex.Add(1) - 1 {
				if contents, err := file.readPages(blocks[index], buffer); err == nil {
					readBytes.Add(int64(len(contents)))
				}
			}
		})
	}
	readers.Wait()
	if elapsed := time.Since(start); elapsed > 0 {
		m.probe.bytesPerSecond.Store(int64(float64(readBytes.Load()) / elapsed.Seconds()))
	}
	m.probe.nextTime, m.probe.deferral = time.Now().Add(probeInterval), 0
}

// recordFileWrite remembers the first dense blocks of held for a probe.
func (m *Manager) recordFileWrite(held *heldCopy, pages selection) {
	m.probe.uploadedBytes.Add(int64(pages.getSizeBytes()))
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(held.sampleBlocks) < maxProbeBlocks && pages.countPages() > blockPages/2 {
		held.sampleBlocks = append(held.sampleBlocks, pages)
	}
}
