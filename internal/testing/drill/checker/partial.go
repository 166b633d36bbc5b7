package checker

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// partialFaultRules holds, for each partial fault, the kinds of host condition that name it, and whether
// its host can still send its guests.
var partialFaultRules = map[string]struct {
	conditionKinds []string
	keepsMemory    bool
}{
	history.ActionCutGateways:      {[]string{"gateways_unreachable"}, true},
	history.ActionDropLargePackets: {[]string{"large_packets_lost"}, true},
	history.ActionCutPair:          {[]string{"peer_unreachable", "gateway_unreachable", "gateways_unreachable"}, true},
	history.ActionSlow:             {[]string{"host_slow"}, true},
	history.ActionFillDisk:         {[]string{"storage_full"}, true},
	history.ActionBreakDriver:      {[]string{"driver_unusable"}, true},
	history.ActionCrashLoop:        {[]string{"agent_restarting"}, false},
	// The event that ends the guest's boot names this one.
	history.ActionFreezeGuest:  {},
	history.ActionKillAgent:    {},
	history.ActionRestartAgent: {},
}

// partialFault is a fault of partialFaultRules on one host.
type partialFault struct {
	history.Fault
	// outages has one element for the host, and one for each peer.
	outages []*outage
	result  PartialFaultResult
}

func (c *checker) startPartialFault(fault history.Fault) {
	started := &partialFault{Fault: fault, result: PartialFaultResult{AtSeconds: c.convertToSeconds(fault.Time), Action: fault.Action, Host: fault.Host}}
	for _, name := range append([]string{fault.Host}, fault.Peers...) {
		o := &outage{interval: interval{fault.Time, endOfTime}, host: name, action: fault.Action, faultTime: fault.Time, vm: fault.VM}
		appendTo(&started.outages, o)
		appendTo(&c.getHost(name).outages, o)
	}
	appendTo(&c.partialFaults, started)
}

// endPartialFault ends the oldest fault that repair matches.
func (c *checker) endPartialFault(repair history.Fault) {
	for _, fault := range c.partialFaults {
		if fault.outages[0].end == endOfTime && fault.Host == repair.Host && fault.Action == repair.Detail && fault.VM == repair.VM && slices.Equal(fault.Peers, repair.Peers) {
			for _, o := range fault.outages {
				o.end = repair.Time
			}
			return
		}
	}
}

// packetTransitAllowance bounds the time that a packet needs from its guest to the capture on a path without faults.
const packetTransitAllowance = 100 * time.Millisecond

// couldSuccessorDeliver reports whether current began on a host that was cut from gateways and ended in a
// live migration. The guest then retransmits the replies of current under the next epoch. A reply that
// precedes every packet of a later epoch shows instead that the capture is incomplete.
func (c *checker) couldSuccessorDeliver(vm *vmHistory, current *instance) bool {
	index := slices.IndexFunc(c.history.Events, func(event history.Event) bool {
		return event.VM == vm.name && event.Epoch == current.epoch && event.Host != ""
	})
	if index < 0 || !slices.ContainsFunc(vm.instances, func(next *instance) bool { return next.epoch > current.epoch && next.bootID == current.bootID }) {
		return false
	}
	if !slices.ContainsFunc(vm.flows, func(flow history.PacketFlow) bool {
		return int16(flow.Identification-uint16(current.epoch)) > 0 && flow.First <= current.tenure.start.Add(packetTransitAllowance)
	}) {
		return false
	}
	arrival := c.history.Events[index]
	return slices.ContainsFunc(c.getHost(arrival.Host).outages, func(o *outage) bool {
		return o.overlaps(interval{arrival.Time, arrival.Time.Add(packetTransitAllowance)}) &&
			slices.Contains([]string{history.ActionCutGateways, history.ActionDropLargePackets, history.ActionCutPair}, o.action)
	})
}

// listServiceWaits takes attempts that end at their success or at endOfTime. It shortens each to the
// first success of an attempt that began no earlier, so one connection's backoff is no outage of the VM.
func listServiceWaits(attempts []interval, runEnd history.Time) []interval {
	attempts = sortByTime(attempts, func(attempt interval) history.Time { return attempt.start })
	for index := range slices.Backward(attempts) {
		runEnd = min(runEnd, attempts[index].end)
		attempts[index].end = runEnd
	}
	return attempts
}

