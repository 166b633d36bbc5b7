package child

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime implements driver.CPUClock.
func (p *Process) ReadCPUTime() time.Duration {
	// This is the ID that clock_getcpuclockid(3) returns, which package unix lacks.
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(int32(^p.PID<<3|schedulerClock), &value)
	select {
	case <-p.Exited: // Another process may have the PID.
		return 0
	default:
	}
	if err != nil {
		return 0
	}
	return time.Duration(value.Nano())
}
