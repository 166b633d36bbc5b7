package simulation

import (
	"testing"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
)

// isolateUntilAfterHeartbeat returns when the network works again, and the other hosts see host as failed
// for almost a whole heartbeat interval.
func isolateUntilAfterHeartbeat(c *Cluster, host *Host) {
	host.IsolateBriefly()
	time.Sleep(2 * liveness.FailureTimeout)
	time.Sleep(time.Until(workqueue.GetNextTick(time.Now())) + 10*time.Millisecond)
	c.Heal()
}

func TestSilenceBeforeOwnershipEvictsNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		target := getAPIHost(c, hosts.owner, hosts.leader)
		isolateUntilAfterHeartbeat(c, target)
		c.RequireNoError(hosts.owner.MigrateVM(subjectVM, target))
		time.Sleep(restartLimit)
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

func TestStartOnHostThatHasJustReturnedIsNotEvicted(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		leader := getVMHosts(c, subjectVM).leader
		target := getAPIHost(c, leader)
		c.RequireNoError(leader.StopVM(subjectVM))
		c.WaitUntilConverged()
		setCordoned(c, true, listOtherHosts(c, target)...)
		isolateUntilAfterHeartbeat(c, target)
		c.RequireNoError(leader.StartVM(subjectVM))
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		c.WaitUntilConverged()
		events, err := leader.ListEvents(subjectVM)
		c.RequireNoError(err)
		for _, event := range events {
			if event.Type == string(vmrecord.EventEvicted) {
				t.Fatalf("the history has %v, expected no eviction", event)
			}
		}
	})
}
