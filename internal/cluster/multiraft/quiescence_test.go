package multiraft

import (
	"fmt"
	"testing"
	"time"
)

// holdRequest sends a request that follower keeps, because its caller is also waiting for leader.
func (c *testCluster) holdRequest(follower, leader int, timeout time.Duration) <-chan response {
	ctx, node, results := c.newContext(timeout), c.getNode(follower), make(chan response, 1)
	go func() {
		result, _ := node.serveRequest(ctx, node.host, groupRequest{Operation: operationGetInfo, Group: testGroup, PendingHosts: c.getIDs(leader)})
		results <- result
	}()
	return results
}

func TestFollowerThatHoldsARequestKeepsItsQuiescentLeader(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{holdTimeout / 4, 2 * holdTimeout} {
		t.Run(fmt.Sprint(timeout), func(t *testing.T) {
			runCluster(t, 3, 1, func(c *testCluster) {
				c.createRegister(0, 1, 2)
				c.requireQuiescence()
				leader := c.findLeader(0, 1, 2)
				follower := (leader + 1) % 3
				results := c.holdRequest(follower, leader, timeout)
				time.Sleep(electionTicks * tickInterval / 2)
				messageCount := c.countMessages()
				<-results
				time.Sleep(3 * electionTicks * tickInterval)
				if count := c.countMessages() - messageCount; count != 0 {
					c.t.Errorf("the group sent %d messages after its leader had quiesced, expected none\n%s", count, c.describeGroup())
				}
			})
		})
	}
}

func TestFollowerThatHoldsARequestReplacesACrashedQuiescentLeader(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		leader := c.findLeader(0, 1, 2)
		follower, other := (leader+1)%3, (leader+2)%3
		results := c.holdRequest(follower, leader, requestTimeout)
		time.Sleep(electionTicks * tickInterval / 2)
		c.crashHost(leader)
		c.waitUntil(2500*time.Millisecond, "another host leads", func() bool {
			host := c.getInfo(follower).Leader
			return host == c.hosts[follower].id || host == c.hosts[other].id
		})
		<-results
	})
}

func TestSingleProposalCausesNoPeriodicHeartbeat(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		leader, messageCount := c.findLeader(0, 1, 2, 3, 4), c.countMessages()
		c.incrementRegister(leader, 0)
		c.requireQuiescence()
		// Each follower gets and answers the entry, its commit and the quiescence.
		if count, expected := c.countMessages()-messageCount, int64(4*3*2); count > expected {
			c.t.Errorf("one proposal caused %d messages, expected at most %d", count, expected)
		}
	})
}
