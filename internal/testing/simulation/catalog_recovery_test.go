package simulation

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/durable"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/pki"
	"evac/internal/operator/apiserver"
)

// smallNetworkAddressCount is the number of VMs that fit into the network of newSmallNetworkOptions.
const smallNetworkAddressCount = 47

func newSmallNetworkOptions(t *testing.T, hostCount int) Options {
	authority, err := pki.CreateAuthority(pki.Settings{VMNetwork: netip.MustParsePrefix("10.200.0.0/26"), GroupSize: 3})
	if err != nil {
		t.Fatal(err)
	}
	return Options{
		HostCount: hostCount, ZoneCount: 1, GroupSize: 3, MemoryBytes: 32 << 20, DiskBytes: 16 << 20,
		ConfigureNode: func(_ *Host, config *agent.NodeConfig) { config.Authority = authority },
	}
}

// listNamesInShard returns count names that are in the catalog shard of name.
func listNamesInShard(name string, count int) (names []string) {
	for index := 0; len(names) < count; index++ {
		if other := fmt.Sprintf("other-%d", index); catalog.GetShard(other) == catalog.GetShard(name) {
			names = append(names, other)
		}
	}
	return names
}

func listShardHosts(c *Cluster, name string) []*Host {
	return slices.DeleteFunc(c.ListRunningHosts(), func(host *Host) bool {
		_, hasReplica := host.GetNode().Groups.GetLocalInfo(catalog.GetShard(name).GetGroup())
		return !hasReplica
	})
}

// requireUniqueRoutes returns the listed VMs by name, after checking that every gateway routes the address
// of each running one to it.
func requireUniqueRoutes(c *Cluster) map[string]*evacv1.VM {
	c.t.Helper()
	response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
	c.RequireNoError(err)
	vms, names := map[string]*evacv1.VM{}, map[string]string{}
	for _, vm := range response.Vms {
		if other := names[vm.Address]; other != "" {
			c.t.Errorf("VMs %s and %s both have address %s", other, vm.Spec.Name, vm.Address)
		}
		if vms[vm.Spec.Name], names[vm.Address] = vm, vm.Spec.Name; vm.State == evacv1.VMState_VM_STATE_RUNNING {
			c.RequireNoError(checkRoute(c, vm))
		}
	}
	return vms
}

func checkRoute(c *Cluster, vm *evacv1.VM) error {
	for _, g := range c.gateways {
		if route, _ := g.client.GetTable().GetRoute(netip.MustParseAddr(vm.Address)); route.VM.String() != vm.Id {
			return fmt.Errorf("address %s leads to VM %s, expected %s", vm.Address, route.VM, vm.Id)
		}
	}
	return nil
}

// crashCatalogSurvivor crashes host 0 of runClusterWithSeparateCatalog, and returns the hosts that then
// have the catalog.
func crashCatalogSurvivor(c *Cluster) []*Host {
	hosts := c.ListHosts()
	setCordoned(c, false, hosts[1:5]...) // Otherwise a spot host succeeds one that the new host displaces.
	hosts[0].Crash()
	catalogHosts := append(slices.Clone(hosts[1:5]), c.AddHost())
	c.WaitUntilConverged()
	time.Sleep(5 * time.Second)
	setCordoned(c, true, catalogHosts...)
	return catalogHosts
}

// loseCatalogHosts leaves the catalog to the replica that crashCatalogSurvivor has stopped.
func loseCatalogHosts(c *Cluster, lost []*Host) {
	for _, host := range lost {
		host.Crash()
	}
	if hosts := listShardHosts(c, subjectVM); len(hosts) > 0 {
		c.t.Fatalf("%s has a replica of the VM's shard, expected only the stopped survivor", hosts[0].Name)
	}
	c.ListHosts()[0].Start()
	time.Sleep(gossipTimeout)
}

func TestCreateDuringCatalogRecoveryGetsNoUsedNameOrAddress(t *testing.T) {
	for _, reportDelay := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprint("delay=", reportDelay), func(t *testing.T) { createDuringCatalogRecovery(t, reportDelay) })
	}
}

