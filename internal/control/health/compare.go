package health

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/route/routelease"
)

const (
	comparedHostCount      = 7
	maxComparedTargetCount = 3
	// reachTimeout bounds the attempt of an asked host to reach the targets. A host that is too busy for
	// that only delays a confirmation.
	reachTimeout = 500 * time.Millisecond
	// comparisonTimeout is also the period of the comparisons for one symptom.
	comparisonTimeout = 3 * reachTimeout
	// Of this many hosts, one at a time evacuates because it has lost some of the gateways.
	hostsPerPartialCut = 100
	// lastingCutTickCount ends that limit for one confirmed cut, because the hosts that have evacuated stay degraded.
	lastingCutTickCount = int(time.Minute / workqueue.TickInterval)
)

type compareRequest struct {
	Kind    Kind         `cbor:"1,keyasint,omitempty"`
	Targets []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// compareMethod returns whether the called host lacks a symptom.
var compareMethod = transport.Method[compareRequest, bool]{Name: "health.compare", Class: linksched.ClassControl}

func (m *Monitor) handleCompare(ctx context.Context, _ ids.HostID, request compareRequest) (bool, error) {
	if len(request.Targets) == 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return request.Kind < kindCount && m.symptoms[request.Kind] == nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	canReach := m.canReachGateway
	switch request.Kind {
	case KindPeerUnreachable:
		canReach = func(ctx context.Context, peer ids.HostID) bool { return m.exchangeData(ctx, peer) == nil }
	case KindGatewayUnreachable:
		canReach = func(ctx context.Context, gateway ids.HostID) bool {
			return m.canReachGateway(ctx, gateway) && m.isGatewayStable(ctx, gateway)
		}
	}
	var isReached atomic.Bool
	var probes sync.WaitGroup
	for _, target := range request.Targets[:min(len(request.Targets), maxComparedTargetCount)] {
		probes.Go(func() {
			if canReach(ctx, target) {
				isReached.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return isReached.Load(), nil
}

// isGatewayStable reports whether gateway keeps its paths to the agents. An overloaded one loses other hosts at each
// moment, which no sample of hosts shows, and would lose the target of a move as well.
func (m *Monitor) isGatewayStable(ctx context.Context, gateway ids.HostID) bool {
	stalledCount, err := routelease.StalledAgentCountMethod.Call(ctx, m.Transport, gateway, struct{}{})
	return err == nil && stalledCount <= getPartialCutLimit(len(m.Members.ListMembers()))
}

func getPartialCutLimit(hostCount int) int { return max(2, hostCount/hostsPerPartialCut) }

// confirmSymptom confirms the symptom if most of the sampled hosts that answer lack it.
func (m *Monitor) confirmSymptom(kind Kind, targets []ids.HostID) {
	ctx, cancel := context.WithTimeout(m.ctx, comparisonTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(placement.ListNeighbors(m.Members, m.Transport.GetHost()), func(host ids.HostID) bool { return slices.Contains(targets, host) })
	hosts = hosts[:min(len(hosts), comparedHostCount)]
	request := compareRequest{Kind: kind}
	for _, index := range rand.Perm(len(targets))[:min(len(targets), maxComparedTargetCount)] {
		request.Targets = append(request.Targets, targets[index])
	}
	votes := make(chan int, len(hosts))
	for _, host := range hosts {
		m.group.Go(func() { votes <- m.fetchVote(ctx, host, request) })
	}
	balance := 0
	for pendingCount := len(hosts); pendingCount > 0 && balance <= pendingCount; pendingCount-- {
		balance += <-votes
	}
	if balance <= 0 {
		<-ctx.Done()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isComparing[kind], m.trackers[kind].isConfirmed = false, balance > 0
}

// fetchVote returns 1 if host lacks the symptom, -1 if it shares it, and 0 if it does not answer.
func (m *Monitor) fetchVote(ctx context.Context, host ids.HostID, request compareRequest) int {
	switch lacksSymptom, err := compareMethod.Call(ctx, m.Transport, host, request); {
	case err != nil:
		return 0
	case lacksSymptom:
		return 1
	}
	return -1
}

// isWidespread reports whether so many agents are degraded, counting the local one, that the cause of kind is
// not in them. Overloaded gateways lose other hosts at each moment, so a sample of hosts does not show that. It requires mu.
func (m *Monitor) isWidespread(kind Kind) bool {
	agentCount, degradedCount, sameKindCount := 0, 1, 1
	for _, member := range m.Members.ListMembers() {
		if member.Role != membership.RoleAgent {
			continue
		}
		if agentCount++; hoststate.FromGossip(member).IsDegraded() && member.ID != m.Transport.GetHost() {
			degradedCount++
			if member.Conditions&(1<<kind) != 0 {
				sameKindCount++
			}
		}
	}
	mayBeOverload := kind == KindGatewayUnreachable && m.trackers[kind].confirmedTickCount < lastingCutTickCount
	return 2*degradedCount > agentCount || mayBeOverload && sameKindCount > getPartialCutLimit(agentCount)
}
