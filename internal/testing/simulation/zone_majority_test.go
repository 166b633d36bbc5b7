package simulation

import (
	"slices"
	"testing"
	"time"

	"evac/internal/testing/knownbug"
)

func TestZoneMajorityAfterNoticeRestartsNoVMInPartition(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		revoked := getVMHosts(c, subjectVM).voters[0]
		neighbors := slices.DeleteFunc(listOtherHosts(c, revoked), func(host *Host) bool { return host.Zone != revoked.Zone })
		setCordoned(c, true, neighbors...)
		c.RequireNoError(revoked.Revoke(testNotice))
		waitUntilReleased(c, testNotice, revoked)
		var majorityZone string
		votersByZone := map[string]*Host{}
		for _, voter := range getVMHosts(c, subjectVM).voters {
			if votersByZone[voter.Zone] != nil {
				majorityZone = voter.Zone
			}
			votersByZone[voter.Zone] = voter
		}
		if delete(votersByZone, majorityZone); len(votersByZone) != 1 {
			t.Fatalf("%d zones have one voter, expected 1", len(votersByZone))
		}
		for zone, owner := range votersByZone {
			moveVM(c, subjectVM, owner)
			setCordoned(c, false, neighbors...)
			c.AllowRestart(subjectVM)
			c.BlockZonePair(zone, majorityZone)
		}
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, "zone-majority-in-partition", func(t testing.TB) {
			if bootCount := c.GetVMStats(subjectVM).BootCount; bootCount != 1 {
				t.Errorf("the VM has booted %d times, expected once", bootCount)
			}
		})
	})
}
