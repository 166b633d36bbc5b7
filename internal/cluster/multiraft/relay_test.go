package multiraft

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestRequestsAreRelayedAroundCutLinkToLeader(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voterCount    int
		isCallerVoter bool
	}{{3, true}, {3, false}, {5, true}, {5, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runCluster(t, test.voterCount+1, 1, func(c *testCluster) {
				voters := listIndexes(test.voterCount)
				c.createRegister(voters...)
				c.requireQuiescence()
				leader, caller := c.findLeader(voters...), test.voterCount
				if test.isCallerVoter {
					caller = (leader + 1) % test.voterCount
				}
				c.network.SetBlocked(c.hosts[caller].id, c.hosts[leader].id, true)
				c.network.SetBlocked(c.hosts[leader].id, c.hosts[caller].id, true)
				// The later requests follow the caller's suspicion of the leader.
				for value := range 8 {
					startTime := time.Now()
					if c.incrementRegister(caller, value); time.Since(startTime) > time.Second {
						c.t.Errorf("proposal %d took %v, expected at most 1s", value, time.Since(startTime))
					}
				}
				if err := c.getNode(caller).ForceRecover(c.newContext(time.Minute), testGroup, nil); !errors.Is(err, ErrHasQuorum) {
					c.t.Errorf("ForceRecover returned %v, expected ErrHasQuorum", err)
				}
			})
		})
	}
}

func TestSlowCommitIsNotProposedAgainThroughRelay(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.incrementRegister(3, 0)
		c.requireQuiescence()
		expectedIndex := c.getReport(0).Last.Index + 1
		for index := range 3 {
			c.setFaultInjector(index, func(operation errorfs.Op) error {
				if isSync(operation) {
					time.Sleep(900 * time.Millisecond)
				}
				return nil
			})
		}
		c.incrementRegister(3, 1)
		if index := c.getReport(0).Last.Index; index != expectedIndex {
			c.t.Errorf("the last log index is %d, expected %d", index, expectedIndex)
		}
		for index := range 3 {
			c.setFaultInjector(index, nil)
		}
		c.requireQuiescence()
	})
}
