package checker

import (
	"cmp"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// checkZoneDelay warns if, for a second after time 0, the testbed has more than doubled the delay between
// zones and added over 1 ms to it. It must follow checkExpectations.
func (c *checker) checkZoneDelay() {
	var start, worst history.HostUsage
	var worstLateness time.Duration
	for _, usage := range sortByTime(c.history.HostUsages, func(usage history.HostUsage) history.Time { return usage.Time }) {
		if usage.Time <= c.origin {
			start = usage
		} else if packetCount := usage.DelayedPacketCount - start.DelayedPacketCount; packetCount > 0 && usage.Time.Sub(start.Time) >= time.Second {
			if lateness := (usage.DelayLateness - start.DelayLateness) / time.Duration(packetCount); lateness > worstLateness {
				worst, worstLateness = start, lateness
			}
			start = usage
		}
	}
	addedMS := 2 * convertToMilliseconds(worstLateness)
	if addedMS <= max(c.result.ZoneRTTMS, 1) {
		return
	}
	c.addWarning("the testbed's zone delay was overloaded: at %s it added %.1f ms to zone_rtt, which lengthens pauses, requests and "+
		"disk writes; use a higher scale, more cores or several machines", c.formatTime(worst.Time), addedMS)
	c.markInconclusive("the testbed's zone delay was overloaded")
}

// SaturationResult sums the times, between time 0 and the end of the scenario, in which a part of the
// testbed showed a symptom.
type SaturationResult struct {
	Component      string  `json:"component"`
	Symptom        string  `json:"symptom"`
	FirstAtSeconds float64 `json:"first_at_seconds"`
	Seconds        float64 `json:"seconds"`
}

// checkSaturations names the machines and clients that were saturated. A failed expectation stays failed.
// It must follow checkExpectations.
func (c *checker) checkSaturations() {
	window := interval{c.origin, endOfTime}
	if end, isReached := c.findPhaseStart(history.PhaseEnd); isReached {
		window.end = end
	}
	r, lastEnds := c.result, []history.Time{}
	for _, saturation := range sortByTime(c.history.Saturations, func(saturation history.Saturation) history.Time { return saturation.Start }) {
		if !window.overlaps(interval{saturation.Start, saturation.End}) {
			continue
		}
		index := slices.IndexFunc(r.Saturations, func(s SaturationResult) bool {
			return s.Component == saturation.Component && s.Symptom == saturation.Symptom
		})
		if index < 0 {
			index, lastEnds = len(lastEnds), append(lastEnds, c.origin)
			r.Saturations = append(r.Saturations, SaturationResult{saturation.Component, saturation.Symptom, max(saturation.Start.Sub(c.origin), 0).Seconds(), 0})
		}
		// The client processes of one machine report overlapping times.
		r.Saturations[index].Seconds += max(saturation.End.Sub(max(saturation.Start, lastEnds[index])), 0).Seconds()
		lastEnds[index] = max(lastEnds[index], saturation.End)
	}
	slices.SortStableFunc(r.Saturations, func(a, b SaturationResult) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for _, s := range r.Saturations {
		c.addWarning("the testbed was saturated: %s %s, for %.2f s in total, first at %.1f s", s.Component, s.Symptom, s.Seconds, s.FirstAtSeconds)
	}
	if len(r.Saturations) > 0 {
		c.markInconclusive("a machine or a client was saturated")
	}
}

func (c *checker) markInconclusive(reason string) {
	for index := range c.result.FailedExpectations {
		c.result.FailedExpectations[index] += " (inconclusive: " + reason + ")"
	}
}
