package hostcontrol

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Boot describes the last start of the machine. The zero value is unknown.
type Boot struct {
	ID string `json:"id"`
	// Time is the wall clock minus the uptime, so only a step of the wall clock changes it.
	Time time.Time `json:"time"`
}

// ReadBoot returns the Boot of the local machine.
func ReadBoot() Boot {
	var uptime unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return Boot{}
	}
	return Boot{ID: strings.TrimSpace(string(id)), Time: time.Now().Round(0).Add(-time.Duration(uptime.Nano()))}
}

// measureClockStep returns how far the wall clock was set forward since earlier, or zero if that is unknown.
func (b Boot) measureClockStep(earlier Boot) time.Duration {
	if b.ID != earlier.ID {
		return 0
	}
	return b.Time.Sub(earlier.Time)
}

// rebaseTimes adds step to the stored times, and expresses them by the wall and monotonic readings of now.
func (s stateInputs) rebaseTimes(now time.Time, step time.Duration) stateInputs {
	for _, stored := range []*time.Time{&s.InjectedDeadline, &s.CloudDeadline, &s.Reported.Deadline, &s.Reported.LeavingSince} {
		if !stored.IsZero() {
			*stored = now.Add(stored.Sub(now) + step)
		}
	}
	return s
}
