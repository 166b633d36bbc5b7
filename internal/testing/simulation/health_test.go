package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/ids"
	"evac/internal/control/health"
	"evac/internal/operator/apiserver"
	"evac/internal/vm/driver"
)

const (
	// detectionLimit is the time in which the status must name a fault, and outageLimit the time in which VMs must answer again.
	detectionLimit = 10 * time.Second
	outageLimit    = 15 * time.Second
)

func cutFromGateways(c *Cluster, gateways []*gateway, hosts ...*Host) {
	for _, host := range hosts {
		c.Logf("cut %s from %d gateways", host.Name, len(gateways))
		for _, g := range gateways {
			c.blockTraffic([]ids.HostID{host.GetID()}, []ids.HostID{g.id})
			c.blockTraffic([]ids.HostID{g.id}, []ids.HostID{host.GetID()})
		}
	}
}

func limitPacketSize(c *Cluster, host *Host) {
	c.Logf("drop the large packets of %s", host.Name)
	for _, other := range c.listOtherIDs(host.GetID()) {
		c.network.SetSizeLimit(host.GetID(), other, 1400)
		c.network.SetSizeLimit(other, host.GetID(), 1400)
	}
}

// localFaults holds the host, if any, that has each fault of its machine.
type localFaults struct{ full, readOnly, driverless atomic.Pointer[Host] }

func (f *localFaults) configureNode(host *Host, config *agent.NodeConfig) {
	config.Drivers[driverName] = faultyDriver{config.Drivers[driverName], func() bool { return f.driverless.Load() == host }}
	config.FS = fillableFS{errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if f.readOnly.Load() == host && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.EROFS
		}
		return nil
	})), func() bool { return f.full.Load() == host }}
}

type fillableFS struct {
	vfs.FS
	isFull func() bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}, nil
}

type faultyDriver struct {
	driver.Driver
	isBroken func() bool
}

func (d faultyDriver) CheckHost() error {
	if d.isBroken() {
		return errors.New("the binary is missing")
	}
	return nil
}

func (d faultyDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	instance, err := d.Driver.Start(ctx, config)
	if err == nil && d.isBroken() {
		return nil, errors.Join(d.CheckHost(), instance.Close())
	}
	return instance, err
}

func listHostConditions(c *Cluster, observer *Host) []*evacv1.HostCondition {
	status, err := CallAPI(observer, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
	c.RequireNoError(err)
	return status.HostConditions
}

func checkCondition(c *Cluster, observer, host *Host, kind health.Kind) error {
	conditions := listHostConditions(c, observer)
	if !slices.ContainsFunc(conditions, func(condition *evacv1.HostCondition) bool {
		return condition.Host == host.Name && condition.Kind == kind.String()
	}) {
		return fmt.Errorf("the status has the conditions %v, expected %s of %s", conditions, kind, host.Name)
	}
	return nil
}

func waitUntilCondition(c *Cluster, observer, host *Host, kind health.Kind) {
	c.t.Helper()
	c.WaitUntil(detectionLimit, func() error { return checkCondition(c, observer, host, kind) })
}

func waitUntilHealthy(c *Cluster) {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		if conditions := listHostConditions(c, getAPIHost(c)); len(conditions) > 0 {
			return fmt.Errorf("the status has the conditions %v", conditions)
		}
		return nil
	})
}

// createVMsOnOpenHost creates two VMs on the first host, and one on the second.
func createVMsOnOpenHost(c *Cluster) (*Host, []string) {
	createVMsOn(c, c.ListHosts()[1], &evacv1.VMSpec{Name: "bystander"})
	createVMsOn(c, c.ListHosts()[0], &evacv1.VMSpec{Name: "first"}, &evacv1.VMSpec{Name: "second"})
	setCordoned(c, false, c.ListHosts()...)
	c.WaitUntilConverged()
	return c.ListHosts()[0], []string{"first", "second"}
}

