package routelease

import (
	"math/rand/v2"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
)

func TestHeartbeatsOfLargeFleetAreSpreadOverTheInterval(t *testing.T) {
	const agentCount = 400
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 123e6)
	burstSizes := map[time.Duration]int{}
	for range agentCount {
		agent := ids.HostID(random.Uint64())
		first := getNextHeartbeatTime(now, agent, agentCount)
		delay, period := first.Sub(now), getNextHeartbeatTime(first, agent, agentCount).Sub(first)
		if delay <= 0 || delay > HeartbeatInterval || period != HeartbeatInterval {
			t.Fatalf("agent %s has delay %v and period %v, expected at most and exactly %v", agent, delay, period, HeartbeatInterval)
		}
		if burstSizes[delay]++; burstSizes[delay] > 2*agentsPerSlot {
			t.Fatalf("over %d heartbeats are due after %v", 2*agentsPerSlot, delay)
		}
		if small := getNextHeartbeatTime(now, agent, agentsPerSlot); !small.Equal(workqueue.GetNextTick(now)) {
			t.Fatalf("agent %s of a small fleet is due at %v, expected the tick", agent, small)
		}
	}
}
