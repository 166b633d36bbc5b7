package simulation

import (
	"errors"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
)

// The other two groups may be on hosts that are down. A tombstone would delete the disk when they return.
func TestUnlistedAddressGroupIsNoEvidenceAgainstDisk(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		groups, vm := getAPIHost(c).GetNode().Groups, ids.New[ids.VMID]()
		c.RequireNoError(addressrecord.Type.Create(t.Context(), groups, vm, listHostIDs(c.ListHosts()), addressrecord.Record{}))
		time.Sleep(2 * time.Minute)
		c.WaitUntilConverged()
		for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk} {
			if _, err := groups.GetGroupInfo(t.Context(), vm.GetGroup(kind)); !errors.Is(err, multiraft.ErrGroupUnknown) {
				t.Errorf("the %s group returned %v, expected ErrGroupUnknown", kind, err)
			}
		}
	})
}

// The only survivor has no disk replica, and has missed the deletion.
func TestVMThatRecoveryRevivesWithoutDiskCanBeDeletedAgain(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		survivor := getAPIHost(c, getVMHosts(c, subjectVM).replicas...)
		survivor.Isolate()
		c.RequireNoError(getAPIHost(c, survivor).DeleteVM(subjectVM))
		crashAndCopyData(listOtherHosts(c, survivor))
		c.Heal()
		time.Sleep(gossipTimeout)
		e := &episode{Cluster: c, random: c.NewRandom(0), busyNames: map[string]bool{subjectVM: true}}
		e.recoverCluster()
		for _, host := range c.ListHosts() {
			host.Start()
		}
		e.repeatLostDeletions()
		c.WaitUntilConverged()
	})
}
