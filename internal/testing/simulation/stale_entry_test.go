package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// The catalog is recovered from a replica that has missed the deletion. The VM's voters then return with their tombstones.
func TestRecoveredCatalogDropsVMWhoseVotersHaveDeletedIt(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		survivor, others := c.ListHosts()[0], c.ListHosts()[1:]
		survivor.Isolate()
		time.Sleep(2 * time.Second)
		c.RequireNoError(others[0].DeleteVM(subjectVM))
		for _, host := range others {
			host.Crash()
		}
		survivor.EndIsolation()
		time.Sleep(gossipTimeout)
		c.RequireNoError(getError(CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true})))
		for _, host := range others {
			host.Start()
		}
		time.Sleep(ConvergenceTimeout)
		listing, err := CallAPI(survivor, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
		c.RequireNoError(err)
		if len(listing.Vms) > 0 {
			t.Fatalf("the VMs are %v, expected none", listing.Vms)
		}
		c.WaitUntilConverged()
	})
}

// recoverCatalogWithoutSuccessor returns the only VM that remains. The catalog's survivor has missed the deletion of
// subjectVM, and the creation of successorName at the same address.
func recoverCatalogWithoutSuccessor(c *Cluster, successorName string) *evacv1.VM {
	const address = "10.200.7.7"
	survivor, others := c.ListHosts()[0], c.ListHosts()[1:]
	c.RequireNoError(survivor.CreateVM(&evacv1.VMSpec{Name: subjectVM, Address: address}))
	c.WaitUntilConverged()
	survivor.Isolate()
	time.Sleep(2 * time.Second)
	c.RequireNoError(others[0].DeleteVM(subjectVM))
	c.RequireNoError(others[0].CreateVM(&evacv1.VMSpec{Name: successorName, Address: address}))
	for _, host := range others {
		host.Crash()
	}
	survivor.EndIsolation()
	time.Sleep(gossipTimeout)
	c.RequireNoError(getError(CallAPI(survivor, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{})))
	for _, host := range others {
		host.Start()
	}
	time.Sleep(ConvergenceTimeout)
	listing, err := CallAPI(survivor, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
	if c.RequireNoError(err); len(listing.Vms) != 1 {
		c.t.Fatalf("the VMs are %v, expected only the successor", listing.Vms)
	}
	return listing.Vms[0]
}

func TestRecoveredEntryOfDeletedVMDoesNotDisplaceItsSuccessor(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		if vm := recoverCatalogWithoutSuccessor(c, subjectVM); vm.Spec.Name != subjectVM || vm.State != evacv1.VMState_VM_STATE_RUNNING {
			t.Errorf("the successor is %v, expected that it runs as %s", vm, subjectVM)
		}
	})
}

func TestRecoveredEntryOfDeletedVMTakesNoAddressFromAnotherName(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		vm := recoverCatalogWithoutSuccessor(c, "other")
		if vm.State != evacv1.VMState_VM_STATE_RUNNING || vm.Address != vm.Spec.Address {
			t.Errorf("the successor is %v, expected that it runs at its address", vm)
		}
	})
}

// The first VM's hosts stay down, so nothing proves its deletion. The successor is created on other hosts.
func TestUnconfirmedEntryYieldsNameAndAddressToAVMWithAMajority(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		spec := &evacv1.VMSpec{Name: subjectVM, Address: "10.200.7.7"}
		survivor, catalogHosts, firstHosts := c.ListHosts()[0], c.ListHosts()[1:5], c.ListHosts()[5:]
		c.RequireNoError(survivor.CreateVM(spec))
		c.WaitUntilConverged()
		survivor.Crash()
		c.RequireNoError(catalogHosts[0].DeleteVM(subjectVM))
		secondHosts := []*Host{c.AddHost(), c.AddHost(), c.AddHost()}
		setCordoned(c, true, firstHosts...)
		time.Sleep(time.Second)
		c.RequireNoError(catalogHosts[0].CreateVM(spec))
		successor, err := catalogHosts[0].GetVM(subjectVM)
		c.RequireNoError(err)
		for _, host := range c.ListRunningHosts() {
			host.Crash()
		}
		survivor.Start()
		time.Sleep(gossipTimeout)
		c.AllowLostChanges()
		requireRecovery(c, "")
		for _, host := range secondHosts {
			host.Start()
		}
		time.Sleep(ConvergenceTimeout)
		vm, err := secondHosts[0].GetVM(subjectVM)
		if c.RequireNoError(err); vm.Id != successor.Id || vm.Address != spec.Address || vm.State != evacv1.VMState_VM_STATE_RUNNING {
			t.Errorf("the VM is %v, expected that %s runs at %s", vm, successor.Id, spec.Address)
		}
	})
}
