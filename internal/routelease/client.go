package routelease

import (
	"context"
	"sync"
	"time"

	"evac/internal/ids"
	"evac/internal/membership"
	"evac/internal/transport"
	"evac/internal/workqueue"
)

const (
	heartbeatTimeout = 2 * time.Second
	// agentRetention is how long an agent that gossip reports dead gets heartbeats after its last
	// reply. Routes therefore do not depend on gossip being right.
	agentRetention = 30 * time.Second
)

// Client keeps a gateway's Table current by sending heartbeats to every agent.
type Client struct {
	transport *transport.Transport
	members   membership.Directory
	table     *Table
	updated   chan struct{}
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	mu sync.Mutex
	// triggers holds, for each agent with a heartbeat loop, the channel that starts a heartbeat.
	triggers map[ids.HostID]chan struct{}
}

// StartClient starts sending heartbeats to the agents in members.
func StartClient(t *transport.Transport, members membership.Directory) *Client {
	c := &Client{
		transport: t,
		members:   members,
		table:     newTable(),
		updated:   make(chan struct{}, 1),
		triggers:  make(map[ids.HostID]chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	t.HandleMessage(nudgeMessage, func(agent ids.HostID, _ []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.triggerHeartbeatLocked(agent)
	})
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
		for _, trigger := range c.triggers {
			workqueue.Notify(trigger)
		}
		for _, member := range members {
			if member.Role == membership.RoleAgent && c.triggers[member.ID] == nil {
				c.triggerHeartbeatLocked(member.ID)
			}
		}
		c.mu.Unlock()
		// Ticks on wall-clock multiples coincide with those of liveness, which saves wake-ups.
		timer.Reset(time.Until(workqueue.GetNextTick(time.Now())))
		select {
		case <-c.ctx.Done():
			return
		case <-timer.C:
		}
	}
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

func (c *Client) runHeartbeats(agent ids.HostID, trigger <-chan struct{}) {
	lastReply := time.Now()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-trigger:
		}
		if c.sendHeartbeat(agent) == nil {
			lastReply = time.Now()
		} else if member, _ := c.members.GetMember(agent); !member.Alive && time.Since(lastReply) > agentRetention {
			break
		}
	}
	c.table.removeAgent(agent)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.triggers, agent)
}

func (c *Client) sendHeartbeat(agent ids.HostID) error {
	ctx, cancel := context.WithTimeout(c.ctx, heartbeatTimeout)
	defer cancel()
	sendTime := time.Now()
	reply, err := heartbeatMethod.Call(ctx, c.transport, agent, c.table.buildRequest(agent))
	if err != nil {
		return err
	}
	c.table.applyReply(agent, sendTime, reply)
	workqueue.Notify(c.updated)
	return nil
}
