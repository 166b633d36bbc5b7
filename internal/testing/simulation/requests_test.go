package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/api/evac/v1/evacv1connect"
	"evac/internal/operator/apiserver"
)

func newSubjectSpec() *evacv1.VMSpec {
	return &evacv1.VMSpec{Name: subjectVM, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes}
}

func readSubjectVM(c *Cluster, api evacv1connect.EvacServiceClient) *evacv1.VM {
	c.t.Helper()
	response, err := api.GetVM(c.t.Context(), &evacv1.GetVMRequest{Name: subjectVM})
	c.RequireNoError(err)
	return response.Vm
}

func TestDelayedRequestWithoutIDMissesLaterVM(t *testing.T) {
	for _, test := range []struct{ isConnectionReused, hasEarlierVM bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
				network, gate, other := startAPINetwork(c), &sendGate{}, c.ListHosts()[1]
				if test.hasEarlierVM {
					createVMs(c, 1)
				}
				api := network.newPlainClient(gate, c.ListHosts()[0])
				if test.isConnectionReused {
					c.RequireNoError(getError(api.ListVMs(t.Context(), &evacv1.ListVMsRequest{})))
				}
				deleteVM := func() error { return getError(api.DeleteVM(t.Context(), &evacv1.DeleteVMRequest{Name: subjectVM})) }
				release, result := gate.holdWrites(), make(chan error, 1)
				go func() { result <- deleteVM() }()
				if test.hasEarlierVM {
					c.RequireNoError(other.DeleteVM(subjectVM))
				}
				c.RequireNoError(other.CreateVM(newSubjectSpec()))
				release()
				requireErrorCode(c, connect.CodeUnavailable, <-result)
				c.WaitUntilConverged()
				c.RequireNoError(deleteVM())
			})
		})
	}
}

func TestTimelyRequestsWithoutIDSucceed(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		api := startAPINetwork(c).newPlainClient(&sendGate{}, c.ListHosts()[1])
		c.RequireNoError(getError(api.GetStatus(t.Context(), &evacv1.GetStatusRequest{})))
		createVMs(c, 1)
		time.Sleep(5 * time.Second)
		c.RequireNoError(getError(api.StopVM(t.Context(), &evacv1.StopVMRequest{Name: subjectVM})))
		for range 3 {
			c.RequireNoError(getError(api.DeleteVM(t.Context(), &evacv1.DeleteVMRequest{Name: subjectVM})))
			c.RequireNoError(getError(api.CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: newSubjectSpec()})))
		}
	})
}

func TestDelayedHostChangeIsRefused(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		gate, host := &sendGate{}, c.ListHosts()[0]
		api := startAPINetwork(c).newPlainClient(gate, host)
		time.AfterFunc(2*time.Second, gate.holdWrites())
		requireErrorCode(c, connect.CodeUnavailable, getError(api.DrainHost(t.Context(), &evacv1.DrainHostRequest{Name: host.Name})))
		requireErrorCode(c, connect.CodeNotFound, getError(api.DrainHost(t.Context(), &evacv1.DrainHostRequest{Name: host.Name, HostId: (host.GetID() + 1).String()})))
		if host.GetNode().Controller.GetState().Draining {
			t.Error("the host is draining")
		}
	})
}

func TestOutdatedPreconditionsChangeNothing(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host, ctx := c.ListHosts()[0], t.Context()
		api := startAPINetwork(c).newClient(&sendGate{}, host)
		old, changedSpec := readSubjectVM(c, api), newSubjectSpec()
		changedSpec.Priority = 1
		requireRefusals := func(expected connect.Code) {
			t.Helper()
			before := readSubjectVM(c, api)
			for _, err := range []error{
				getError(api.StopVM(ctx, &evacv1.StopVMRequest{Name: subjectVM, VmId: old.Id, Revision: old.Revision})),
				getError(api.UpdateVM(ctx, &evacv1.UpdateVMRequest{Spec: changedSpec, VmId: old.Id, Revision: old.Revision})),
				getError(api.ReplaceVM(ctx, &evacv1.ReplaceVMRequest{Spec: changedSpec, VmId: old.Id, Revision: old.Revision})),
				getError(api.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: subjectVM, VmId: old.Id, Revision: old.Revision})),
				getError(api.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: subjectVM, VmId: old.Id, Epoch: old.Epoch})),
				getError(api.CancelMigration(ctx, &evacv1.CancelMigrationRequest{Name: subjectVM, VmId: old.Id, Epoch: old.Epoch})),
			} {
				requireErrorCode(c, expected, err)
			}
			c.WaitUntilConverged()
			if after := readSubjectVM(c, api); after.Id != before.Id || after.Revision != before.Revision || after.Epoch != before.Epoch {
				t.Fatalf("the VM is %v, expected %v", after, before)
			}
		}
		c.RequireNoError(host.StopVM(subjectVM))
		c.RequireNoError(getError(api.StopVM(ctx, &evacv1.StopVMRequest{Name: subjectVM, VmId: old.Id, Revision: old.Revision})))
		c.RequireNoError(host.StartVM(subjectVM))
		requireRefusals(connect.CodeAborted)
		c.RequireNoError(host.DeleteVM(subjectVM))
		createVMs(c, 1)
		requireRefusals(connect.CodeNotFound)
	})
}