// waitUntilServed requires that each VM runs on one of hosts and completes a write by deadline.
func waitUntilServed(c *Cluster, names []string, deadline time.Time, hosts ...*Host) {
	c.t.Helper()
	for _, name := range names {
		waitUntilOnlyGuestIsOn(c, name, max(time.Until(deadline), time.Millisecond), hosts...)
		writeCount := c.GetVMStats(name).AcknowledgedWriteCount
		c.WaitUntil(max(time.Until(deadline), time.Millisecond), func() error {
			if c.GetVMStats(name).AcknowledgedWriteCount == writeCount {
				return fmt.Errorf("VM %s completes no write", name)
			}
			return nil
		})
	}
}

func countEventsSince(c *Cluster, since time.Time, eventTypes ...string) int {
	events, err := getAPIHost(c).ListEvents("")
	c.RequireNoError(err)
	return len(slices.DeleteFunc(events, func(event *evacv1.Event) bool {
		return !slices.Contains(eventTypes, event.Type) || event.Time.AsTime().Before(since)
	}))
}

func TestGuestsLeaveDegradedHostWhichThenRecovers(t *testing.T) {
	for kind, test := range map[health.Kind]struct {
		injectFault func(*Cluster, *localFaults, *Host)
		bootCount   int
	}{
		health.KindGatewaysUnreachable: {func(c *Cluster, _ *localFaults, host *Host) { cutFromGateways(c, c.gateways, host) }, 1},
		health.KindGatewayUnreachable:  {func(c *Cluster, _ *localFaults, host *Host) { cutFromGateways(c, c.gateways[:1], host) }, 1},
		health.KindLargePacketsLost:    {func(c *Cluster, _ *localFaults, host *Host) { limitPacketSize(c, host) }, 1},
		health.KindStorageFull:         {func(_ *Cluster, faults *localFaults, host *Host) { faults.full.Store(host) }, 1},
		health.KindStorageFailed:       {func(_ *Cluster, faults *localFaults, host *Host) { faults.readOnly.Store(host) }, 1},
		health.KindPeersUnreachable: {func(c *Cluster, _ *localFaults, host *Host) {
			host.AllowRestarts()
			c.network.BlockConnections(host.GetID())
		}, 2},
	} {
		for _, isRevoked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/revoked=%t", kind, isRevoked), func(t *testing.T) {
				var faults localFaults
				options := Options{GroupSize: chooseGroupSize(t, getFirstSeed(t)+uint64(kind)), ConfigureNode: faults.configureNode}
				runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
					host, names := createVMsOnOpenHost(c)
					faultTime := time.Now()
					if test.injectFault(c, &faults, host); isRevoked {
						c.RequireNoError(host.Revoke(10 * time.Minute))
					}
					waitUntilCondition(c, getAPIHost(c, host), host, kind)
					waitUntilServed(c, append(names, "bystander"), faultTime.Add(outageLimit), listOtherHosts(c, host)...)
					time.Sleep(time.Until(faultTime.Add(outageLimit)))
					faults.full.Store(nil)
					faults.readOnly.Store(nil)
					c.Heal()
					waitUntilHealthy(c)
					c.WaitUntilConverged()
					for _, name := range names {
						requireBootCount(c, name, test.bootCount)
					}
					requireBootCount(c, "bystander", 1)
					time.Sleep(time.Second)
					if count := countEventsSince(c, faultTime, "host_recovered"); count != 1 {
						t.Errorf("%d hosts recovered, expected 1", count)
					}
				})
			})
		}
	}
}

func TestFullDataDirectoryGivesUpVotesAndReplicas(t *testing.T) {
	var faults localFaults
	runParallelCluster(t, Options{GroupSize: 5, ConfigureNode: faults.configureNode}, func(_ *testing.T, c *Cluster) {
		host, _ := createVMsOnOpenHost(c)
		faults.full.Store(host)
		c.WaitUntil(outageLimit, func() error {
			node := host.GetNode()
			if groupCount, replicaCount := len(node.Groups.ListLocalGroups()), len(node.Disks.GetUsage().Replicas); groupCount+replicaCount > 0 {
				return fmt.Errorf("the host has %d Raft replicas and %d disk replicas", groupCount, replicaCount)
			}
			return nil
		})
		// A VM that has no other host still runs there.
		setCordoned(c, true, listOtherHosts(c, host)...)
		c.KillGuests("bystander", nil)
		waitUntilServed(c, []string{"bystander"}, time.Now().Add(outageLimit), host)
	})
}

