package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
	"evac/internal/vm/driver"
)

var errNoKernel = errors.New("the kernel file is missing")

// limitedDriver cannot start the guests that canStart rejects. With an empty name, canStart judges the whole driver.
type limitedDriver struct {
	guestDriver
	canStart func(name string) bool
}

func (d limitedDriver) CheckHost() error {
	if !d.canStart("") {
		return errNoKernel
	}
	return nil
}

func (d limitedDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	if !d.canStart(config.Name) {
		<-d.process.newRegions
		return nil, errNoKernel
	}
	return d.guestDriver.Start(ctx, config)
}

func limitDrivers(canStart func(host *Host, name string) bool) func(*Host, *agent.NodeConfig) {
	return func(host *Host, config *agent.NodeConfig) {
		config.Drivers[driverName] = limitedDriver{config.Drivers[driverName].(guestDriver), func(name string) bool { return canStart(host, name) }}
	}
}

func hasEvent(c *Cluster, name string, eventType vmrecord.EventType) bool {
	events, err := getAPIHost(c).ListEvents(name)
	c.RequireNoError(err)
	return slices.ContainsFunc(events, func(event *evacv1.Event) bool { return event.Type == string(eventType) })
}

func TestVMThatNoTargetStartsDelaysNoOtherVM(t *testing.T) {
	var isLimited atomic.Bool
	options := Options{GroupSize: 3, HostCount: 4, LinkBytesPerSecond: 1e6, MemoryBytes: 16 * DefaultMemoryBytes,
		ConfigureNode: limitDrivers(func(_ *Host, name string) bool { return name != "special" || !isLimited.Load() })}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[3]
		setCordoned(c, true, listOtherHosts(c, source)...)
		for _, name := range []string{"special", "vm-0", "vm-1", "vm-2", "vm-3", "vm-4", "vm-5", "vm-6", "vm-7"} {
			spec := &evacv1.VMSpec{Name: name}
			if name == "special" {
				spec.Priority = 1
			}
			c.RequireNoError(source.CreateVM(spec))
		}
		setCordoned(c, false, c.ListHosts()...)
		c.WaitUntilConverged()
		isLimited.Store(true)
		c.RequireNoError(source.Revoke(2 * time.Minute))
		time.Sleep(time.Minute)
		for _, name := range []string{"vm-0", "vm-1", "vm-2", "vm-3", "vm-4", "vm-5", "vm-6", "vm-7"} {
			if getVMHosts(c, name).owner == source || hasEvent(c, name, vmrecord.EventCapacityNeeded) {
				t.Errorf("VM %s has not moved, or was reported to have no target", name)
			}
		}
		isLimited.Store(false)
		waitUntilReleased(c, time.Minute, source)
	})
}

func TestStandbyCopyAndPlanCountOnlyHostsWithTheDriver(t *testing.T) {
	// Each zone has four hosts, and one of them has the driver.
	hasDriver := func(host *Host) bool { return slices.Index(host.cluster.ListHosts(), host) < 3 }
	options := Options{GroupSize: 3, HostCount: 12, DiskBytes: 16 * DefaultMemoryBytes, ConfigureNode: limitDrivers(func(host *Host, _ string) bool { return hasDriver(host) })}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		time.Sleep(5 * time.Second)
		for _, name := range createVMs(c, 4) {
			if holder := waitUntilStandbyFilled(c, name); !hasDriver(holder) {
				t.Errorf("the standby copy of %s is on %s, which lacks the driver", name, holder.Name)
			}
		}
		request := &evacv1.PlanEvacuationRequest{Notice: durationpb.New(time.Minute)}
		for _, host := range c.ListHosts()[:3] {
			request.Hosts = append(request.Hosts, host.Name)
		}
		if plan, err := CallAPI(getAPIHost(c), (*apiserver.Server).PlanEvacuation, request); len(plan.GetVmsWithoutCapacity()) != 4 {
			t.Errorf("the plan is %v with error %v, expected 4 VMs without capacity", plan, err)
		}
	})
}

func TestGuestIsWarnedEarlyIfEveryTargetIsTooSlow(t *testing.T) {
	for linkRate, isWarningExpected := range map[int64]bool{100e3: true, 2e6: false} {
		t.Run(fmt.Sprint("link=", linkRate), func(t *testing.T) {
			options := Options{GroupSize: 3, HostCount: 4, ConfigureMember: func(member *membership.Member) {
				if member.Name != "host-3" {
					member.LinkBytesPerSecond = linkRate
				}
			}}
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				source := c.FindHost("host-3")
				setCordoned(c, true, listOtherHosts(c, source)...)
				c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: subjectVM, MemoryBytes: 4 * DefaultMemoryBytes}))
				waitUntilBootCount(c, subjectVM, 1, time.Minute)
				setCordoned(c, false, c.ListHosts()...)
				c.AllowRestart(subjectVM)
				c.RequireNoError(source.Revoke(20 * time.Second))
				time.Sleep(8 * time.Second)
				if isWarned := hasEvent(c, subjectVM, vmrecord.EventRestartExpected); isWarned != isWarningExpected {
					t.Errorf("the warning of a restart is %v, expected %v", isWarned, isWarningExpected)
				}
			})
		})
	}
}

func TestHolderIsTriedAgainAfterOneFailedStart(t *testing.T) {
	for _, isFailureLasting := range []bool{false, true} {
		t.Run(fmt.Sprint("lasting=", isFailureLasting), func(t *testing.T) {
			var failingHost atomic.Pointer[Host]
			options := Options{GroupSize: 3, HostCount: 6, DiskBytes: 16 * DefaultMemoryBytes,
				ConfigureNode: limitDrivers(func(host *Host, name string) bool { return name == "" || host != failingHost.Load() })}
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
				failingHost.Store(holder)
				if source.MigrateVM(subjectVM, holder) == nil {
					t.Fatal("the migration succeeded without a guest on its target")
				}
				if !isFailureLasting {
					failingHost.Store(nil)
				}
				time.Sleep(10 * time.Second)
				c.RequireNoError(source.Revoke(time.Minute))
				waitUntilReleased(c, time.Minute, source)
				requireBootCount(c, subjectVM, 1)
				if owner := getVMHosts(c, subjectVM).owner; (owner == holder) == isFailureLasting {
					t.Errorf("the VM is on %s, and its holder was %s", owner.Name, holder.Name)
				}
			})
		})
	}
}
