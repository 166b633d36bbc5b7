package poolclaim

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// A peer becomes silent after a number of rounds without an answer, its missed round limit. Unlike a duration, a count
// does not grow while this gateway is frozen.
const (
	minMissedRoundLimit = 3
	maxMissedRoundLimit = 20
	// stalledMissedRoundLimit is the least limit while most peers miss rounds or this gateway is slow. The local link is then the likely cause.
	stalledMissedRoundLimit = 9
	// lateRetention is how long a late answer raises the limit of its peer.
	lateRetention = 30 * time.Second
	pollTimeout   = maxMissedRoundLimit * roundInterval
	// relaySearchDelay is the duration of a poll that starts a search for a path through an agent.
	relaySearchDelay = roundInterval / 4
)

// peer is the local gateway's view of another gateway.
type peer struct {
	// latest is nil until the peer has answered.
	latest *report
	// isSilent stays set until the peer answers.
	isSilent bool
	// missedRoundCount is gapRoundCount, less what the contact of other gateways has excused.
	missedRoundCount int
	// answer receives the result of the pending poll, nil for an error. It is nil if no poll is pending.
	answer chan *report
	// gapRoundCount is the number of rounds since the peer's own latest answer.
	gapRoundCount int
	// lateRoundCount is the longest recent gap between two answers, which ended at lateTime.
	lateRoundCount int
	lateTime       time.Time
}

// getMissedRoundLimit is three times the longest recent interval between two answers, within the bounds.
func (p *peer) getMissedRoundLimit() int {
	if time.Since(p.lateTime) >= lateRetention {
		return minMissedRoundLimit
	}
	return min(minMissedRoundLimit*(p.lateRoundCount+1), maxMissedRoundLimit)
}

// waitForAnswer counts a missed round unless the pending poll succeeds before roundCtx ends.
func (p *peer) waitForAnswer(roundCtx context.Context) {
	var latest *report
	select {
	case <-roundCtx.Done():
	case latest = <-p.answer:
		p.answer = nil
	}
	if latest == nil {
		p.missedRoundCount++
		p.gapRoundCount++
		return
	}
	// A restart, or a gap that no limit would have covered, was a real failure and does not delay the next failover.
	isLate := p.latest != nil && latest.Incarnation == p.latest.Incarnation && p.gapRoundCount < maxMissedRoundLimit
	if isLate && (p.gapRoundCount >= p.lateRoundCount || time.Since(p.lateTime) >= lateRetention) {
		p.lateRoundCount, p.lateTime = p.gapRoundCount, time.Now()
	}
	p.latest, p.missedRoundCount, p.gapRoundCount, p.isSilent = latest, 0, 0, false
}

// pollPeers also asks those that gossip has given up on, while they answer. A poll can outlast roundCtx, and each peer
// has at most one.
func (c *Claimer) pollPeers(ctx, roundCtx context.Context) {
	gateways := membership.ListGateways(c.config.Members)
	maps.DeleteFunc(c.peers, func(id ids.HostID, listed *peer) bool { return listed.isSilent && !slices.Contains(gateways, id) })
	for _, id := range gateways {
		if id != c.config.Transport.GetHost() && c.peers[id] == nil {
			c.peers[id] = &peer{}
		}
	}
	var waits sync.WaitGroup
	for id, polled := range c.peers {
		if polled.answer == nil {
			answer := make(chan *report, 1)
			polled.answer = answer
			c.tasks.Go(func() { answer <- c.fetchReport(ctx, id) })
		}
		waits.Go(func() { polled.waitForAnswer(roundCtx) })
	}
	waits.Wait()
	c.markSilentPeers()
	c.recordAnswers()
}

// listRelays returns the agents in random order for a peer that is a gateway, and otherwise none.
func (c *Claimer) listRelays(peer ids.HostID) (relays []ids.HostID) {
	if member, _ := c.config.Members.GetMember(peer); member.Role == membership.RoleGateway {
		relays = membership.ListAgents(c.config.Members)
		rand.Shuffle(len(relays), func(a, b int) { relays[a], relays[b] = relays[b], relays[a] })
	}
	return relays
}

// fetchReport returns nil if the call fails.
func (c *Claimer) fetchReport(ctx context.Context, id ids.HostID) *report {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	// Gateways that lose only each other must not both claim the pools.
	defer time.AfterFunc(relaySearchDelay, func() { c.config.Transport.SearchRoute(id) }).Stop()
	latest, err := reportMethod.Call(ctx, c.config.Transport, id, struct{}{})
	if err != nil {
		return nil
	}
	c.clock.observeTime(latest.Time)
	return &latest
}

func (c *Claimer) markSilentPeers() {
	answerCount, missCount, isVouchedFor := 0, 0, map[ids.HostID]bool{}
	for _, listed := range c.peers {
		if listed.missedRoundCount == 0 {
			answerCount++
			for _, id := range listed.latest.ReadyPeers {
				isVouchedFor[id] = true
			}
		} else if !listed.isSilent {
			missCount++
		}
	}
	for id, listed := range c.peers {
		if isVouchedFor[id] && listed.latest != nil {
			// The other gateway's contact can be two rounds old. A reset to 0 would delay every failover.
			listed.missedRoundCount = min(listed.missedRoundCount, minMissedRoundLimit-1)
		}
		limit := listed.getMissedRoundLimit()
		if missCount > max(answerCount, 1) || c.judge.conditions[gradeSlow].isSet {
			limit = max(limit, stalledMissedRoundLimit)
		}
		listed.isSilent = listed.isSilent || listed.missedRoundCount >= limit
	}
}

func raiseTime(times map[netip.Prefix]time.Time, prefix netip.Prefix, value time.Time) {
	if value.After(times[prefix]) {
		times[prefix] = value
	}
}

// recordAnswers updates the fields that derive from the answers of this round.
func (c *Claimer) recordAnswers() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readyPeers = nil
	var limits []int
	for id, listed := range c.peers {
		if !listed.isSilent {
			limits = append(limits, listed.getMissedRoundLimit())
		}
		if listed.missedRoundCount > 0 {
			continue
		}
		if listed.latest.IsReady {
			c.readyPeers = append(c.readyPeers, id)
		}
		for prefix, peerClaim := range listed.latest.Claims {
			raiseTime(c.peerHookTimes, prefix, peerClaim.EndTime)
			raiseTime(c.latestClaimTimes, prefix, peerClaim.SuccessTime)
		}
		for prefix, claimTime := range listed.latest.LostClaimTimes {
			raiseTime(c.latestClaimTimes, prefix, claimTime)
		}
	}
	// If most peers answer late, the agents' answers are late as well.
	if c.extraContactAge = 0; len(limits) > 0 {
		slices.Sort(limits)
		c.extraContactAge = time.Duration(limits[(len(limits)-1)/2]-minMissedRoundLimit) * roundInterval
	}
}
