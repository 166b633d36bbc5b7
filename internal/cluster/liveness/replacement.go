package liveness

import "time"

// The replicas of a host under notice are replaced between these delays, or between these fractions
// of the notice if that is earlier. At the notice itself, they would take the processors and the
// disks from the migrations, which take no less time under a short notice.
const (
	minReplacementDelay    = 7200 * time.Millisecond
	maxReplacementDelay    = 18 * time.Second
	minReplacementFraction = 0.25
	maxReplacementFraction = 0.4
)

// GetReplacementDelay returns the time until the host's replica of a resource should be replaced,
// provided that the resource has no other problem. key identifies the resource and is random.
// The result is not positive if the replacement is due, or if the host has no deadline.
func (s Status) GetReplacementDelay(key uint64) time.Duration {
	if !s.Leaving || s.Deadline.IsZero() || s.Suspect {
		return 0
	}
	const stepCount = 1000
	position := float64(key%stepCount) / stepCount
	delay := float64(minReplacementDelay) + position*float64(maxReplacementDelay-minReplacementDelay)
	fraction := minReplacementFraction + position*(maxReplacementFraction-minReplacementFraction)
	return time.Duration(min(delay, fraction*float64(s.Deadline.Sub(s.noticeTime)))) - time.Since(s.noticeTime)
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