// createDuringCatalogRecovery keeps the hosts of an existing VM from reporting it for reportDelay.
func createDuringCatalogRecovery(t *testing.T, reportDelay time.Duration) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		caller, lost := c.ListHosts()[5], crashCatalogSurvivor(c)
		createVMs(c, 1)
		original := requireUniqueRoutes(c)[subjectVM]
		loseCatalogHosts(c, lost)
		if reportDelay > 0 {
			for range 3 {
				caller = c.AddHost()
			}
			reporters, others := listHostIDs(c.ListHosts()[5:8]), listHostIDs(listOtherHosts(c, c.ListHosts()[5:8]...))
			c.blockTraffic(reporters, others)
			c.blockTraffic(others, reporters)
			time.AfterFunc(reportDelay, c.Heal)
		}
		var creations errgroup.Group
		for _, name := range append(listNamesInShard(subjectVM, 1), subjectVM) {
			creations.Go(func() (err error) {
				for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
					if err = caller.CreateVM(&evacv1.VMSpec{Name: name}); err == nil {
						break
					}
				}
				return err
			})
		}
		requireRecovery(c, "")
		c.RequireNoError(creations.Wait())
		other, err := caller.GetVM(listNamesInShard(subjectVM, 1)[0])
		c.RequireNoError(err)
		if id := getSubjectID(c).String(); id != original.Id || other.Address == original.Address {
			t.Fatalf("the name of VM %s at %s leads to VM %s, and the other VM has address %s", original.Id, original.Address, id, other.Address)
		}
		restoreCluster(c)
		if vms := requireUniqueRoutes(c); len(vms) != 2 {
			t.Errorf("the VMs are %v, expected two", vms)
		}
		requireBootCount(c, subjectVM, 1)
	})
}

// The catalog's survivor missed the creation, and the VM's groups have one survivor with a current disk.
func TestVMMissingFromRecoveredCatalogIsRecoverable(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		lost := crashCatalogSurvivor(c)
		createVMs(c, 1)
		for _, host := range slices.Concat(lost, c.ListHosts()[6:8]) {
			host.EraseData()
		}
		for _, host := range c.ListHosts() {
			host.Start()
		}
		time.Sleep(gossipTimeout)
		requireRecovery(c, "")
		time.Sleep(time.Minute)
		requireRecovery(c, subjectVM)
		c.WaitUntilConverged()
	})
}

// The survivor has the registration of the VM, but not the activation that acknowledged it.
func TestCreationThatRecoveredCatalogSeesAsUnfinishedIsKept(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		for _, host := range hosts[5:] {
			host.SetDiskStalled(true)
		}
		var creation errgroup.Group
		creation.Go(func() error { return hosts[1].CreateVM(&evacv1.VMSpec{Name: subjectVM}) })
		waitUntilPendingEntry(c, subjectVM)
		time.Sleep(100 * time.Millisecond)
		survivor := hosts[2]
		if info, _ := survivor.GetNode().Groups.GetLocalInfo(catalog.GetShard(subjectVM).GetGroup()); info.IsLeader {
			survivor = hosts[3]
		}
		survivor.Crash()
		for _, host := range hosts[5:] {
			host.SetDiskStalled(false)
		}
		c.RequireNoError(creation.Wait())
		waitUntilBootCount(c, subjectVM, 1, restartLimit)
		for _, host := range hosts {
			host.Crash()
		}
		survivor.Start()
		time.Sleep(gossipTimeout)
		requireRecovery(c, "")
		time.Sleep(2 * time.Minute)
		restoreCluster(c)
	})
}

func TestCatalogWithoutSurvivorIsRebuiltFromVMGroups(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		names, caller := createVMs(c, 4), c.ListHosts()[5]
		setting := catalog.Setting[int]{Name: "test"}
		_, err := setting.Update(t.Context(), c.ListHosts()[0].GetNode().API.Catalog, func(int) (int, error) { return 7, nil })
		c.RequireNoError(err)
		before := requireUniqueRoutes(c)
		for _, host := range c.ListHosts()[:5] {
			host.EraseData()
			host.Start()
		}
		if response, err := CallAPI(caller, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{}); err == nil {
			t.Errorf("ListVMs returned %v without a catalog", response)
		}
		if groups := requireRecovery(c, ""); len(groups) != catalog.ShardCount {
			t.Errorf("groups %v were rebuilt, expected every shard", groups)
		}
		c.WaitUntilConverged()
		after := requireUniqueRoutes(c)
		for _, name := range names {
			if after[name].GetId() != before[name].Id || after[name].Address != before[name].Address || after[name].BootId != before[name].BootId {
				t.Errorf("VM %s is %v, expected the ID, address and boot of %v", name, after[name], before[name])
			}
		}
		if value, err := setting.Read(t.Context(), caller.GetNode().API.Catalog); value != 7 {
			t.Errorf("the setting is %d with error %v, expected 7", value, err)
		}
	})
}

