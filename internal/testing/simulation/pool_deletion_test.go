package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

func TestPoolIsNotDeletedUnderAVMThatStartsToUseItsPublicAddress(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3, GatewayCount: 1, GroupSize: 3, HasGatewayZones: true}, func(t *testing.T, c *Cluster) {
		hosts := c.ListRunningHosts()
		for round := range 40 {
			name, prefix, isUpdate := fmt.Sprint("vm-", round), fmt.Sprintf("10.200.%d.0/26", 1+round), round%2 == 1
			_, err := CallAPI(hosts[0], (*apiserver.Server).CreateAddressPools, &evacv1.CreateAddressPoolsRequest{
				Zone: "zone-0", Prefix: prefix, PublicAddresses: []string{fmt.Sprint("203.0.113.", 1+round)},
			})
			c.RequireNoError(err)
			c.AllowDeletion(name)
			private := &evacv1.VMSpec{Name: name, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: 4096, Address: fmt.Sprintf("10.200.%d.5", 1+round)}
			public := proto.CloneOf(private)
			public.Publish = []string{"tcp/443"}
			if isUpdate {
				_, err = CallAPI(hosts[0], (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: private, Stopped: true})
				c.RequireNoError(err)
			}
			var deletion sync.WaitGroup
			var deletionErr error
			deletion.Go(func() {
				time.Sleep(time.Duration(round/2*(round/2)) * 50 * time.Microsecond)
				_, deletionErr = CallAPI(hosts[1], (*apiserver.Server).DeleteAddressPools, &evacv1.DeleteAddressPoolsRequest{Prefix: prefix})
			})
			if isUpdate {
				_, err = CallAPI(hosts[0], (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: public})
			} else {
				_, err = CallAPI(hosts[0], (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: public, Stopped: true})
			}
			deletion.Wait()
			vm, _ := hosts[0].GetVM(name)
			isPublished := len(vm.GetSpec().GetPublish()) > 0
			if isPublished != (err == nil) || isPublished && (deletionErr == nil || len(vm.Endpoints) == 0) {
				t.Fatalf("round %d: the change has returned %v and the deletion %v, and the VM is %v", round, err, deletionErr, vm)
			}
			// A refused deletion leaves the pool open.
			if deletionErr != nil {
				public.Name, public.Address = name+"-later", fmt.Sprintf("10.200.%d.6", 1+round)
				_, err = CallAPI(hosts[0], (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: public, Stopped: true})
				c.RequireNoError(err)
			}
		}
	})
}
