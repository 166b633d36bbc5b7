package checker

import (
	"maps"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

func (c *checker) measureStandbyRates(firstNotice history.Time) {
	var linkFraction, crossZoneRate, hostCount float64
	// The order of the terms changes the last digit of a sum, and an offline check must repeat the report exactly.
	for _, name := range slices.Sorted(maps.Keys(c.hosts)) {
		host := c.hosts[name]
		_, first := host.findStatusesAround(firstNotice - history.Time(time.Minute))
		last, _ := host.findStatusesAround(firstNotice)
		if host.Gateway || host.LinkBytesPerSecond == 0 || first == nil || last == nil || last.Time <= first.Time {
			continue
		}
		seconds := time.Duration(last.Time - first.Time).Seconds()
		linkFraction += float64(last.Counters.StandbyBytes-first.Counters.StandbyBytes) / seconds / float64(host.LinkBytesPerSecond)
		crossZoneRate += float64(last.Counters.StandbyCrossZoneBytes-first.Counters.StandbyCrossZoneBytes) / seconds
		hostCount++
	}
	c.result.Bytes.StandbyLinkFraction = linkFraction / max(hostCount, 1)
	c.result.Bytes.StandbyCrossZonePerHostDay = int64(crossZoneRate / max(hostCount, 1) * float64(c.result.Scale) * (24 * time.Hour).Seconds())
}
