package simulation

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

var zonePrefixes = map[string]string{"zone-0": "10.200.1.0/24", "zone-1": "10.200.2.0/24", "zone-2": "10.200.3.0/26"}

func createPools(c *Cluster, zone, prefix string) error {
	_, err := CallAPI(getAPIHost(c), (*apiserver.Server).CreateAddressPools, &evacv1.CreateAddressPoolsRequest{Zone: zone, Prefix: prefix})
	return err
}

func runClusterWithPools(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	options.HostCount, options.GatewayCount, options.GroupSize, options.HasGatewayZones, options.LogLevel = 9, 3, 3, true, slog.LevelInfo
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		for zone, prefix := range zonePrefixes {
			c.RequireNoError(createPools(c, zone, prefix))
		}
		test(t, c)
	})
}

func checkZone(c *Cluster, expected string, names ...string) error {
	for _, name := range names {
		if hosts := c.ListGuestHosts(name); len(hosts) != 1 || hosts[0].Zone != expected {
			return fmt.Errorf("VM %s has %d guests, or runs outside zone %s", name, len(hosts), expected)
		}
	}
	return nil
}

func listHostsInZone(c *Cluster, zone string) []*Host {
	return slices.DeleteFunc(c.ListRunningHosts(), func(host *Host) bool { return host.Zone != zone })
}

// createVMsOnOneHost returns VMs of zone-0, whose standby copies are filled.
func createVMsOnOneHost(c *Cluster, count int) (names []string, owner *Host) {
	owner = listHostsInZone(c, "zone-0")[1]
	for index := range count {
		names = append(names, fmt.Sprint("vm-", index))
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: names[index], Zone: "zone-0"}))
		c.WaitUntilConverged()
		moveVM(c, names[index], owner)
	}
	time.Sleep(time.Minute)
	return names, owner
}

func TestNewVMsGetAddressesOfTheirZonesUntilThePoolsAreFull(t *testing.T) {
	runClusterWithPools(t, Options{}, func(t *testing.T, c *Cluster) {
		host := getAPIHost(c)
		for _, name := range createVMs(c, 6) {
			vm, err := host.GetVM(name)
			c.RequireNoError(err)
			if zone := c.FindHost(vm.Host).Zone; vm.HomeZone != zone || !netip.MustParsePrefix(zonePrefixes[zone]).Contains(netip.MustParseAddr(vm.Address)) {
				t.Errorf("VM %v runs in zone %s, expected an address in %s", vm, zone, zonePrefixes[zone])
			}
		}
		createStopped := func(spec *evacv1.VMSpec) error {
			c.AllowDeletion(spec.Name)
			spec.Driver, spec.MemoryBytes, spec.DiskBytes = driverName, DefaultMemoryBytes, 4096
			_, err := CallAPI(host, (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: spec, Stopped: true})
			return err
		}
		requireErrorText(t, createStopped(&evacv1.VMSpec{Name: "x", Zone: "zone-3"}), "zone zone-3 has no address pool;")
		requireErrorText(t, createStopped(&evacv1.VMSpec{Name: "x", Zone: "zone-1", Address: "10.200.1.7"}), "is in no address pool of zone zone-1")
		requireErrorText(t, createPools(c, "zone-1", "10.200.0.0/22"), "10.200.1.0/26 is already a pool of zone zone-0")
		requireErrorText(t, createPools(c, "zone-3", "10.200.4.0/24"), "zone zone-3 has no running agent or gateway")
		var err error
		for index := 0; err == nil; index++ {
			err = createStopped(&evacv1.VMSpec{Name: fmt.Sprint("filler-", index), Zone: "zone-2"})
		}
		requireErrorText(t, err, "the address pools of zone zone-2 are full")
		listed, err := CallAPI(host, (*apiserver.Server).ListAddressPools, &evacv1.ListAddressPoolsRequest{})
		c.RequireNoError(err)
		if last := listed.Pools[len(listed.Pools)-1]; len(listed.Pools) != 9 || last.Prefix != zonePrefixes["zone-2"] || last.VmCount != 63 {
			t.Fatalf("the pools are %v, expected 9, and 63 VMs in the last", listed.Pools)
		}

		setCordoned(c, true, slices.Concat(listHostsInZone(c, "zone-0"), listHostsInZone(c, "zone-1"))...)
		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: "outside"}))
		if vm, err := host.GetVM("outside"); err != nil || vm.HomeZone != "" || vm.HostZone != "zone-2" {
			t.Errorf("beside a full pool the VM is %v (%v), expected no home zone", vm, err)
		}
	})
}

