package runtimetune

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minIdleSampleDuration is 20 of the ticks in which the kernel reports CPU time.
const minIdleSampleDuration = 200 * time.Millisecond

// IdleMeter measures the CPUs on which the process may run. Its zero value is ready for concurrent use.
type IdleMeter struct {
	mu                        sync.Mutex
	sampleTime                time.Time
	idleSeconds, totalSeconds float64
	busyFraction              float64
}

// GetIdleFraction returns the idle part of the CPU time between the last two samples, or 1 if that is unknown.
func (m *IdleMeter) GetIdleFraction() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.sampleTime) >= minIdleSampleDuration {
		idleSeconds, totalSeconds := readCPUSeconds()
		if m.busyFraction = 0; totalSeconds > m.totalSeconds {
			m.busyFraction = min(max(1-(idleSeconds-m.idleSeconds)/(totalSeconds-m.totalSeconds), 0), 1)
		}
		m.sampleTime, m.idleSeconds, m.totalSeconds = time.Now(), idleSeconds, totalSeconds
	}
	return 1 - m.busyFraction
}

// readCPUSeconds returns zeros after an error.
func readCPUSeconds() (idleSeconds, totalSeconds float64) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(unix.Getpid(), &allowed) != nil {
		return 0, 0
	}
	stat, _ := files.Stat()
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			idleSeconds += cpu.Idle + cpu.Iowait
			totalSeconds += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	return idleSeconds, totalSeconds
}
