package diskpeers

import "time"

// MaxBackoff bounds Backoff.Delay.
const MaxBackoff = time.Minute

// Backoff delays the next use of a host after each failure. The zero value has no delay.
type Backoff struct {
	Delay   time.Duration
	EndTime time.Time
}

// Extend returns the backoff after a failure at now. The delay doubles, or starts at minDelay again if the previous
// one ended over MaxBackoff ago.
func (b Backoff) Extend(minDelay time.Duration, now time.Time) Backoff {
	delay := min(max(2*b.Delay, minDelay), MaxBackoff)
	if now.Sub(b.EndTime) > MaxBackoff {
		delay = minDelay
	}
	return Backoff{Delay: delay, EndTime: now.Add(delay)}
}

// IsActive reports whether the delay has not ended at now.
func (b Backoff) IsActive(now time.Time) bool { return now.Before(b.EndTime) }