func TestEvacuationAvoidsDegradedHostAndUnusableDriver(t *testing.T) {
	var faults localFaults
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 4, ConfigureNode: faults.configureNode}, func(t *testing.T, c *Cluster) {
		source, names := createVMsOnOpenHost(c)
		healthy, cutOff, driverless := c.ListHosts()[1], c.ListHosts()[2], c.ListHosts()[3]
		cutFromGateways(c, c.gateways, cutOff)
		faults.driverless.Store(driverless)
		waitUntilCondition(c, healthy, cutOff, health.KindGatewaysUnreachable)
		waitUntilCondition(c, healthy, driverless, health.KindDriverUnusable)
		noticeTime := time.Now()
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilServed(c, names, noticeTime.Add(outageLimit), healthy)
		c.KillGuests("first", nil)
		waitUntilServed(c, names, noticeTime.Add(outageLimit), healthy)
		time.Sleep(2 * time.Second)
		if count := countEventsSince(c, noticeTime, "migrated", "evicted"); count != len(names)+1 {
			t.Errorf("VMs changed their hosts %d times, expected %d", count, len(names)+1)
		}
	})
}

func TestFaultOfMostHostsIsReportedAndMovesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		kind        health.Kind
		injectFault func(*Cluster)
	}{
		"all gateways": {health.KindGatewaysUnreachable, func(c *Cluster) { cutFromGateways(c, c.gateways, c.ListHosts()...) }},
		"one gateway":  {health.KindGatewayUnreachable, func(c *Cluster) { cutFromGateways(c, c.gateways[:1], c.ListHosts()...) }},
		"four of six":  {health.KindGatewaysUnreachable, func(c *Cluster) { cutFromGateways(c, c.gateways, c.ListHosts()[:4]...) }},
		"large packets": {health.KindLargePacketsLost, func(c *Cluster) {
			for _, host := range c.ListHosts() {
				limitPacketSize(c, host)
			}
		}},
		"all connections": {health.KindPeersUnreachable, func(c *Cluster) {
			for _, host := range c.ListHosts() {
				c.network.BlockConnections(host.GetID())
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
				host, _ := createVMsOnOpenHost(c)
				faultTime := time.Now()
				test.injectFault(c)
				if test.kind != health.KindPeersUnreachable {
					waitUntilCondition(c, host, host, test.kind)
				} else if checkCondition(c, host, host, test.kind) != nil {
					// Without TCP a call takes up to 6 s and reports the state at its start, so a poll could skip the limit.
					time.Sleep(time.Until(faultTime.Add(detectionLimit)))
					c.RequireNoError(checkCondition(c, host, host, test.kind))
				}
				time.Sleep(outageLimit)
				c.Heal()
				waitUntilHealthy(c)
				c.WaitUntilConverged()
				if count := countEventsSince(c, faultTime, "migrated", "migration_aborted", "evicted"); count > 0 {
					t.Errorf("%d VMs were moved or evicted", count)
				}
			})
		})
	}
}

