package agent

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"evac/internal/base/workqueue"
	"evac/internal/control/supervisor"
)

const (
	guestCPUSampleInterval = 10 * time.Second
	// guestCPUTimeConstant is longer than a boot, which keeps all CPUs of a guest busy.
	guestCPUTimeConstant = 5 * time.Minute
)

// guestCPUMeter averages the CPU time that the guests of a host use together.
type guestCPUMeter struct {
	// cpuSeconds holds the latest sample of each guest by process ID.
	cpuSeconds map[int]float64
	// rate is in CPU seconds per second.
	rate float64
}

// addSample counts a guest from its second sample on, because an adopted one has run for an unknown time.
func (m *guestCPUMeter) addSample(cpuSeconds map[int]float64, elapsed time.Duration) {
	var usedSeconds float64
	for pid, seconds := range cpuSeconds {
		if previous, isKnown := m.cpuSeconds[pid]; isKnown {
			usedSeconds += max(seconds-previous, 0)
		}
	}
	m.cpuSeconds = cpuSeconds
	m.rate -= math.Expm1(-elapsed.Seconds()/guestCPUTimeConstant.Seconds()) * (usedSeconds/elapsed.Seconds() - m.rate)
}

// reportGuestCPUUse tells the ledger which part of the host's CPUs the guests use, until ctx ends.
func reportGuestCPUUse(ctx context.Context, guests *supervisor.Supervisor) {
	var meter guestCPUMeter
	for sampleTime := time.Now(); workqueue.Sleep(ctx, guestCPUSampleInterval) == nil; sampleTime = time.Now() {
		cpuSeconds := map[int]float64{}
		for _, instance := range guests.ListInstances() {
			if process, err := procfs.NewProc(instance.PID); err == nil {
				if stat, err := process.Stat(); err == nil {
					cpuSeconds[instance.PID] = stat.CPUTime()
				}
			}
		}
		meter.addSample(cpuSeconds, time.Since(sampleTime))
		guests.Ledger.SetGuestCPUFraction(meter.rate / float64(runtime.NumCPU()))
	}
}
