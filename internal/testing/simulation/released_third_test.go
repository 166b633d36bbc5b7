package simulation

import (
	"testing"
	"time"

	"evac/internal/testing/knownbug"
)

// Three hosts cannot have this beside TestDrainedHostOfThreeIsReleasedWithoutVotes; see journal/consensus/crash-beside-released-host.md.
func TestRunningReleasedHostKeepsQuorumWhenOneOfThreeHostsCrashes(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := getVMHosts(c, subjectVM).owner
		crashed, drained := listOtherHosts(c, owner)[0], listOtherHosts(c, owner)[1]
		drainHost(drained)
		waitUntilReleased(c, 20*time.Second, drained)
		crashed.Crash()
		time.Sleep(time.Minute)
		_, err := owner.GetVM(subjectVM)
		knownbug.ExpectFailure(t, "crash-beside-released-third-host", func(t testing.TB) {
			if err != nil || isReleased(drained) {
				t.Errorf("GetVM returned %v with 2 of 3 hosts running, and released is %t", err, isReleased(drained))
			}
		})
		crashed.Start()
		setCordoned(c, false, drained)
		restoreCluster(c)
	})
}
