package routelease

import (
	"context"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// stallRetention is how long after its end a stall counts.
const stallRetention = time.Minute

// StalledAgentCountMethod returns the number of running agents that the called gateway has recently lost and then
// reached again. Many of them show that the gateway or its link is overloaded.
var StalledAgentCountMethod = transport.Method[struct{}, int]{Name: "routelease.stalled-agent-count", Class: linksched.ClassControl}

func (c *Client) recordStallEnd(agent ids.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stallEndTimes[agent] = time.Now()
}

func (c *Client) countStalledAgents(context.Context, ids.HostID, struct{}) (agentCount int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, endTime := range c.stallEndTimes {
		if time.Since(endTime) < stallRetention {
			agentCount++
		}
	}
	return agentCount, nil
}
