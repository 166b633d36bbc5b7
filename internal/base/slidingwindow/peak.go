// Package slidingwindow keeps statistics of the recent past in constant space.
package slidingwindow

import "time"

// Peak holds one value for the current period and one for the previous. The zero value is ready to use.
// It is not safe for concurrent use.
type Peak struct {
	Current   int
	previous  int
	periodEnd time.Time
}

// AdvancePeriod starts a period of the given length if the current one has ended, and reports whether it did.
func (p *Peak) AdvancePeriod(length time.Duration) bool {
	excess := time.Since(p.periodEnd)
	if excess < 0 {
		return false
	}
	if p.previous = p.Current; excess >= length {
		p.previous = 0
	}
	p.Current, p.periodEnd = 0, time.Now().Add(length)
	return true
}

// GetMax returns the higher value of the two periods, as of the last AdvancePeriod.
func (p *Peak) GetMax() int { return max(p.Current, p.previous) }
