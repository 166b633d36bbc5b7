package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/memory/standby"
)

// failRaftStore returns when the agent of host has exited.
func failRaftStore(c *Cluster, host *Host) {
	other := listOtherHosts(c, host)[0]
	host.SetStorageFault(fullLogFaults[0])
	vm, err := other.GetVM(subjectVM)
	c.RequireNoError(err)
	_ = other.IncrementLabel(vm) // It only causes a write to the store.
	for deadline := time.Now().Add(3 * time.Minute); host.IsRunning(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			c.t.Fatalf("the agent of %s outlasts its Raft store by 3 minutes", host.Name)
		}
	}
}

func TestGuestWithoutTargetIsSuspendedWhenRaftStoreFails(t *testing.T) {
	options := fullFleetOptions
	options.GroupSize = 5
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		failRaftStore(c, fillFleet(c))
		requireOutcome(c, "")
	})
}

func TestSavedStateLeavesWhenRaftStoreOfItsHolderFails(t *testing.T) {
	options := fullFleetOptions
	options.GroupSize = 5
	options.ConfigureMember = func(member *membership.Member) { member.LinkBytesPerSecond = DefaultMemoryBytes / 10 }
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		owner := fillFleet(c)
		for index := 1; index < options.HostCount; index++ { // The holder's own guest would precede the state on the link.
			updateVMSpec(c, fmt.Sprint("vm-", index), disableSuspension)
			c.AllowRestart(fmt.Sprint("vm-", index))
		}
		c.RequireNoError(owner.Revoke(time.Minute))
		c.WaitUntil(time.Minute, func() error {
			if len(listSuspendedVMs(c)) == 0 {
				return errors.New("no VM is suspended")
			}
			return nil
		})
		holder := waitForSavedCopy(c, owner, func(pinned standby.PinnedCopy) bool { return pinned.IsSealed })
		failRaftStore(c, holder)
		holder.Terminate()
		owner.Terminate()
		c.AddHost()
		requireOutcome(c, "")
	})
}
