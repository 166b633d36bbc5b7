package testbed

import (
	"sync"

	"github.com/prometheus/procfs"

	"evac/internal/testing/drill/history"
)

const (
	minIdleFraction   = 0.05
	maxStolenFraction = 0.2
)

// machineMonitor compares successive readings of the machine's counters. Its methods are safe for concurrent use.
type machineMonitor struct {
	mu                sync.Mutex
	previous          procfs.CPUStat
	previousTime      history.Time
	previousDropCount uint64
}

func (m *machineMonitor) recordReading(current procfs.CPUStat, dropCount uint64, now history.Time) []history.Saturation {
	m.mu.Lock()
	defer m.mu.Unlock()
	sumTimes := func(s procfs.CPUStat) float64 {
		return s.User + s.Nice + s.System + s.Idle + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal
	}
	previous, saturation := m.previous, history.Saturation{Start: m.previousTime, End: now, Component: "the machine"}
	hasDrops := dropCount > m.previousDropCount
	m.previous, m.previousDropCount, m.previousTime = current, dropCount, now
	switch total := sumTimes(current) - sumTimes(previous); {
	case saturation.Start == 0:
		return nil
	case hasDrops:
		saturation.Symptom = history.SymptomDroppedPackets
	case current.Steal-previous.Steal > maxStolenFraction*total:
		saturation.Symptom = history.SymptomStolenTime
	case current.Idle+current.Iowait-previous.Idle-previous.Iowait < minIdleFraction*total:
		saturation.Symptom = history.SymptomNoIdleTime
	default:
		return nil
	}
	return []history.Saturation{saturation}
}

// FindSaturations implements Controller.
func (l *Local) FindSaturations() ([]history.Saturation, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	statistics, err := filesystem.Stat()
	var network history.InterfaceCounters
	if err == nil && l.tunnels != nil {
		network, err = l.tunnels.readMachineCounters()
	}
	if err != nil {
		return nil, err
	}
	return l.monitor.recordReading(statistics.CPUTotal, uint64(network.DroppedCount), history.Now()), nil
}
