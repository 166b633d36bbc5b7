package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/transport/simnet"
)

// delayRequests makes the hosts serve each request after delay, and counts their requests.
func delayRequests(c *testCluster, delay time.Duration, indexes ...int) *atomic.Int64 {
	var callCount atomic.Int64
	for _, index := range indexes {
		node := c.getNode(index)
		requestMethod.Handle(node.config.Transport, func(ctx context.Context, from ids.HostID, request groupRequest) (response, error) {
			callCount.Add(1)
			if err := workqueue.Sleep(ctx, delay); err != nil {
				return response{}, err
			}
			return node.serveRequest(ctx, from, request)
		})
	}
	return &callCount
}

func TestLateAnswersCauseOnlyTheBudgetedExtraCalls(t *testing.T) {
	t.Parallel()
	const requestCount, delaySeconds = 1000, 3
	runCluster(t, 6, 1, func(c *testCluster) {
		voters, caller := listIndexes(5), c.getNode(5)
		c.createRegister(voters...)
		c.incrementRegister(5, 0)
		callCount := delayRequests(c, delaySeconds*time.Second, voters...)
		var lookupCount atomic.Int64
		caller.config.Locate = func(context.Context, ids.GroupID) []ids.HostID { lookupCount.Add(1); return nil }
		ctx := c.newContext((delaySeconds + 1) * time.Second)
		c.requireSuccess(workqueue.RunForEach(listIndexes(requestCount), func(int) error {
			_, err := caller.GetGroupInfo(ctx, testGroup)
			return err
		}))
		if count, limit := callCount.Load(), int64(requestCount+hedgeBurstCount+(delaySeconds+1)*hedgesPerSecond); count > limit {
			t.Errorf("%d requests caused %d calls, expected at most %d", requestCount, count, limit)
		}
		if count, limit := lookupCount.Load(), int64(optionalLookupBurstCount+(delaySeconds+1)*optionalLookupsPerSecond); count > limit {
			t.Errorf("%d requests caused %d lookups, expected at most %d", requestCount, count, limit)
		}
	})
}

func TestRequestsFindTheNextLeaderBeyondTheBudget(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		voters := listIndexes(5)
		c.createRegister(voters...)
		c.incrementRegister(0, 0)
		leader := c.findLeader(voters...)
		caller := c.getNode((leader + 1) % len(voters))
		c.network.Isolate(c.hosts[leader].id)
		ctx := c.newContext(3 * time.Second)
		c.requireSuccess(workqueue.RunForEach(listIndexes(4*hedgeBurstCount), func(int) error {
			_, err := caller.GetGroupInfo(ctx, testGroup)
			return err
		}))
	})
}

func TestHostThatLosesPacketsTicksManyGroupsLessOften(t *testing.T) {
	t.Parallel()
	const groupCount, lossSeconds = 2 * maxUnthrottledReplicaCount, 4
	runCluster(t, 5, 1, func(c *testCluster) {
		voters := listIndexes(5)
		forEachGroup := func(timeout time.Duration, call func(context.Context, ids.VMID) error) {
			ctx := c.newContext(timeout)
			c.requireSuccess(workqueue.RunForEach(listIndexes(groupCount), func(index int) error { return call(ctx, ids.VMID(index+1)) }))
		}
		forEachGroup(requestTimeout, func(ctx context.Context, vm ids.VMID) error {
			return register.Create(ctx, c.getNode(0), vm, c.getIDs(voters...), 0)
		})
		// Connections fail altogether in an overload, so that no group can quiesce.
		for _, h := range c.hosts {
			c.network.SetSlowdown(h.id, simnet.Slowdown{LossFraction: 0.4})
			c.network.BlockConnections(h.id)
			h.node.postTask(func() {
				for _, r := range h.node.replicas {
					h.node.queueWake(r)
				}
			})
		}
		time.Sleep(15 * time.Second)
		initialCount := c.countMessages()
		time.Sleep(lossSeconds * time.Second)
		// The rate is about 16 at the normal tick interval.
		if rate := (c.countMessages() - initialCount) / lossSeconds / groupCount / 5; rate > 10 {
			t.Errorf("a replica sends %d messages per second, expected at most 10", rate)
		}
		c.network.Heal()
		forEachGroup(5*time.Second, func(ctx context.Context, vm ids.VMID) error {
			_, err := register.Read(ctx, c.getNode(0), vm)
			return err
		})
	})
}
