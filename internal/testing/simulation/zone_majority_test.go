package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
			c.BlockZonePair(zone, majorityZone)
		}
		time.Sleep(time.Minute)
		requireFirstBootWrites(c, subjectVM)
		t.Logf("longest gap between packets: %v", c.GetVMStats(subjectVM).MaxPacketGap)
		restoreCluster(c)
	})
}

// Each partition leaves disks with two replicas in one zone when the next begins.
func TestSuccessivePartitionsBetweenZonesRestartNoVM(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9}, func(_ *testing.T, c *Cluster) {
		names, hosts := createVMs(c, 6), c.ListHosts()
		for index := range 3 {
			c.BlockZonePair(hosts[index].Zone, hosts[index+1].Zone)
			time.Sleep(20 * time.Second)
			requireFirstBootWrites(c, names...)
			c.Heal()
			time.Sleep(4 * time.Second)
		}
		restoreCluster(c)
	})
}

// requireFirstBootWrites fails unless each VM has never restarted, and has a write acknowledged within 2 s.
func requireFirstBootWrites(c *Cluster, names ...string) {
	c.t.Helper()
	for _, name := range names {
		writeCount := c.GetVMStats(name).AcknowledgedWriteCount
		requireBootCount(c, name, 1)
		c.WaitUntil(2*time.Second, func() error {
			if c.GetVMStats(name).AcknowledgedWriteCount == writeCount {
				return fmt.Errorf("VM %s stays at %d acknowledged writes", name, writeCount)
			}
			return nil
		})
	}
}
