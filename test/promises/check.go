package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	promiseDurability   = "durability"    // A read returns the last acknowledged write.
	promiseFencing      = "fencing"       // No instance answers after its successor has.
	promiseStream       = "stream"        // Bytes arrive in order, once and unchanged.
	promiseConnections  = "connections"   // A connection breaks only if its VM restarts.
	promiseMemory       = "memory"        // Memory is intact within one boot.
	promisePause        = "pause"         // The cutover pause is under maxPause at p99.
	promiseNoRestart    = "no_restart"    // Only the VMs of a failed host restart.
	promiseRestartEvent = "restart_event" // Each restart has an event with a cause.
	promiseAvailability = "availability"  // Each VM serves at its address by the end of a window.
	promiseCapacity     = "capacity"      // No overcommitment; a refusal names the resource.
	promiseSnapshot     = "snapshot"      // A snapshot is the disk at one instant of its request.
	promiseContract     = "contract"      // API and CLI results are as documented.
)

var promiseNames = []string{
	promiseDurability, promiseFencing, promiseStream, promiseConnections, promiseMemory, promisePause,
	promiseNoRestart, promiseRestartEvent, promiseAvailability, promiseCapacity, promiseSnapshot, promiseContract,
}

// faultKind says what the guarantees permit during a window.
type faultKind struct {
	// permitsRestart applies to the VMs of the marked hosts, or to all VMs if no host is marked.
	permitsRestart bool
	// stallsTraffic excludes the window's migrations from the pause measurement.
	stallsTraffic bool
	// permitsOutage allows VMs to be down at the end of the window.
	permitsOutage bool
}

var faultKinds = map[string]faultKind{
	"none":            {},
	"revoke":          {},
	"cloud_notice":    {},
	"restart_agents":  {},
	"clock_skew":      {},
	"return":          {},
	"fill":            {},
	"store_outage":    {},
	"agent_kill":      {stallsTraffic: true},
	"short_partition": {stallsTraffic: true},                      // It ends before the failover timeout of the hosts' VMs.
	"backed_outage":   {stallsTraffic: true, permitsOutage: true}, // The store is down while a disk has no full replica.
	"restart_gateway": {stallsTraffic: true},
	"short_freeze":    {stallsTraffic: true},
	"degraded":        {stallsTraffic: true},
	"long_freeze":     {permitsRestart: true, stallsTraffic: true},
	"missed_deadline": {permitsRestart: true, stallsTraffic: true},
	"crash":           {permitsRestart: true, stallsTraffic: true},
	"power_loss":      {permitsRestart: true, stallsTraffic: true},
	"partition":       {permitsRestart: true, stallsTraffic: true},
	"one_way":         {permitsRestart: true, stallsTraffic: true},
	"outage":          {permitsRestart: true, stallsTraffic: true, permitsOutage: true},
}

// window lasts from one mark to the next.
type window struct {
	faultKind
	name         string
	hosts        []string
	start, end   int64
	pauses       []time.Duration
	restartTimes []time.Duration
}

type checkResult struct {
	// clockTolerance is in microseconds.
	clockTolerance int64
	windows        []*window
	checkCounts    map[string]int
	recordCounts   map[string]int
	violations     map[string][]string
	pauses         []time.Duration
}

// judge counts one check of promise, and keeps the evidence unless it holds.
func (r *checkResult) judge(promise string, holds bool, entry *record, format string, arguments ...any) {
	r.checkCounts[promise]++
	if !holds {
		prefix := fmt.Sprintf("%s [%s] client %d %s: ", formatTime(entry.End), r.findWindow(entry.End).name, entry.Client, entry.VM)
		r.violations[promise] = append(r.violations[promise], prefix+fmt.Sprintf(format, arguments...))
	}
}

// isSentAfter reports whether entry started after other had ended, whatever the clocks' offset.
func (r *checkResult) isSentAfter(entry, other *record) bool {
	if entry.Client == other.Client {
		return entry.Start > other.End
	}
	return entry.Start > other.End+r.clockTolerance
}

