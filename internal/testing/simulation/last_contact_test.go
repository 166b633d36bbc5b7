package simulation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/cluster/liveness"
)

// The only holder that hears the owner gets a notice. Its replica leaves at once, because two others stay, and
// its successor is incomplete when the failover timeout ends.
func TestOwnerKeepsVMWhileItsLastReachableReplicaIsReplaced(t *testing.T) {
	for step := range time.Duration(4) {
		noticeDelay := liveness.FailureTimeout - step*200*time.Millisecond
		t.Run(noticeDelay.String(), func(t *testing.T) {
			options := Options{HostCount: 9, GroupSize: 3, LinkBytesPerSecond: 2e6, Workload: BusyWorkload}
			runParallelCluster(t, options, func(_ *testing.T, c *Cluster) { revokeLastReachableHolder(c, noticeDelay) })
		})
	}
}

func revokeLastReachableHolder(c *Cluster, noticeDelay time.Duration) {
	createVMs(c, 1)
	time.Sleep(time.Second)
	// Without a write, the owner removes no replica.
	setWorkload(c, subjectVM, Workload{Interval: 15 * time.Second})
	voters := getVMHosts(c, subjectVM).voters
	owner := getAPIHost(c, voters...)
	moveVM(c, subjectVM, owner)
	setCordoned(c, true, owner)
	time.Sleep(time.Second)
	witness := voters[(slices.Index(voters, getVMHosts(c, subjectVM).leader)+1)%len(voters)]
	for _, voter := range voters {
		if voter != witness {
			c.BlockLink(owner, voter)
		}
	}
	time.Sleep(noticeDelay)
	c.RequireNoError(witness.Revoke(time.Minute))
	setCopiesStalled := func(isStalled bool) {
		for _, host := range listOtherHosts(c, voters...) {
			host.SetReplicasStalled(isStalled)
		}
	}
	time.Sleep(10 * time.Millisecond) // The removal takes about 5 ms, and the copy 40 ms.
	setCopiesStalled(true)
	time.Sleep(3 * time.Second)
	setCopiesStalled(false)
	setWorkload(c, subjectVM, IdleWorkload)
	time.Sleep(25 * time.Second)
	requireFirstBootWrites(c, subjectVM)
}
