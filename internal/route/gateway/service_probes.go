package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/route/gateway/poolclaim"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/vm/driver"
)

const (
	// At least probedAgentCount agents, and probedZoneAgentCount of each zone, get a probe in each slot of serviceProbeInterval.
	// A measurement covers measuredSlotCount slots.
	probedAgentCount, probedZoneAgentCount = 5, 3
	serviceProbeInterval                   = 50 * time.Millisecond
	measuredSlotCount                      = 20
	// fullSizeSlotCount is the period of the probes with the size of the largest packet.
	fullSizeSlotCount = 10
	// retainedSlotCount bounds the delay that can be measured.
	retainedSlotCount = 192
	// An agent is itself the cause of its failures if, over outlierSlotCount slots, they exceed twice those of its zone's
	// median agent by more than outlierMargin.
	outlierSlotCount, outlierMargin = 80, 1
)

// probeAnswer is the delay from the start of a slot to the answer to its probe.
type probeAnswer struct {
	slot  int64
	delay time.Duration
}

type probedAgent struct {
	zone      string
	firstSlot int64
	// answers is indexed by the slot modulo its length.
	answers [retainedSlotCount]probeAnswer
}

// serviceProber measures the loss and the delay that the gateway adds to guests' packets. All gateways probe the same agents. A
// gateway's own fault shows on the paths to every zone, so the best zone counts.
// A delay counts from the time when the probe was due, and a probe that the gateway was
// too late to send has failed, as a client's packet would have waited. Its methods are safe for concurrent use.
type serviceProber struct {
	// origin is the start of slot 0. It is a multiple of the interval, so that the probes of all gateways share a wake-up.
	origin time.Time

	mu     sync.Mutex
	agents map[ids.HostID]*probedAgent
}

func newServiceProber() *serviceProber {
	now := time.Now()
	return &serviceProber{origin: now.Add(-now.Sub(now.Truncate(serviceProbeInterval))), agents: map[ids.HostID]*probedAgent{}}
}

func (p *serviceProber) getSlot(moment time.Time) int64 {
	return int64(moment.Sub(p.origin) / serviceProbeInterval)
}

func (p *serviceProber) getSlotStart(slot int64) time.Time {
	return p.origin.Add(time.Duration(slot) * serviceProbeInterval)
}

// runProbes returns when ctx ends.
func (p *serviceProber) runProbes(ctx context.Context, members membership.Directory, writer *tunnel.Writer) {
	var agents map[ids.HostID]string
	var selectionTime time.Time
	padding := make([]byte, driver.MTU)
	for slot := int64(0); workqueue.Sleep(ctx, time.Until(p.getSlotStart(slot+1))) == nil; {
		if slot = p.getSlot(time.Now()); time.Since(selectionTime) >= workqueue.TickInterval {
			agents, selectionTime = selectProbedAgents(members.ListMembers()), time.Now()
			p.setAgents(agents, slot)
		}
		probe := tunnel.Record{Kind: tunnel.KindServiceProbe, Epoch: ids.Epoch(slot)}
		if slot%fullSizeSlotCount == 0 {
			probe.Payload = padding
		}
		for agent := range agents {
			writer.AppendControl(agent, probe)
		}
		writer.Flush()
	}
}

// selectProbedAgents returns agents with their zones. IDs are random, so the lowest are a sample that seldom changes.
func selectProbedAgents(members []membership.Member) map[ids.HostID]string {
	zones, selected := map[string][]ids.HostID{}, map[ids.HostID]string{}
	for _, member := range members {
		if member.Role == membership.RoleAgent {
			zones[member.Zone] = append(zones[member.Zone], member.ID)
		}
	}
	for zone, agents := range zones {
		slices.Sort(agents)
		for _, agent := range agents[:min(len(agents), max(probedZoneAgentCount, probedAgentCount/len(zones)))] {
			selected[agent] = zone
		}
	}
	return selected
}

