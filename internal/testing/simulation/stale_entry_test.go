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
