package routelease

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/transport"
)

const (
	heartbeatTimeout = 2 * time.Second
	// agentRetention is how long an agent that gossip reports dead gets heartbeats after its last
	// reply. Routes therefore do not depend on gossip being right.
	agentRetention = 30 * time.Second
	// agentsPerSlot is the mean number of heartbeats that are sent at one instant. A burst to all of
	// 400 agents delayed the gateway's packets by 50 to 100 ms (journal/performance/full-wave.md).
	agentsPerSlot = 16
)

// Client keeps a gateway's Table current by sending heartbeats to the agents.
type Client struct {
	transport *transport.Transport
	members   membership.Directory
	table     *Table
	updated   chan struct{}
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	// agentCount is the length of triggers at the latest tick.
	agentCount atomic.Int64
	// failingAgents has a key for each agent whose latest heartbeat has failed.
	failingAgents sync.Map

	// mu may be acquired while the table's mutex is held.
	mu    sync.Mutex
	state GatewayState
	pools addresspool.Ranges
	// triggers holds, for each agent with a heartbeat loop, the channel that starts a heartbeat.
	triggers map[ids.HostID]chan struct{}
	// stallEndTimes holds when each agent last answered again after a failed heartbeat, without having restarted.
	stallEndTimes map[ids.HostID]time.Time
}

// StartClient starts sending heartbeats to the agents in members. An address group gets no lease in a generation below
// the result of getMinGeneration, which may be nil and must not block.
func StartClient(t *transport.Transport, members membership.Directory, getMinGeneration func(ids.GroupID) multiraft.Generation) *Client {
	c := &Client{
		transport:     t,
		members:       members,
		table:         newTable(),
		updated:       make(chan struct{}, 1),
		triggers:      make(map[ids.HostID]chan struct{}),
		stallEndTimes: make(map[ids.HostID]time.Time),
	}
	c.table.getMinGeneration, c.table.onIdlenessEnd = getMinGeneration, c.triggerHeartbeat
	StalledAgentCountMethod.Handle(t, c.countStalledAgents)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	t.HandleMessage(nudgeMessage, func(agent ids.HostID, _ []byte) { c.triggerHeartbeat(agent) })
	c.workers.Go(c.runTicks)
	return c
}

// GetTable returns the routes.
func (c *Client) GetTable() *Table { return c.table }

// Updated returns a channel, for one receiver, that is ready after a reply has been applied.
func (c *Client) Updated() <-chan struct{} { return c.updated }

// DiscoverAgent sends the first heartbeat to a new agent without waiting for the next tick. It ignores
// other members and does not block.
func (c *Client) DiscoverAgent(id ids.HostID) {
	member, _ := c.members.GetMember(id)
	c.mu.Lock()
	defer c.mu.Unlock()
	if member.Alive && member.Role == membership.RoleAgent && c.triggers[id] == nil {
		c.triggerHeartbeatLocked(id)
	}
}

// Close stops the heartbeats.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.workers.Wait()
}

func (c *Client) runTicks() {
	timer := time.NewTimer(HeartbeatInterval)
	defer timer.Stop()
	for {
		c.table.recordTick()
		members := c.members.ListMembers()
		c.mu.Lock()
		for _, member := range members {
			if member.Role == membership.RoleAgent && c.triggers[member.ID] == nil {
				c.triggerHeartbeatLocked(member.ID)
			}
		}
		c.agentCount.Store(int64(len(c.triggers)))
		c.mu.Unlock()
		timer.Reset(time.Until(workqueue.GetNextTick(time.Now())))
		select {
		case <-c.ctx.Done():
			return
		case <-timer.C:
		}
	}
}

func (c *Client) triggerHeartbeat(agent ids.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.triggerHeartbeatLocked(agent)
}

func (c *Client) triggerHeartbeatLocked(agent ids.HostID) {
	if c.ctx.Err() != nil {
		return
	}
	trigger := c.triggers[agent]
	if trigger == nil {
		trigger = make(chan struct{}, 1)
		c.triggers[agent] = trigger
		c.workers.Go(func() { c.runHeartbeats(agent, trigger) })
	}
	workqueue.Notify(trigger)
}

// getNextHeartbeatTime returns a time within HeartbeatInterval after now. The ID of agent selects a
// slot of the interval, so the heartbeats of all gateways cost the agent one wake-up. Slot 0, the
// only one of a small fleet, coincides with the agent's own tick.
func getNextHeartbeatTime(now time.Time, agent ids.HostID, agentCount int64) time.Time {
	slotCount := max(1, (agentCount+agentsPerSlot-1)/agentsPerSlot)
	offset := HeartbeatInterval / time.Duration(slotCount) * time.Duration(uint64(agent)%uint64(slotCount))
	return workqueue.GetNextTick(now.Add(-offset)).Add(offset)
}

func (c *Client) runHeartbeats(agent ids.HostID, trigger <-chan struct{}) {
	lastReply, hasFailed := time.Now(), false
	var dueTime time.Time
	timer := time.NewTimer(HeartbeatInterval)
	defer timer.Stop()
	for {
		isSkipped := false
		select {
		case <-c.ctx.Done():
			return
		case <-trigger:
		case <-timer.C:
			isSkipped = !hasFailed && c.table.canSkipHeartbeat(agent, dueTime, lastReply)
		}
		dueTime = getNextHeartbeatTime(time.Now(), agent, c.agentCount.Load())
		if timer.Reset(time.Until(dueTime)); isSkipped {
			continue
		}
		isSameSession, err := c.sendHeartbeat(agent)
		if hasFailed && isSameSession {
			c.recordStallEnd(agent)
		}
		if hasFailed = err != nil; !hasFailed {
			lastReply = time.Now()
			c.failingAgents.Delete(agent)
			continue
		}
		c.failingAgents.Store(agent, nil)
		if member, _ := c.members.GetMember(agent); !member.Alive && time.Since(lastReply) > agentRetention {
			break
		}
	}
	c.failingAgents.Delete(agent)
	c.table.removeAgent(agent)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.triggers, agent)
	delete(c.stallEndTimes, agent)
}

// sendHeartbeat reports whether the process that has answered also sent the previous reply.
func (c *Client) sendHeartbeat(agent ids.HostID) (isSameSession bool, err error) {
	sendTime, session := time.Now(), c.table.buildRequest(agent).Known.Session
	reply, err := c.callAgent(c.ctx, agent)
	if err != nil {
		return false, err
	}
	c.table.applyReply(agent, sendTime, reply)
	workqueue.Notify(c.updated)
	return reply.Current.Session == session, nil
}