func (p *serviceProber) setAgents(zones map[ids.HostID]string, slot int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.agents, func(agent ids.HostID, probed *probedAgent) bool {
		zone, isListed := zones[agent]
		return !isListed || zone != probed.zone
	})
	for agent, zone := range zones {
		if p.agents[agent] == nil {
			p.agents[agent] = &probedAgent{zone: zone, firstSlot: slot}
		}
	}
}

func (p *serviceProber) recordAnswer(agent ids.HostID, slot int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delay := time.Since(p.getSlotStart(slot))
	if probed := p.agents[agent]; probed != nil && slot > 0 && delay >= 0 && slot > probed.answers[slot%retainedSlotCount].slot {
		probed.answers[slot%retainedSlotCount] = probeAnswer{slot, max(delay, time.Microsecond)}
	}
}

// agentResult summarizes the measured slots of one agent.
type agentResult struct {
	probeCount, failureCount int
	// pastFailureCount is failureCount for outlierSlotCount slots.
	pastFailureCount int
	// delays is sorted.
	delays []time.Duration
}

// summarizeSlots covers the slots before endSlot.
func (a *probedAgent) summarizeSlots(endSlot int64, maxDelay time.Duration) (result agentResult) {
	for slot := max(endSlot-outlierSlotCount, a.firstSlot); slot < endSlot; slot++ {
		answer := a.answers[slot%retainedSlotCount]
		hasFailed := answer.slot != slot || answer.delay > maxDelay
		if hasFailed {
			result.pastFailureCount++
		}
		if slot < endSlot-measuredSlotCount {
			continue
		}
		if result.probeCount++; hasFailed {
			result.failureCount++
		}
		if answer.slot == slot {
			result.delays = append(result.delays, answer.delay)
		}
	}
	slices.Sort(result.delays)
	return result
}

// measureService covers the latest slots whose probes have had maxDelay for their answers.
func (p *serviceProber) measureService(maxDelay time.Duration) poolclaim.Measurement {
	p.mu.Lock()
	defer p.mu.Unlock()
	maxDelay = min(maxDelay, (retainedSlotCount-outlierSlotCount-measuredSlotCount)*serviceProbeInterval)
	endSlot := p.getSlot(time.Now().Add(-maxDelay)) + 1
	zoneResults := map[string][]agentResult{}
	for _, agent := range p.agents {
		if result := agent.summarizeSlots(endSlot, maxDelay); result.probeCount == measuredSlotCount {
			zoneResults[agent.zone] = append(zoneResults[agent.zone], result)
		}
	}
	best := poolclaim.Measurement{FailurePercent: 100}
	for _, results := range zoneResults {
		zone := combineResults(results)
		if zone.MedianDelay > 0 && (best.MedianDelay == 0 || cmp.Or(cmp.Compare(zone.FailurePercent, best.FailurePercent), cmp.Compare(zone.MedianDelay, best.MedianDelay)) < 0) {
			best = zone
		}
	}
	return best
}

// combineResults describes the paths to most agents of a zone, so that a minority that is slow or down changes nothing.
func combineResults(results []agentResult) (measurement poolclaim.Measurement) {
	slices.SortFunc(results, func(a, b agentResult) int { return a.pastFailureCount - b.pastFailureCount })
	var probeCount, failureCount int
	var minDelays, medianDelays []time.Duration
	for _, result := range results {
		if result.pastFailureCount <= 2*results[(len(results)-1)/2].pastFailureCount+outlierMargin {
			probeCount, failureCount = probeCount+result.probeCount, failureCount+result.failureCount
		}
		if len(result.delays) > 0 {
			minDelays, medianDelays = append(minDelays, result.delays[0]), append(medianDelays, result.delays[len(result.delays)/2])
		}
	}
	if len(medianDelays) == 0 || 2*len(medianDelays) < len(results) {
		return poolclaim.Measurement{FailurePercent: 100}
	}
	slices.Sort(minDelays)
	slices.Sort(medianDelays)
	middle := (len(medianDelays) - 1) / 2
	return poolclaim.Measurement{FailurePercent: 100 * failureCount / probeCount, MinDelay: minDelays[middle], MedianDelay: medianDelays[middle]}
}
