package checker

import (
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
	for index := range c.result.FailedExpectations {
		c.result.FailedExpectations[index] += " (inconclusive: the testbed's zone delay was overloaded)"
	}
}
