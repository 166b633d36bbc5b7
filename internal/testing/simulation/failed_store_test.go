package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
)

func TestGuestLeavesLiveWhenRaftStoreOfItsHostFails(t *testing.T) {
	for _, fault := range fullLogFaults {
		t.Run(fmt.Sprint("at-sync=", fault.IsLogFullAtSync), func(t *testing.T) {
			RunCluster(t, Options{HostCount: 5, GroupSize: 5}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				owner := getVMHosts(c, subjectVM).owner
				other := listOtherHosts(c, owner)[0]
				vm, err := other.GetVM(subjectVM)
				c.RequireNoError(err)
				owner.SetStorageFault(fault)
				_ = other.IncrementLabel(vm) // It only causes a write to the store.
				time.Sleep(30 * time.Second)
				events, err := other.ListEvents(subjectVM)
				c.RequireNoError(err)
				isMigration := func(event *evacv1.Event) bool { return event.Type == string(vmrecord.EventMigrated) }
				if !slices.ContainsFunc(events, isMigration) || owner.IsRunning() {
					t.Errorf("the events are %v, and IsRunning of %s is %t; expected a migration and an exit", events, owner.Name, owner.IsRunning())
				}
				restoreCluster(c)
			})
		})
	}
}