func TestPartialListNamesUnavailableShards(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		names := createVMs(c, 8)
		for _, host := range listShardHosts(c, subjectVM)[:3] {
			host.Crash()
		}
		time.Sleep(restartLimit)
		response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{AllowPartial: true})
		c.RequireNoError(err)
		for _, name := range names {
			isListed := slices.ContainsFunc(response.Vms, func(vm *evacv1.VM) bool { return vm.Spec.Name == name })
			if isListed == slices.Contains(response.UnavailableCatalogShards, int32(catalog.GetShard(name))) || isListed && name == subjectVM {
				t.Errorf("VM %s of shard %d is listed: %t; the unavailable shards are %v", name, catalog.GetShard(name), isListed, response.UnavailableCatalogShards)
			}
		}
	})
}

// Every host is lost. New hosts rebuild an empty catalog and give the VM's name and address to other VMs.
func TestReturningVMYieldsNameAndAddressAndKeepsDisk(t *testing.T) {
	runParallelCluster(t, newSmallNetworkOptions(t, 3), func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		original := requireUniqueRoutes(c)[subjectVM]
		c.AllowDeletion(subjectVM) // The cluster converges without it.
		for _, host := range c.ListHosts() {
			host.Crash()
		}
		for range 3 {
			c.AddHost()
		}
		time.Sleep(gossipTimeout)
		requireRecovery(c, "")
		for _, name := range append(listNamesInShard(subjectVM, 3), subjectVM) {
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: name}))
		}
		c.WaitUntilConverged()
		successors := requireUniqueRoutes(c)
		for _, host := range c.ListHosts() {
			host.Start()
		}
		for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(time.Millisecond) {
			for _, vm := range successors {
				c.RequireNoError(checkRoute(c, vm))
			}
		}
		c.WaitUntilConverged()
		status, err := CallAPI(getAPIHost(c), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
		if err != nil || len(status.ConflictedVms) != 1 || !strings.HasPrefix(status.ConflictedVms[0], subjectVM+"-conflict-") {
			t.Fatalf("status is %v with error %v, expected one renamed VM", status, err)
		}
		newName := status.ConflictedVms[0]
		waitUntilEvent(c, newName, vmrecord.EventConflict, vmrecord.CauseRecovery)
		waitUntilState(c, newName, evacv1.VMState_VM_STATE_STOPPED, original.Address, time.Second)
		c.RequireNoError(getAPIHost(c).StartVM(newName))
		c.WaitUntilConverged() // It verifies every acknowledged write.
		if vms := requireUniqueRoutes(c); vms[newName].Id != original.Id || vms[subjectVM].BootId != successors[subjectVM].BootId {
			t.Errorf("the VMs are %v, expected the original as %s and an undisturbed %s", vms, newName, subjectVM)
		}
	})
}

func TestOneRequestRecoversCatalogAndVMsInParallel(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, MemoryBytes: 32 << 20}, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		setCordoned(c, true, hosts[3:]...)
		for index := range 10 {
			c.RequireNoError(hosts[0].CreateVM(&evacv1.VMSpec{Name: fmt.Sprintf("vm-%d", index)}))
		}
		setCordoned(c, false, hosts[3:]...)
		c.WaitUntilConverged()
		for name := range requireUniqueRoutes(c) {
			c.AllowRestart(name)
		}
		// Host 2 is alone in its zone, so it has a replica of every disk.
		for _, host := range listOtherHosts(c, hosts[2]) {
			host.Crash()
			c.AddHost()
		}
		time.Sleep(gossipTimeout)
		for _, expectedCount := range []int{10, 0} {
			start := time.Now()
			response, err := CallAPI(hosts[2], (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{All: true})
			if err != nil || len(response.Failures) > 0 || len(response.RecoveredVms) != expectedCount || time.Since(start) > 20*time.Second {
				t.Fatalf("the recovery returned %v and error %v after %v, expected %d VMs within 20s", response, err, time.Since(start), expectedCount)
			}
			restoreCluster(c)
		}
		if count := countEvents(c, subjectVM, vmrecord.EventRecovered); count != 1 {
			t.Errorf("the VM has %d recovered events, expected 1", count)
		}
	})
}