func TestConcurrentUpdatesAreAllStored(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		const updateCount = 24
		createVMs(c, 1)
		network, hosts := startAPINetwork(c), c.ListHosts()
		var updates sync.WaitGroup
		for index := range updateCount {
			api := network.newClient(&sendGate{}, hosts[index%len(hosts)])
			updates.Go(func() {
				if _, err := api.ModifyVM(t.Context(), subjectVM, func(spec *evacv1.VMSpec) { spec.Priority++ }); err != nil {
					t.Error(err)
				}
			})
		}
		updates.Wait()
		if priority := readSubjectVM(c, network.newClient(&sendGate{}, hosts[0])).Spec.Priority; priority != updateCount {
			t.Errorf("the priority is %d, expected %d", priority, updateCount)
		}
	})
}

func TestUpdateWithoutRevisionDoesNotUndoConcurrentUpdate(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		network, host := startAPINetwork(c), c.ListHosts()[0]
		shared := network.newClient(&sendGate{}, host)
		for _, clients := range [][2]evacv1connect.EvacServiceClient{{shared, shared}, {network.newPlainClient(&sendGate{}, host), shared}} {
			lateSpec, earlySpec := readSubjectVM(c, clients[0]).Spec, readSubjectVM(c, clients[1]).Spec
			c.RequireNoError(host.StopVM(subjectVM)) // It changes the revision, but not the spec.
			for range 2 {
				earlySpec.Priority++
				c.RequireNoError(getError(clients[1].UpdateVM(t.Context(), &evacv1.UpdateVMRequest{Spec: earlySpec})))
			}
			lateSpec.AntiAffinityGroup = "group"
			requireErrorCode(c, connect.CodeAborted, getError(clients[0].UpdateVM(t.Context(), &evacv1.UpdateVMRequest{Spec: lateSpec})))
		}
	})
}

func TestClientLeavesIsolatedAgent(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		network, hosts := startAPINetwork(c), c.ListHosts()
		c.Partition(hosts[0], hosts[1])
		time.Sleep(10 * time.Second)
		c.RequireNoError(getError(network.newClient(&sendGate{}, hosts[:3]...).CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: newSubjectSpec()})))
		status, err := network.newClient(&sendGate{}, hosts[:3]...).GetStatus(t.Context(), &evacv1.GetStatusRequest{})
		if c.RequireNoError(err); status.AvailableCatalogShardCount != status.CatalogShardCount {
			t.Errorf("the status has %d available shards, expected %d", status.AvailableCatalogShardCount, status.CatalogShardCount)
		}
		// Without a better agent, an isolated one answers.
		c.RequireNoError(getError(network.newClient(&sendGate{}, hosts[:2]...).ListHosts(t.Context(), &evacv1.ListHostsRequest{})))
	})
}

// No group can evaluate the revision, and the deletion would purge the groups without consensus.
func TestOutdatedDeletionKeepsVMWhoseVotersAreDown(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		caller := getAPIHost(c)
		old, err := caller.GetVM(subjectVM)
		c.RequireNoError(err)
		c.RequireNoError(caller.StopVM(subjectVM))
		for _, host := range getVMHosts(c, subjectVM).voters {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		request := &evacv1.DeleteVMRequest{Name: subjectVM, VmId: old.Id, Revision: old.Revision, AcceptDataLoss: true}
		requireErrorCode(c, connect.CodeAborted, getError(CallAPI(caller, (*apiserver.Server).DeleteVM, request)))
		restoreCluster(c)
	})
}
