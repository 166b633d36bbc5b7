package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The owner has no replica, and misses the deletion. No voter is left to tell it.
func TestGuestOfVMDeletedWithoutItsGroupEndsWhenItsHostReturns(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		owner := c.ListHosts()[0]
		c.RequireNoError(owner.SetGroupSize(3))
		createVMs(c, 1)
		setCordoned(c, false, owner)
		moveVM(c, subjectVM, owner)
		setCordoned(c, true, owner)
		time.Sleep(restartLimit)
		voters := getVMHosts(c, subjectVM).voters
		if slices.Contains(voters, owner) {
			t.Fatalf("%s is a voter, expected only the three other hosts", owner.Name)
		}
		owner.Isolate()
		for _, host := range voters {
			host.Terminate()
		}
		time.Sleep(restartLimit)
		c.RequireNoError(getAPIHost(c, owner).DeleteVM(subjectVM))
		time.Sleep(restartLimit)
		c.Heal()
		c.WaitUntil(3*time.Minute, func() error {
			if instances := owner.GetNode().Supervisor.ListInstances(); len(instances) > 0 {
				return fmt.Errorf("%s has %d guests, expected none", owner.Name, len(instances))
			}
			return nil
		})
	})
}
