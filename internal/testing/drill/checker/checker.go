// Package checker judges a drill. Check is a pure function of the history: it reads no clock, file
// or network, so an offline check gives the verdict of the run.
//
// Promises are judged from what clients, the packet capture and the operating system saw. What the
// cluster says about itself is used to find out which hosts served a VM and when a migration ran,
// and is compared with the outside view where there is one. Missing evidence is a violation.
package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

const (
	resultVersion = 1
	// maxMessagesPerPromise bounds Result.Violations. PromiseResult has all of them.
	maxMessagesPerPromise = 40
	// endOfTime ends an interval that is still open. Adding a duration to it does not overflow.
	endOfTime = history.Time(math.MaxInt64 / 2)
)

// interval includes both of its ends.
type interval struct{ start, end history.Time }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) contains(t history.Time) bool { return i.start <= t && t <= i.end }

// checker holds the indexes of one history and the result so far.
type checker struct {
	history *history.History
	// origin is the scenario's time 0.
	origin history.Time
	hosts  map[string]*hostHistory
	vms    map[string]*vmHistory
	// revocations are ordered by notice time.
	revocations   []*revocation
	partialFaults []*partialFault

	result            *Result
	violations        map[string][]string
	avoidableRestarts []string
	pauses            []pauseSample
	// Samples in milliseconds.
	diskWrites                []float64
	stationaryDiskWrites      []float64
	evacuationLoad, quietLoad loadMeasures
	pairCounts, liveCounts    map[string]int // by VM group
}

// Check judges a history. It does not modify it.
func Check(h *history.History) *Result {
	c := &checker{
		history: h, violations: map[string][]string{}, pairCounts: map[string]int{}, liveCounts: map[string]int{},
		result: &Result{
			Version: resultVersion, Violations: []string{}, FailedExpectations: []string{}, Untested: []string{}, Warnings: []string{},
			LiveFractionOf: map[string]float64{}, Evacuations: []EvacuationResult{}, Migrations: []MigrationResult{},
			Restarts: []RestartResult{}, Faults: []FaultResult{}, PartialFaults: []PartialFaultResult{},
		},
	}
	c.checkRun()
	c.indexHosts()
	c.indexVMs()
	for _, name := range slices.Sorted(maps.Keys(c.vms)) {
		c.checkVM(c.vms[name])
	}
	c.checkCapacity()
	c.checkConvergence()
	c.checkHostPool()
	c.measureBytes()
	c.measureRedundancy()
	c.measureControlPlane()
	c.summarizeMeasures()
	c.summarizePartialFaults()
	c.buildProfile()
	c.summarizeLogs()
	c.checkExpectations()
	c.checkZoneDelay()
	c.checkSaturations()
	c.summarizePromises()
	r := c.result
	r.Passed = len(r.Violations) == 0 && len(r.FailedExpectations) == 0 && len(r.Untested) == 0
	return r
}

func (c *checker) findPhaseStart(name string) (start history.Time, isReached bool) {
	for _, phase := range c.history.Phases {
		if phase.Name == name {
			return phase.Time, true
		}
	}
	return 0, false
}

// checkRun checks that the run was recorded from start to finish.
func (c *checker) checkRun() {
	h, r := c.history, c.result
	c.origin = h.Header.Time
	for _, name := range []string{history.PhaseStart, history.PhaseEnd} {
		if start, isReached := c.findPhaseStart(name); !isReached {
			c.addViolation(PromiseEvidence, "the run did not reach phase %q", name)
		} else if name == history.PhaseStart {
			c.origin = start
		}
	}
	if !h.Complete {
		c.addViolation(PromiseEvidence, "the history has no trailer, so it is incomplete")
	}
	if scenario := h.Scenario; scenario == nil {
		c.addViolation(PromiseEvidence, "the history has no scenario")
	} else {
		r.Scenario, r.Seed, r.Scale, r.Standby = scenario.Name, scenario.Seed, scenario.Scale, scenario.Standby
		r.ObjectStore = scenario.ObjectStore
		r.ZoneRTTMS, r.ZoneRTTApplied = convertToMilliseconds(scenario.ZoneRTT), scenario.ZoneRTTApplied
	}
	if len(h.Clients) == 0 {
		c.addViolation(PromiseEvidence, "no VM was put under load")
	}
	for _, failure := range h.LoadErrors {
		c.addViolation(PromiseEvidence, "load on %s at %s: %s", cmp.Or(failure.VM, "all VMs"), c.formatTime(failure.Time), failure.Message)
	}
	for _, capture := range h.Captures {
		if capture.DroppedCount > 0 {
			c.addViolation(PromiseOneWriter, "the packet capture missed %d packets", capture.DroppedCount)
		}
	}
	for _, event := range h.Untested {
		r.Untested = append(r.Untested, event.Description)
	}
}