func TestVMsStayInTheirHomeZoneUnderALongNoticeAndAfterACrash(t *testing.T) {
	runClusterWithPools(t, Options{}, func(_ *testing.T, c *Cluster) {
		names, owner := createVMsOnOneHost(c, 5)
		c.RequireNoError(owner.Revoke(2 * time.Minute))
		waitUntilReleased(c, time.Minute, owner)
		c.RequireNoError(checkZone(c, "zone-0", names...))
		owner.Terminate()
		getVMHosts(c, names[0]).owner.Crash()
		waitUntilBootCount(c, names[0], 2, 10*time.Second)
		c.RequireNoError(checkZone(c, "zone-0", names[0]))
		restoreCluster(c)
	})
}

func TestVMsLeaveTheirHomeZoneUnderAShortNotice(t *testing.T) {
	runClusterWithPools(t, Options{LinkBytesPerSecond: 1e6}, func(t *testing.T, c *Cluster) {
		names, owner := createVMsOnOneHost(c, 6)
		for _, host := range listHostsInZone(c, "zone-0")[1:] {
			c.RequireNoError(host.Revoke(12 * time.Second))
		}
		time.Sleep(12 * time.Second)
		owner.Terminate()
		if checkZone(c, "zone-0", names...) == nil {
			t.Error("all VMs have moved to the only remaining host of their zone")
		}
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestVMsWithoutACopyAtHomeDoNotUseItsEvacuationReserve(t *testing.T) {
	const vmCountPerHost = 3 // A fourth VM fits only in the reserve.
	options := Options{MemoryBytes: 4 * DefaultMemoryBytes, ConfigureNode: disableStandby}
	runClusterWithPools(t, options, func(t *testing.T, c *Cluster) {
		hosts := listHostsInZone(c, "zone-0")
		var evacuated []string
		for index := range vmCountPerHost*len(hosts) - 1 {
			name := fmt.Sprint("vm-", index)
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: name, Zone: "zone-0"}))
			c.WaitUntilConverged()
			if getVMHosts(c, name).owner == hosts[1] {
				evacuated = append(evacuated, name)
			}
		}
		c.RequireNoError(hosts[1].Revoke(2 * time.Minute))
		waitUntilReleased(c, time.Minute, hosts[1])
		hosts[1].Terminate()
		awayCount := len(slices.DeleteFunc(slices.Clone(evacuated), func(name string) bool { return checkZone(c, "zone-0", name) == nil }))
		if awayCount != 2 {
			t.Errorf("%d of the VMs %v have left the zone, expected the 2 that exceed its memory outside the reserve", awayCount, evacuated)
		}
	})
}

func TestOnlyVMsWithTrafficReturnLiveAfterTheLossOfTheirZone(t *testing.T) {
	runClusterWithPools(t, Options{}, func(t *testing.T, c *Cluster) {
		names, _ := createVMsOnOneHost(c, 3)
		setWorkload(c, names[2], Workload{Interval: time.Hour})
		revoked := listHostsInZone(c, "zone-0")
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(2 * time.Minute))
		}
		waitUntilReleased(c, 2*time.Minute, revoked...)
		for _, host := range revoked {
			host.Terminate()
			c.AddHostInZone("zone-0")
		}
		c.WaitUntil(5*time.Minute, func() error { return checkZone(c, "zone-0", names[:2]...) })
		time.Sleep(3 * time.Minute)
		if checkZone(c, "zone-0", names[2]) == nil {
			t.Error("the VM without traffic has returned")
		}
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestPoolOverExistingAddressesKeepsAGroupSpread(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, GatewayCount: 3, HasGatewayZones: true, LogLevel: slog.LevelInfo}, func(_ *testing.T, c *Cluster) {
		groups, names := createGroups(c, 1), createVMs(c, 4)
		c.RequireNoError(createPools(c, "zone-1", "10.200.0.0/20"))
		c.WaitUntil(5*time.Minute, func() error { return checkZone(c, "zone-1", names...) })
		for range 60 {
			time.Sleep(2 * time.Second)
			c.RequireNoError(checkNoZoneMajority(c, groups))
		}
	})
}

