package multiraft

import (
	"testing"

	"evac/internal/testing/knownbug"
)

func TestRecoveryBesideRunningMajorityLosesNoCommit(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2)
		c.requireQuiescence()
		c.network.Isolate(c.hosts[2].id)
		recoveryErr := c.getNode(2).ForceRecover(c.newContext(requestTimeout), testGroup, c.getIDs(2))
		c.incrementRegister(0, 0)
		c.network.Heal()
		value, err := register.Read(c.newContext(requestTimeout), c.getNode(2), testVM)
		c.requireSuccess(err)
		knownbug.ExpectFailure(t, "recovery-beside-running-majority", func(t testing.TB) {
			if value != 1 {
				t.Errorf("the value is %d after a recovery that returned %v, expected the acknowledged 1", value, recoveryErr)
			}
		})
	})
}

func TestMajorityWithRestartedVoterIsAvailable(t *testing.T) {
	t.Parallel()
	runCluster(t, 5, 1, func(c *testCluster) {
		c.createRegister(0, 1, 2, 3, 4)
		c.requireQuiescence()
		for _, index := range []int{2, 3, 4} {
			c.crashHost(index)
		}
		c.startHost(2)
		knownbug.ExpectFailure(t, "restart-beside-two-lost-voters", func(t testing.TB) {
			if _, err := register.Read(c.newContext(requestTimeout), c.getNode(0), testVM); err != nil {
				t.Errorf("a read with three of five voters running returned %v", err)
			}
		})
	})
}