func (r *checkResult) findWindow(microseconds int64) *window {
	return r.windows[slices.IndexFunc(r.windows, func(w *window) bool { return microseconds <= w.end })]
}

// checkHistory judges records, which must be sorted by End.
func checkHistory(records []record, clockTolerance time.Duration) *checkResult {
	result := &checkResult{
		clockTolerance: clockTolerance.Microseconds(), windows: []*window{{name: "none", end: math.MaxInt64}},
		checkCounts: map[string]int{}, recordCounts: map[string]int{}, violations: map[string][]string{},
	}
	recordsByVM := map[string][]*record{}
	loadedVMs := map[string]bool{}
	for index := range records {
		entry := &records[index]
		if entry.Error == "" {
			result.recordCounts[entry.Kind]++
		} else {
			result.recordCounts[entry.Kind+"_failed"]++
		}
		recordsByVM[entry.VM] = append(recordsByVM[entry.VM], entry)
		switch entry.Kind {
		case kindVM:
			loadedVMs[entry.VM] = true
		case kindMark:
			result.windows[len(result.windows)-1].end = entry.End
			result.windows = append(result.windows, &window{faultKind: faultKinds[entry.Name], name: entry.Name, hosts: entry.Hosts, start: entry.End, end: math.MaxInt64})
		case kindUsage:
			result.judge(promiseCapacity, entry.Number <= entry.Limit, entry, "host %s uses %d of %d bytes of %s", entry.Host, entry.Number, entry.Limit, entry.Name)
		case kindRefusal:
			isExplained := entry.Received == "resource_exhausted" && strings.Contains(entry.Error, entry.Name)
			result.judge(promiseCapacity, isExplained, entry, "a create past the %s capacity failed with %q", entry.Name, entry.Error)
		case kindCall:
			result.judge(promiseContract, entry.Sent == entry.Received, entry, "%s: got %q, expected %q", entry.Name, entry.Received, entry.Sent)
		}
	}
	if len(loadedVMs) == 0 {
		result.judge(promiseAvailability, false, &record{}, "the history has no VM under load")
	}
	for _, name := range slices.Sorted(maps.Keys(loadedVMs)) {
		for _, check := range []func([]*record){
			result.checkDisk, result.checkSnapshots, result.checkStreams, result.checkMemory, result.checkFencing,
			result.checkRestarts, result.checkAvailability, result.measurePauses,
		} {
			check(recordsByVM[name])
		}
	}
	if len(result.pauses) > 0 {
		pause := computePercentile(result.pauses, 99)
		result.judge(promisePause, pause < maxPause, &record{}, "p99 of %d pauses is %v", len(result.pauses), pause)
		result.checkCounts[promisePause] = len(result.pauses)
	}
	return result
}

// computePercentile uses the nearest rank. It returns 0 for no samples.
func computePercentile(samples []time.Duration, percent int) time.Duration {
	if len(samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(samples))[(len(samples)*percent+99)/100-1].Round(100 * time.Microsecond)
}

func (r *checkResult) formatText() string {
	var text strings.Builder
	for _, w := range r.windows[1:] {
		fmt.Fprintf(&text, "%s %s %v: %d migrations (max pause %v), %d restarts (max %v)\n", formatTime(w.start), w.name, w.hosts,
			len(w.pauses), computePercentile(w.pauses, 100), len(w.restartTimes), computePercentile(w.restartTimes, 100))
	}
	fmt.Fprintf(&text, "records: %v\npause: p50 %v, p99 %v, max %v\n", r.recordCounts,
		computePercentile(r.pauses, 50), computePercentile(r.pauses, 99), computePercentile(r.pauses, 100))
	for _, promise := range promiseNames {
		violations := slices.Sorted(slices.Values(r.violations[promise]))
		fmt.Fprintf(&text, "%s: %d checks, %d violations\n", promise, r.checkCounts[promise], len(violations))
		for _, violation := range violations[:min(len(violations), 12)] {
			fmt.Fprintf(&text, "  %s\n", violation)
		}
	}
	return text.String()
}
