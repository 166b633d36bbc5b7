package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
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
