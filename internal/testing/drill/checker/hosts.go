package checker

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"evac/internal/testing/drill/history"
)

// evictionMargin is how long before its deadline a host may stop the VMs that it cannot save. It
// is at most half of the notice.
const evictionMargin = 5 * time.Second

// hostHistory holds the records of one host, ordered by time.
type hostHistory struct {
	history.Host
	statuses []*history.HostStatus
	usages   []history.HostUsage
	outages  []*outage
	// linkChanges holds the faults with history.ActionSetLink.
	linkChanges []history.Fault
}

// outage is a period in which a host was crashed, frozen, cut off or past its deadline, or had a partial
// fault. Outages are the only acceptable reasons for a restart or a broken connection.
type outage struct {
	interval
	host   string
	action string
	// faultTime is the start of the outage, or the deadline for history.ActionRevoke.
	faultTime history.Time
	// vm is set if the outage affects only that VM's guest.
	vm string
}

// affectsVM is false for the restart of an agent, which every guest and connection must survive.
func (o *outage) affectsVM(vm *vmHistory) bool {
	return o.action != history.ActionRestartAgent && (o.vm == "" || o.vm == vm.name)
}

// revocation is the notice of one host.
type revocation struct {
	host             *hostHistory
	notice, deadline history.Time
	// gone is when the host was killed, or the deadline if the run ended first.
	gone history.Time
	// evacuated is when no VM needed the host any more.
	evacuated history.Time
	result    EvacuationResult
}

func (c *checker) describeOutage(o *outage) string {
	if o.action == history.ActionRevoke {
		return fmt.Sprintf("deadline of %s at %s", o.host, c.formatTime(o.faultTime))
	}
	return fmt.Sprintf("%s of %s at %s", o.action, o.host, c.formatTime(o.faultTime))
}

// getHost returns an empty history for a host without records.
func (c *checker) getHost(name string) *hostHistory {
	if c.hosts[name] == nil {
		c.hosts[name] = &hostHistory{Host: history.Host{Name: name}}
	}
	return c.hosts[name]
}

// listAgents returns the hosts that the testbed configured as agents, ordered by name.
func (c *checker) listAgents() []*hostHistory {
	var agents []*hostHistory
	for _, name := range slices.Sorted(maps.Keys(c.hosts)) {
		if host := c.hosts[name]; !host.Gateway && host.MemoryBytes > 0 {
			agents = append(agents, host)
		}
	}
	return agents
}

func (c *checker) indexHosts() {
	h := c.history
	c.hosts = map[string]*hostHistory{}
	for _, host := range h.Hosts {
		c.getHost(host.Name).Host = host
	}
	statuses := sortByTime(h.HostStatuses, func(status history.HostStatus) history.Time { return status.Time })
	for index := range statuses {
		host := c.getHost(statuses[index].Host)
		host.statuses = append(host.statuses, &statuses[index])
	}
	for _, usage := range sortByTime(h.HostUsages, func(usage history.HostUsage) history.Time { return usage.Time }) {
		host := c.getHost(usage.Host)
		host.usages = append(host.usages, usage)
	}
	for _, fault := range sortByTime(h.Faults, func(fault history.Fault) history.Time { return fault.Time }) {
		c.applyFault(c.getHost(fault.Host), fault)
		c.result.Faults = append(c.result.Faults, FaultResult{c.convertToSeconds(fault.Time), fault.Action, fault.Host, fault.Detail})
	}
	for _, r := range c.revocations {
		r.evacuated = r.host.findStableClaim(interval{r.notice, r.gone}, func(status *history.HostStatus) bool { return status.VMsEvacuated })
	}
	c.result.Counts.Hosts = len(c.listAgents())
}

func (c *checker) applyFault(host *hostHistory, fault history.Fault) {
	switch fault.Action {
	case history.ActionCrash, history.ActionPause, history.ActionPartition:
		host.outages = append(host.outages, &outage{interval: interval{fault.Time, endOfTime}, host: host.Name, action: fault.Action, faultTime: fault.Time})
	case history.ActionRestart:
		host.endOutages(fault.Time, history.ActionCrash, history.ActionPause, history.ActionRevoke)
	case history.ActionResume:
		host.endOutages(fault.Time, history.ActionPause)
	case history.ActionHeal:
		host.endOutages(fault.Time, history.ActionPartition)
	case history.ActionSetLink:
		host.linkChanges = append(host.linkChanges, fault)
	case history.ActionRevoke:
		c.applyNotice(host, fault)
	case history.ActionRepair:
		c.endPartialFault(fault)
	default:
		if _, isPartial := partialFaultRules[fault.Action]; isPartial {
			c.startPartialFault(fault)
			return
		}
		c.addViolation(PromiseEvidence, "fault on host %s has the unknown action %q", host.Name, fault.Action)
	}
}

// applyNotice starts a revocation, or brings the deadline of the current one forward.
func (c *checker) applyNotice(host *hostHistory, fault history.Fault) {
	index := slices.IndexFunc(c.revocations, func(r *revocation) bool { return r.host == host && fault.Time < r.gone })
	if index < 0 {
		index = len(c.revocations)
		c.revocations = append(c.revocations, &revocation{host: host, notice: fault.Time, deadline: endOfTime})
	}
	r := c.revocations[index]
	if fault.Deadline >= r.deadline {
		return
	}
	r.deadline, r.gone = fault.Deadline, endOfTime
	for _, gone := range c.history.HostsGone {
		if gone.Host == host.Name && gone.Time >= r.notice {
			r.gone = min(r.gone, gone.Time)
		}
	}
	if r.gone == endOfTime {
		r.gone = r.deadline
	}
	start := r.deadline.Add(-min(evictionMargin, r.deadline.Sub(fault.Time)/2))
	host.outages = append(host.outages, &outage{interval: interval{start, endOfTime}, host: host.Name, action: history.ActionRevoke, faultTime: r.deadline})
}

func (h *hostHistory) endOutages(end history.Time, actions ...string) {
	for _, o := range h.outages {
		if o.end == endOfTime && o.start <= end && slices.Contains(actions, o.action) {
			o.end = end
		}
	}
}

// findStatusesAround returns the last status before t and the first one after t. Either may be nil.
func (h *hostHistory) findStatusesAround(t history.Time) (before, after *history.HostStatus) {
	if index := sort.Search(len(h.statuses), func(index int) bool { return h.statuses[index].Time >= t }); index > 0 {
		before = h.statuses[index-1]
	}
	if index := sort.Search(len(h.statuses), func(index int) bool { return h.statuses[index].Time > t }); index < len(h.statuses) {
		after = h.statuses[index]
	}
	return before, after
}

// findStableClaim returns the time of the first status in period from which claim holds in every
// status of period, or the end of period.
func (h *hostHistory) findStableClaim(period interval, claim func(*history.HostStatus) bool) history.Time {
	since := period.end
	for _, status := range h.statuses {
		if !period.contains(status.Time) {
			continue
		}
		if claim(status) {
			since = min(since, status.Time)
		} else {
			since = period.end
		}
	}
	return since
}

// getLinkCapacity returns the number of bytes that the host's link could carry during period.
func (h *hostHistory) getLinkCapacity(period interval) float64 {
	var capacity float64
	rate, start := h.LinkBytesPerSecond, period.start
	for _, change := range h.linkChanges {
		end := min(max(change.Time, start), period.end)
		capacity += float64(rate) * end.Sub(start).Seconds()
		rate, start = change.LinkBytesPerSecond, end
	}
	return capacity + float64(rate)*period.end.Sub(start).Seconds()
}
