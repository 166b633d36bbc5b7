package workqueue

import "time"

// alignmentPeriod is the period of heartbeats, which fall on its multiples in wall-clock time.
const alignmentPeriod = 500 * time.Millisecond

// AlignDelay changes delay by at most 250 ms, so that it ends when heartbeats wake the process
// anyway. A wake-up costs an idle agent more than most periodic work does.
func AlignDelay(delay time.Duration) time.Duration {
	now := time.Now()
	return now.Add(delay).Round(alignmentPeriod).Sub(now)
}
