package linksched

import "time"

const (
	// Below minIdleCPUFraction, threads wait for each other at most wake-ups, and background work yields.
	minIdleCPUFraction = 0.25
	// maxCPUSlowdown is by how much a host without idle CPU time slows that work.
	maxCPUSlowdown = 8
)

// SetIdleMeter provides the idle fraction of the host's CPU time, which is otherwise 1. It must precede any other call.
func (s *Scheduler) SetIdleMeter(getIdleFraction func() float64) { s.getIdleFraction = getIdleFraction }

// IsShortOfCPU reports whether work that can wait should do so.
func (s *Scheduler) IsShortOfCPU() bool { return s.getIdleFraction() < minIdleCPUFraction }

// GetYieldInterval returns how often background work may send byteCount, so that it uses idle CPU time as its
// class uses idle link time. The interval grows from zero to maxCPUSlowdown times their link time.
func (s *Scheduler) GetYieldInterval(byteCount int) time.Duration {
	linkRate := float64(s.GetRate())
	if linkRate == 0 {
		return 0
	}
	return convertToDuration(float64(byteCount)*maxCPUSlowdown*max(1-s.getIdleFraction()/minIdleCPUFraction, 0), linkRate)
}