func TestNetworkCanBeFilledAndRefilled(t *testing.T) {
	runParallelCluster(t, newSmallNetworkOptions(t, 3), func(t *testing.T, c *Cluster) {
		host, names := getAPIHost(c), listNamesInShard(subjectVM, smallNetworkAddressCount)
		createStopped := func(name string) error {
			spec := &evacv1.VMSpec{Name: name, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes}
			_, err := CallAPI(host, (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec, Stopped: true})
			return err
		}
		var creations errgroup.Group
		creations.SetLimit(8)
		for _, name := range names {
			creations.Go(func() error { return createStopped(name) })
		}
		c.RequireNoError(creations.Wait())
		if err := createStopped("excess"); !errors.Is(err, catalog.ErrNoAddresses) {
			t.Errorf("a create in the full network returned %v, expected ErrNoAddresses", err)
		}
		c.RequireNoError(errors.Join(host.DeleteVM(names[len(names)-1]), createStopped("excess")))
		c.WaitUntilConverged()
		if count := len(requireUniqueRoutes(c)); count != smallNetworkAddressCount {
			t.Errorf("%d VMs are listed, expected %d", count, smallNetworkAddressCount)
		}
	})
}

// startWithOnlyDisks starts crashed hosts under new IDs, with nothing but their disk replicas.
func startWithOnlyDisks(c *Cluster, holders []*Host) {
	for _, host := range holders {
		data := host.CopyData()
		names, err := data.List(dataDirectory)
		for _, name := range names {
			if name != "disks" {
				err = errors.Join(err, data.RemoveAll(data.PathJoin(dataDirectory, name)))
			}
		}
		c.RequireNoError(errors.Join(err, durable.SyncDirectory(data, dataDirectory)))
		host.ReplaceData(data)
		host.Start()
	}
}

func TestVMThatNeverRanIsRecoveredFromUnwrittenReplicas(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(_ *testing.T, c *Cluster) {
		spec := &evacv1.VMSpec{Name: subjectVM, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: DefaultDiskBytes}
		c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec, Stopped: true})))
		time.Sleep(5 * time.Second)
		holders := c.ListHosts()[5:]
		crashAndCopyData(holders)
		time.Sleep(gossipTimeout)
		startWithOnlyDisks(c, holders)
		time.Sleep(5 * time.Minute)
		requireRecovery(c, subjectVM)
		c.RequireNoError(getAPIHost(c).StartVM(subjectVM))
		waitUntilBootCount(c, subjectVM, 1, time.Minute)
		c.WaitUntilConverged()
	})
}

// The hosts of the VM's groups lose their Raft stores, and return under new IDs with their disk replicas.
func TestVMWithoutGroupsIsRecoveredFromCatalogAndDiskCopies(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		holders := c.ListHosts()[5:]
		for _, host := range holders {
			host.Crash()
		}
		time.Sleep(gossipTimeout)
		if groups, err := recoverGroups(c, subjectVM); err == nil || len(groups) > 0 {
			t.Fatalf("groups %v were rebuilt without a copy of the disk, error %v", groups, err)
		}
		startWithOnlyDisks(c, holders)
		time.Sleep(time.Minute)
		followSourceAdvice(c, recoverAll(c))
		waitUntilEvent(c, subjectVM, vmrecord.EventRecovered, vmrecord.CauseRecovery)
		c.WaitUntilConverged()
	})
}

func TestGuestThatOutlivesItsGroupsAndCatalogCanBeDeleted(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner := c.AddHost()
		for c.WaitUntilConverged(); slices.Contains(slices.Concat(listShardHosts(c, subjectVM), getVMHosts(c, subjectVM).voters), owner); c.WaitUntilConverged() {
			owner = c.AddHost()
		}
		moveVM(c, subjectVM, owner)
		for _, host := range listOtherHosts(c, owner) {
			host.EraseData()
			host.Start()
		}
		time.Sleep(restartLimit)
		requireRecovery(c, "")
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntilConverged()
	})
}
