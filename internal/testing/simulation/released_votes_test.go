package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/hostcontrol"
	"evac/internal/operator/apiserver"
)

func TestDrainedHostOfThreeIsReleasedWithoutVotes(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 3), c.ListHosts()
		hosts[0].GetNode().Controller.ApplyChange(hostcontrol.Change{Drain: true})
		waitUntilReleased(c, 30*time.Second, hosts[0])
		c.RequireNoError(hosts[1].CreateVM(&evacv1.VMSpec{Name: "later"}))
		if groups := hosts[0].GetNode().Groups.ListLocalGroups(); len(groups) > 0 {
			t.Errorf("the released host is a member of %d groups, expected none", len(groups))
		}
		hosts[0].Crash()
		time.Sleep(time.Second)
		// No keeper outlives a reboot, so the host needs the reports of all other voters.
		hosts[1].Crash()
		hosts[1].Start()
		waitUntilServed(c, append(names, "later"), time.Now().Add(30*time.Second), hosts[1:]...)
		hosts[0].Start()
		setCordoned(c, false, hosts[0])
		restoreCluster(c)
	})
}

func TestRemovedHostOfThreeLosesItsVotes(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 2), c.ListHosts()
		hosts[0].Terminate()
		c.WaitUntil(time.Minute, func() error {
			return getError(CallAPI(hosts[1], (*apiserver.Server).RemoveHost, &evacv1.RemoveHostRequest{Host: hosts[0].Name}))
		})
		time.Sleep(10 * time.Second)
		hosts[1].Crash()
		hosts[1].Start()
		waitUntilServed(c, names, time.Now().Add(30*time.Second), hosts[1:]...)
	})
}

// The drain cannot end, because the VM fits on no other host.
func TestUnreleasedHostOfThreeKeepsQuorumAfterCrash(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		drained := getVMHosts(c, subjectVM).owner
		others := listOtherHosts(c, drained)
		setCordoned(c, true, others...)
		drainHost(drained)
		time.Sleep(20 * time.Second)
		others[0].Crash()
		time.Sleep(time.Minute)
		if _, err := drained.GetVM(subjectVM); err != nil || isReleased(drained) {
			t.Errorf("GetVM returned %v with 2 of 3 hosts running, and released is %t", err, isReleased(drained))
		}
	})
}