func TestEndpointsSurviveUpdatesAndAReplacement(t *testing.T) {
	runClusterWithPools(t, Options{}, func(t *testing.T, c *Cluster) {
		host, spec := getAPIHost(c), &evacv1.VMSpec{Name: subjectVM, Publish: []string{"udp/7777", "tcp/443"}}
		requireErrorText(t, host.CreateVM(spec), "the cluster has no address pool with a public address")
		_, err := CallAPI(host, (*apiserver.Server).CreateAddressPools, &evacv1.CreateAddressPoolsRequest{Zone: "zone-2", Prefix: zonePrefixes["zone-2"], PublicAddresses: []string{"203.0.113.7"}})
		c.RequireNoError(err)
		c.RequireNoError(host.CreateVM(spec))
		getVM := func() *evacv1.VM {
			c.WaitUntilConverged()
			vm, err := host.GetVM(subjectVM)
			c.RequireNoError(err)
			return vm
		}
		first := getVM()
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.Publish = []string{"tcp/80", "udp/7777"} })
		c.RequireNoError(host.ReplaceVM(getVM()))
		if vm := getVM(); vm.Id == first.Id || !proto.Equal(vm.Endpoints[1], first.Endpoints[1]) || vm.Endpoints[0].Port == first.Endpoints[0].Port {
			t.Errorf("the endpoints %v have become %v, expected the same one for udp/7777 and a new one for tcp/80", first.Endpoints, vm.Endpoints)
		}
		_, err = CallAPI(host, (*apiserver.Server).DeleteAddressPools, &evacv1.DeleteAddressPoolsRequest{Prefix: "10.200.0.0/16"})
		requireErrorText(t, err, "uses the public address 203.0.113.7")

		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: "private", Zone: "zone-0"}))
		private, err := host.GetVM("private")
		c.RequireNoError(err)
		private.Spec.Outbound = "nat"
		_, err = CallAPI(host, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: private.Spec})
		requireErrorText(t, err, "has no public ports")
	})
}

func TestHostThatHasMissedANewPoolReportsItsEndpoints(t *testing.T) {
	for name, readVM := range map[string]func(*Host) (*evacv1.VM, error){
		"GetVM": func(host *Host) (*evacv1.VM, error) { return host.GetVM(subjectVM) },
		"ListVMs": func(host *Host) (*evacv1.VM, error) {
			response, err := CallAPI(host, (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
			if err != nil {
				return nil, err
			}
			return response.Vms[0], nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithPools(t, Options{}, func(t *testing.T, c *Cluster) {
				c.DisableRelays()
				creator, reader := c.ListHosts()[0], c.ListHosts()[8]
				time.Sleep(3 * time.Second) // Each host reads the settings once after its start.
				c.BlockLink(creator, reader)
				time.Sleep(5 * time.Second) // An open connection would deliver the announcement after the partition.
				_, err := CallAPI(creator, (*apiserver.Server).CreateAddressPools, &evacv1.CreateAddressPoolsRequest{Zone: "zone-1", Prefix: "10.200.4.0/26", PublicAddresses: []string{"203.0.113.7"}})
				c.RequireNoError(err)
				c.Heal()
				c.RequireNoError(creator.CreateVM(&evacv1.VMSpec{Name: subjectVM, Publish: []string{"tcp/443"}}))
				vm, err := readVM(reader)
				c.RequireNoError(err)
				if len(vm.Endpoints) != 1 {
					t.Errorf("the VM has the endpoints %v, expected one for tcp/443", vm.Endpoints)
				}
			})
		})
	}
}
