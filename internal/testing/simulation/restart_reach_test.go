package simulation

import (
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

func TestVMThatRestartsOnAHostCutFromItsDiskWrites(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		others := listOtherHosts(c, slices.Concat(hosts.voters, hosts.replicas)...)
		owner, cut, connected := others[0], others[1], others[2]
		moveVM(c, subjectVM, owner)
		// The cut host is the emptiest, and the only other open one is connected.
		c.RequireNoError(owner.CreateVM(&evacv1.VMSpec{Name: "load", MemoryBytes: 4 * DefaultMemoryBytes}))
		c.WaitUntilConverged()
		moveVM(c, "load", connected)
		setCordoned(c, true, listOtherHosts(c, cut, connected)...)
		for _, holder := range hosts.replicas {
			if holder != hosts.leader {
				c.BlockLink(cut, holder)
			}
		}
		time.Sleep(10 * time.Second)
		owner.Crash()
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		requireAcknowledgedWrite(c, subjectVM)
		time.Sleep(3 * restartLimit)
		requireBootCount(c, subjectVM, 2)
		requireAcknowledgedWrite(c, subjectVM)
	})
}