func TestOwnerThatIsCutFromItsLeaderKeepsItsDisk(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(_ *testing.T, c *Cluster) {
		names := createVMs(c, 1)
		hosts := getVMHosts(c, subjectVM)
		owner := listOtherHosts(c, hosts.voters...)[0]
		moveVM(c, subjectVM, owner)
		c.WaitUntilConverged()
		faultTime := time.Now()
		c.BlockLink(owner, hosts.leader)
		waitUntilCondition(c, getAPIHost(c, owner, hosts.leader), owner, health.KindPeerUnreachable)
		waitUntilServed(c, names, faultTime.Add(outageLimit), owner)
		c.RequireNoError(owner.Revoke(time.Minute))
		waitUntilServed(c, names, time.Now().Add(outageLimit), listOtherHosts(c, owner)...)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestVMsDoNotReturnToAgentThatKeepsRestarting(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 5}, func(_ *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		createVMs(c, 7) // The other hosts are now fuller than an empty one.
		for range 3 {
			host.Crash()
			host.Start()
			time.Sleep(5 * time.Second)
		}
		host.Crash()
		host.Start()
		waitUntilCondition(c, getAPIHost(c, host), host, health.KindAgentRestarting)
		waitUntilServed(c, names, time.Now().Add(3*time.Second), listOtherHosts(c, host)...)
		for _, name := range names {
			requireBootCount(c, name, 2)
		}
		waitUntilHealthy(c)
	})
}

func TestOrdinaryFaultsDegradeNoHost(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9, LinkBytesPerSecond: 3e6 / 8}, func(t *testing.T, c *Cluster) {
		createVMs(c, 9)
		startTime, hosts := time.Now(), c.ListHosts()
		for _, host := range hosts[6:] {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		// These are the queues of saturated links.
		c.network.SetLatency(100*time.Millisecond, 350*time.Millisecond)
		time.Sleep(outageLimit)
		c.network.SetLatency(100*time.Microsecond, 500*time.Microsecond)
		waitUntilReleased(c, time.Minute, hosts[6:]...)
		for _, host := range hosts[6:] {
			host.Crash()
		}
		for _, injectFault := range []func(){hosts[1].Isolate, hosts[2].BlockInput, hosts[3].BlockOutput} {
			injectFault()
			time.Sleep(outageLimit)
			c.Heal()
			c.WaitUntilConverged()
		}
		events, err := hosts[0].ListEvents("")
		c.RequireNoError(err)
		for _, event := range events {
			if strings.HasSuffix(event.Type, "degraded") && event.Time.AsTime().After(startTime) {
				t.Errorf("unexpected event %v", event)
			}
		}
	})
}

// Each gateway loses another fifth of the hosts, so every sample of hosts lacks each host's symptom.
func TestOverloadedGatewaysDoNotEvacuateManyHostsAtOnce(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 15, GatewayCount: 6}, func(t *testing.T, c *Cluster) {
		createVMs(c, 15)
		cutHosts := func(duration time.Duration) (movedCount int) {
			faultTime := time.Now()
			for index, host := range c.ListHosts()[:6] {
				cutFromGateways(c, c.gateways[index:index+1], host)
				time.Sleep(duration)
			}
			time.Sleep(7 * time.Second)
			c.Heal()
			waitUntilHealthy(c)
			c.WaitUntilConverged()
			return countEventsSince(c, faultTime, "migrated")
		}
		if count := cutHosts(0); count > 0 {
			t.Errorf("%d VMs moved during a stall of 7 s, expected none", count)
		}
		if count := cutHosts(5 * time.Second); count == 0 || count > 3 {
			t.Errorf("%d VMs moved during lasting cuts, expected those of two hosts", count)
		}
	})
}

func TestEvacuationUsesHostWithFullDataDirectoryAsLastResort(t *testing.T) {
	var faults localFaults
	options := slowMoveOptions
	options.ConfigureNode = func(host *Host, config *agent.NodeConfig) {
		faults.configureNode(host, config)
		disableStandby(host, config)
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		source, target := c.ListHosts()[0], c.ListHosts()[1]
		createVMsOn(c, source, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 2 * DefaultMemoryBytes})
		setCordoned(c, false, target)
		faults.full.Store(target)
		waitUntilCondition(c, source, target, health.KindStorageFull)
		time.Sleep(10 * time.Second)
		c.RequireNoError(source.Revoke(20 * time.Second))
		time.Sleep(20*time.Second + restartLimit)
		requireBootCount(c, subjectVM, 1)
	})
}
