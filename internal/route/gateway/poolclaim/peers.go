package poolclaim

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
)

const (
	pollTimeout = 10 * time.Second
	// minMissedRoundCount rounds without an answer, to this gateway or to another, make a suspect peer silent.
	minMissedRoundCount = 3
)

// peer is the local gateway's view of another gateway.
type peer struct {
	// latest is nil until the peer has answered.
	latest *report
	// isSilent stays set until the peer answers.
	isSilent bool
	// missedRoundCount is the number of rounds since the peer's latest answer, less what the contact of other gateways has excused.
	missedRoundCount int
	// answer receives the result of the pending poll, nil for an error. It is nil if no poll is pending.
	answer  chan *report
	unwatch func()
}

// waitForAnswer counts a missed round unless the pending poll succeeds before roundCtx ends.
func (p *peer) waitForAnswer(roundCtx context.Context) {
	p.missedRoundCount++
	select {
	case <-roundCtx.Done():
	case latest := <-p.answer:
		if p.answer = nil; latest != nil {
			p.latest, p.missedRoundCount, p.isSilent = latest, 0, false
		}
	}
}

// pollPeers also asks those that gossip has given up on, while they answer. A poll can outlast roundCtx, and each peer
// has at most one.
func (c *Claimer) pollPeers(ctx, roundCtx context.Context) {
	gateways := membership.ListGateways(c.config.Members)
	maps.DeleteFunc(c.peers, func(id ids.HostID, listed *peer) bool { return listed.isSilent && !slices.Contains(gateways, id) })
	for _, id := range gateways {
		if id != c.config.Transport.GetHost() && c.peers[id] == nil {
			c.peers[id] = &peer{unwatch: c.monitor.Watch(id)}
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

// fetchReport returns nil if the call fails.
func (c *Claimer) fetchReport(ctx context.Context, id ids.HostID) *report {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	latest, err := reportMethod.Call(ctx, c.config.Transport, id, struct{}{})
	if err != nil {
		return nil
	}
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
			listed.missedRoundCount = min(listed.missedRoundCount, minMissedRoundCount-1)
		}
		status := c.monitor.GetStatus(id)
		isDown := status.Failed || status.EffectiveSilence >= liveness.SuspectTimeout && missCount <= max(answerCount, 1)
		listed.isSilent = listed.isSilent || isDown && listed.missedRoundCount >= minMissedRoundCount
	}
}

// recordAnswers updates the fields that derive from the answers of this round.
func (c *Claimer) recordAnswers() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readyPeers = nil
	for id, listed := range c.peers {
		if listed.missedRoundCount > 0 {
			continue
		}
		if listed.latest.IsReady {
			c.readyPeers = append(c.readyPeers, id)
		}
		for prefix, peerClaim := range listed.latest.Claims {
			if peerClaim.EndTime.After(c.peerHookTimes[prefix]) {
				c.peerHookTimes[prefix] = peerClaim.EndTime
			}
		}
	}
	// If most peers answer late, the agents' answers are late as well.
	c.extraContactAge = c.config.Transport.ScaleTimeout(time.Second) - time.Second
}
