package liveness

import "time"

// The replicas of a host under notice are replaced between these fractions of the notice, or of
// maxSpreadNotice if that is shorter. At the notice itself, they would take the processors and the
// disks from the migrations.
const (
	minReplacementFraction = 0.06
	maxReplacementFraction = 0.15
	maxSpreadNotice        = 2 * time.Minute
)

// GetReplacementDelay returns the time until the host's replica of a resource should be replaced,
// provided that the resource has no other problem. key identifies the resource and is random.
// The result is not positive if the replacement is due, or if the host has no deadline.
func (s Status) GetReplacementDelay(key uint64) time.Duration {
	if !s.Leaving || s.Deadline.IsZero() || s.Suspect {
		return 0
	}
	const stepCount = 1000
	fraction := minReplacementFraction + (maxReplacementFraction-minReplacementFraction)*float64(key%stepCount)/stepCount
	notice := min(s.Deadline.Sub(s.noticeTime), maxSpreadNotice)
	return time.Duration(fraction*float64(notice)) - time.Since(s.noticeTime)
}

// setDeadline keeps the time of the first notice when a later one moves the deadline.
func (s *Status) setDeadline(deadline, now time.Time) {
	if deadline.IsZero() {
		s.noticeTime = time.Time{}
	} else if s.Deadline.IsZero() {
		s.noticeTime = now
	}
	s.Deadline = deadline
}