// checkVM runs the checks and measures of one VM. Only one VM's requests are unpacked at a time.
func (c *checker) checkVM(vm *vmHistory) {
	if vm.client == nil {
		if vm.create != nil && vm.create.Outcome == history.CreateAccepted {
			c.addViolation(PromiseEvidence, "VM %s was created, but no client drove it", vm.name)
		}
		return
	}
	c.result.Counts.VMs++
	var requests []history.Request
	for _, batch := range vm.batches {
		var err error
		if requests, err = batch.AppendRequests(requests); err != nil {
			c.addViolation(PromiseEvidence, "%v", err)
		}
	}
	c.buildTimeline(vm, requests)
	c.checkRestarts(vm)
	c.checkDurability(vm)
	c.checkFencing(vm)
	c.checkRequests(vm, requests)
	c.checkConnections(vm)
	c.checkMemory(vm)
	c.measurePauses(vm, requests)
	c.measureEvacuations(vm, requests)
	c.measureQuietLoad(vm, requests)
	c.measureOutages(vm, requests)
}

func (c *checker) summarizePromises() {
	r, counts := c.result, c.result.Counts
	for _, promise := range []PromiseResult{
		{Name: PromiseDurability, Checked: fmt.Sprintf("%d writes, %d reads (%d final), %d seeded blocks", counts.DiskWrites, counts.DiskReads, counts.FinalReads, counts.SeededBlocks)},
		{Name: PromiseOneWriter, Checked: fmt.Sprintf("%d packets; %d stale writes and %d stale packets rejected", counts.Packets, counts.StaleWritesRejected, counts.StalePacketsRejected)},
		{Name: PromiseConnections, Checked: fmt.Sprintf("%d requests on %d connections", counts.Requests, counts.Connections)},
		{Name: PromiseMemory, Checked: fmt.Sprintf("%d verifications, %d counter increments", counts.Verifications, counts.CounterIncrements)},
		{Name: PromiseRestart, Checked: fmt.Sprintf("%d restarts", len(r.Restarts))},
		{Name: PromiseNoBystanders, Checked: fmt.Sprintf("%d VMs, %d broken connections", counts.VMs, counts.BrokenConnections)},
		{Name: PromiseCapacity, Checked: fmt.Sprintf("%d creates, %d host samples", counts.Creates, len(c.history.HostStatuses)+len(c.history.HostUsages))},
		{Name: PromiseConvergence, Checked: fmt.Sprintf("%d VMs, %d hosts", counts.VMs, counts.Hosts)},
		{Name: PromiseEvidence, Checked: "complete history, byte totals against interface counters"},
	} {
		messages := c.violations[promise.Name]
		promise.Passed, promise.ViolationCount, promise.Violations = len(messages) == 0, len(messages), messages
		r.Promises = append(r.Promises, promise)
		for _, message := range messages[:min(len(messages), maxMessagesPerPromise)] {
			r.Violations = append(r.Violations, promise.Name+": "+message)
		}
		if len(messages) > maxMessagesPerPromise {
			r.Violations = append(r.Violations, fmt.Sprintf("%s: %d further violations", promise.Name, len(messages)-maxMessagesPerPromise))
		}
	}
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.violations[promise] = append(c.violations[promise], fmt.Sprintf(format, arguments...))
}

func (c *checker) addWarning(format string, arguments ...any) {
	c.result.Warnings = append(c.result.Warnings, fmt.Sprintf(format, arguments...))
}

// repeatedViolation reports the first of a VM's similar violations, with their count.
type repeatedViolation struct {
	first string
	count int
}

func (v *repeatedViolation) addOccurrence(format string, arguments ...any) {
	if v.count++; v.count == 1 {
		v.first = fmt.Sprintf(format, arguments...)
	}
}

func (c *checker) addRepeatedViolation(promise string, vm *vmHistory, violation repeatedViolation) {
	if violation.count == 1 {
		c.addViolation(promise, "VM %s: %s", vm.name, violation.first)
	} else if violation.count > 1 {
		c.addViolation(promise, "VM %s: %s (first of %d)", vm.name, violation.first, violation.count)
	}
}

func (c *checker) convertToSeconds(t history.Time) float64 { return t.Sub(c.origin).Seconds() }

func (c *checker) formatTime(t history.Time) string {
	return fmt.Sprintf("t=%.3fs", c.convertToSeconds(t))
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// sortByTime returns a stably sorted copy of records.
func sortByTime[Record any](records []Record, getTime func(Record) history.Time) []Record {
	sorted := slices.Clone(records)
	slices.SortStableFunc(sorted, func(a, b Record) int { return cmp.Compare(getTime(a), getTime(b)) })
	return sorted
}
