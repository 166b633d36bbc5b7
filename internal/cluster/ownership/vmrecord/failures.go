package vmrecord

import (
	"slices"
	"time"
)

const (
	// stableRunTime is how long a guest must work for its failure not to count toward FailureCount.
	stableRunTime = time.Minute
	// crashLoopFailureCount is the FailureCount from which a VM is in a crash loop.
	crashLoopFailureCount = 3
)

// IsGuestFailure reports whether the cause lies in a guest that had booted.
func (c Cause) IsGuestFailure() bool {
	return slices.Contains([]Cause{CauseGuestExit, CauseGuestPanic, CauseGuestWatchdog, CauseGuestUnresponsive, CauseProbeFailure}, c)
}

// hasRunStably allows for the time that a probe takes to find a guest that has never worked.
func (r *Record) hasRunStably(now time.Time) bool {
	return now.Sub(r.BootTime) >= stableRunTime+max(r.Spec.Probe.StartTimeout, r.Spec.Probe.FailureTimeout)
}

// IsCrashLooping reports whether several guests in a row have failed, and no later one has run stably yet.
func (r *Record) IsCrashLooping(now time.Time) bool {
	return r.Intent == IntentRunning && r.FailureCount >= crashLoopFailureCount && (!r.Booted || !r.hasRunStably(now))
}