// measureOutages finds, for each partial fault, the VM's longest wait for a reply or for a disk write.
// Every VM counts, because the fault may also be on a host of its disk or its groups.
func (c *checker) measureOutages(vm *vmHistory, requests []history.Request) {
	if len(c.partialFaults) == 0 {
		return
	}
	var replies, writes []interval
	runEnd, _ := c.findPhaseStart(history.PhaseEnd)
	addAttempt := func(attempts *[]interval, start, end history.Time, hasSucceeded bool) {
		if runEnd = max(runEnd, end); !hasSucceeded {
			end = endOfTime
		}
		appendTo(attempts, interval{start, end})
	}
	for _, request := range requests {
		addAttempt(&replies, request.Scheduled, request.Ended, request.Outcome == history.OutcomeReplied)
	}
	for _, operation := range vm.diskOperations {
		if operation.Write {
			addAttempt(&writes, operation.Scheduled, operation.Ended, operation.Error == "")
		}
	}
	waits := append(listServiceWaits(replies, runEnd), listServiceWaits(writes, runEnd)...)
	for _, fault := range c.partialFaults {
		for _, wait := range waits {
			if seconds := wait.end.Sub(wait.start).Seconds(); seconds > fault.result.OutageSeconds && wait.overlaps(fault.outages[0].interval) {
				fault.result.OutageSeconds, fault.result.OutageVM = seconds, vm.name
			}
		}
		for _, b := range vm.boots {
			if partialFaultRules[fault.Action].keepsMemory && slices.Contains(fault.outages, b.cause) {
				appendTo(&c.avoidableRestarts, fmt.Sprintf("VM %s on %s", vm.name, b.cause.host))
			}
		}
	}
}

// findDetection returns when the cluster first named fault while it lasted, or endOfTime.
func (c *checker) findDetection(fault *partialFault) history.Time {
	detection, period := endOfTime, fault.outages[0].interval
	for _, status := range c.history.ClusterStatuses {
		if period.contains(status.Time) && slices.ContainsFunc(status.HostConditions, func(condition history.HostCondition) bool {
			return (condition.Host == fault.Host || slices.Contains(fault.Peers, condition.Host)) &&
				slices.Contains(partialFaultRules[fault.Action].conditionKinds, condition.Kind)
		}) {
			detection = min(detection, status.Time)
		}
	}
	for _, event := range c.history.Events {
		if fault.Action == history.ActionFreezeGuest && period.contains(event.Time) && event.Cause != "" &&
			event.PreviousHost == fault.Host && (fault.VM == "" || fault.VM == event.VM) {
			detection = min(detection, event.Time)
		}
	}
	return detection
}

func (c *checker) summarizePartialFaults() {
	r := c.result
	r.AvoidableRestarts = len(c.avoidableRestarts)
	for _, fault := range c.partialFaults {
		if detection := c.findDetection(fault); detection != endOfTime {
			fault.result.DetectionSeconds = new(detection.Sub(fault.Time).Seconds())
			raiseMaximum(&r.DetectionSeconds, *fault.result.DetectionSeconds)
		}
		raiseMaximum(&r.OutageSeconds, fault.result.OutageSeconds)
		appendTo(&r.PartialFaults, fault.result)
	}
}

// checkPartialFaultExpectations judges each fault, so that a failure names it. A fault that the cluster
// never named has no sample, which fails.
func (c *checker) checkPartialFaultExpectations(expect history.Expectations) {
	detectionLimit, outageLimit := convertLimit(expect.MaxDetectionTime, time.Second), convertLimit(expect.MaxOutageTime, time.Second)
	if len(c.result.PartialFaults) == 0 {
		c.checkMaximum("max_detection_time", " s", nil, detectionLimit)
		c.checkMaximum("max_outage_time", " s", nil, outageLimit)
	}
	for _, fault := range c.result.PartialFaults {
		description := fmt.Sprintf("%s of %s at t=%.3fs", fault.Action, fault.Host, fault.AtSeconds)
		c.checkMaximum("max_detection_time of "+description, " s", fault.DetectionSeconds, detectionLimit)
		c.checkMaximum("max_outage_time of VM "+fault.OutageVM+" during "+description, " s", &fault.OutageSeconds, outageLimit)
	}
	c.checkMaximumCount("max_avoidable_restarts", c.avoidableRestarts, expect.MaxAvoidableRestarts)
}
