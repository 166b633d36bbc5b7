package simulation

import (
	"fmt"
	"testing"
	"time"

	"evac/internal/catalog"
	"evac/internal/ownership/vmrecord"
)

func TestVMEvictedBeforeItsBootMayUseReserve(t *testing.T) {
	// Each host has room for one VM, and for a second in its reserve.
	runParallelCluster(t, Options{HostCount: 4, MemoryBytes: 2 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 4)
		owner := getVMHosts(c, subjectVM).owner
		apiHost := getAPIHost(c, owner)
		c.RequireNoError(apiHost.StopVM(subjectVM))
		c.WaitUntilConverged()
		// The only host with room gets the VM and crashes before the boot commits.
		go func() { _ = apiHost.StartVM(subjectVM) }()
		for start := time.Now(); len(owner.GetNode().Supervisor.ListInstances()) == 0 && time.Since(start) < time.Second; {
			time.Sleep(20 * time.Microsecond)
		}
		owner.Crash()
		waitUntilEvent(c, subjectVM, vmrecord.EventEvicted, vmrecord.CauseHostFailure)
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		restoreCluster(c)
	})
}

// In about 1% of the runs the summary is published at once, presumably because the leadership
// arrives before the heartbeat with the notice. One postponement in four clusters therefore suffices.
func TestNewLeaderPostponesSummaryWhileVoterIsUnderNotice(t *testing.T) {
	t.Parallel()
	const clusterCount = 4
	for index := range uint64(clusterCount) {
		isPostponed := false
		RunCluster(t, Options{Seed: getFirstSeed(t) + index}, func(_ *testing.T, c *Cluster) { isPostponed = isNewLeaderPublishedLate(c) })
		if isPostponed {
			return
		}
	}
	t.Errorf("each of %d clusters published its new leader within 2 s of the notice", clusterCount)
}

// isNewLeaderPublishedLate revokes a VM's leader, and requires that the catalog learns of its successor.
func isNewLeaderPublishedLate(c *Cluster) bool {
	hosts := createVMApartFromVoters(c)
	revoked := hosts.leader.GetID()
	checkPublished := func() error {
		entry, err := (&catalog.Client{Groups: hosts.owner.GetNode().Groups}).GetEntry(c.t.Context(), subjectVM)
		if c.RequireNoError(err); entry.Leader == revoked {
			return fmt.Errorf("the catalog still has leader %s", revoked)
		}
		return nil
	}
	c.RequireNoError(hosts.leader.Revoke(2 * time.Minute))
	time.Sleep(2 * time.Second)
	isLate := getVMHosts(c, subjectVM).leader != hosts.leader && checkPublished() != nil
	c.WaitUntil(6*time.Second, checkPublished)
	return isLate
}
