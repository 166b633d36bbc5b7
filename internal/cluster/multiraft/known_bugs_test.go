package multiraft

import (
	"testing"

	"evac/internal/testing/knownbug"
)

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
