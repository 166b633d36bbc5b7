package multiraft

import (
	"fmt"
	"testing"
	"time"
)

// The old copy has led alone for several terms, and has committed more entries than the current history.
func TestSoleVoterFromOldCopyDoesNotDisplaceCurrentHistory(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]int{{0, 1}, {0, 1, 2}, {1, 2, 3}} {
		for _, isolatedStartCount := range []int{0, 8} {
			t.Run(fmt.Sprint(voters, isolatedStartCount), func(t *testing.T) {
				t.Parallel()
				runCluster(t, 4, 1, func(c *testCluster) {
					c.createRegister(0)
					c.requireQuiescence()
					old := c.copyDisk(0)
					c.setMembers(0, voters...)
					c.incrementRegister(1, 0)
					c.requireQuiescence()
					c.crashHost(0)
					c.hosts[0].fs = old
					for index := range isolatedStartCount {
						c.network.Isolate(c.hosts[0].id)
						c.startHost(0)
						_, err := register.Propose(c.newContext(requestTimeout), c.getNode(0), testVM, swapCommand{100 * index, 100 * (index + 1)})
						c.requireSuccess(err)
						c.crashHost(0)
					}
					c.network.Heal()
					c.startHost(0)
					c.setMembers(0, 0, 1, 2)
					for index := range c.hosts {
						c.incrementRegister(index, index+1)
					}
					c.waitUntilSettled(len(c.hosts)+1, 0, 1, 2)
				})
			})
		}
	}
}

func TestRestartedSoleVoterServesAndGrowsBesideDeadAgent(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, 1, func(c *testCluster) {
		c.createRegister(0)
		c.incrementRegister(0, 0)
		c.crashHost(3)
		c.rollBackHost(0, c.copyDisk(0))
		start := time.Now()
		c.incrementRegister(0, 1)
		if elapsed := time.Since(start); elapsed > witnessTimeout+time.Second {
			c.t.Errorf("the first proposal took %v, expected about %v", elapsed, witnessTimeout)
		}
		c.requireSuccess(c.getNode(0).SetMembers(c.newContext(time.Second), testGroup, c.getIDs(0, 1, 2)))
	})
}
