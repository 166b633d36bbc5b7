package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/operator/apiserver"
)

func TestRequestedAddressOutlivesItsVM(t *testing.T) {
	runParallelCluster(t, newSmallNetworkOptions(t, 6), func(t *testing.T, c *Cluster) {
		host := getAPIHost(c)
		createStopped := func(name, address string) (*evacv1.VM, error) {
			c.AllowDeletion(name)
			spec := &evacv1.VMSpec{Name: name, Address: address, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: 4096}
			response, err := CallAPI(host, (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec, Stopped: true})
			return response.GetVm(), err
		}
		requireAddress := func(expected string) *evacv1.VM {
			t.Helper()
			c.WaitUntilConverged()
			vm := requireUniqueRoutes(c)[subjectVM]
			if vm.GetAddress() != expected {
				t.Fatalf("the VM is %v, expected address %s", vm, expected)
			}
			return vm
		}
		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: subjectVM}))
		first, err := host.GetVM(subjectVM)
		c.RequireNoError(err)
		address := first.Address
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.Address = address })
		for requested, expected := range map[string]string{address: catalog.ErrAddressTaken.Error(), "192.0.2.1": "must be in the VM network"} {
			if _, err := createStopped("other", requested); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("a request for %s gives %v, expected %q", requested, err, expected)
			}
		}
		c.RequireNoError(host.ReplaceVM(requireAddress(address)))
		if requireAddress(address).Id == first.Id {
			t.Fatal("the VM was not replaced")
		}

		c.RequireNoError(host.DeleteVM(subjectVM))
		for index := 0; ; index++ {
			if vm, err := createStopped(fmt.Sprint("filler-", index), ""); vm.GetAddress() == address {
				t.Fatalf("VM %v has the reserved address", vm)
			} else if err != nil && strings.Contains(err.Error(), catalog.ErrNoAddresses.Error()) {
				break
			} else {
				c.RequireNoError(err)
			}
		}
		time.Sleep(time.Second)
		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: subjectVM, Address: address}))
		requireAddress(address)
	})
}
