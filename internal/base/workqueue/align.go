package workqueue

import "time"

// TickInterval is the period of heartbeats, which fall on its multiples in wall-clock time.
const TickInterval = 500 * time.Millisecond

// GetNextTick returns the next wall-clock multiple of TickInterval, with the monotonic reading of now.
func GetNextTick(now time.Time) time.Time {
	return now.Add(TickInterval - now.Sub(now.Truncate(TickInterval)))
}

// AlignDelay changes delay by at most 250 ms, so that it ends when heartbeats wake the process
// anyway. A wake-up costs an idle agent more than most periodic work does.
func AlignDelay(delay time.Duration) time.Duration {
	now := time.Now()
	return now.Add(delay).Round(TickInterval).Sub(now)
}
