package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
	"evac/internal/testing/knownbug"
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
		knownbug.ExpectFailure(t, "address-of-a-recovered-entry", func(t testing.TB) {
			if vm.State != evacv1.VMState_VM_STATE_RUNNING {
				t.Errorf("the successor is %v, expected that it runs", vm)
			}
		})
	})
}
