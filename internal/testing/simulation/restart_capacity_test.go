package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
	"evac/internal/operator/apiserver"
)

func updateMemory(c *Cluster, name string, memoryBytes int64) {
	c.t.Helper()
	vm, err := getAPIHost(c).GetVM(name)
	c.RequireNoError(err)
	vm.Spec.MemoryBytes = memoryBytes
	c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: vm.Spec})))
}

func TestCrashedGuestKeepsItsResourcesIfThePendingOnesFitNowhere(t *testing.T) {
	runParallelCluster(t, singleVMHosts, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		updateMemory(c, subjectVM, 8*DefaultMemoryBytes)
		for bootCount := 2; bootCount <= 3; bootCount++ {
			c.KillGuests(subjectVM, nil)
			waitUntilBootCount(c, subjectVM, bootCount, 10*time.Second)
			if vm, err := getAPIHost(c).GetVM(subjectVM); err != nil || vm.ActiveSpec.GetMemoryBytes() != DefaultMemoryBytes || vm.Spec.MemoryBytes != 8*DefaultMemoryBytes {
				t.Fatalf("the VM is %v with error %v, expected its former memory and the pending change", vm, err)
			}
		}
	})
}

// Each of three hosts has room for one grown VM, and every shutdown outlasts a reservation that is not renewed.
func TestConcurrentRestartsDoNotCountOnTheSameRoom(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, MemoryBytes: 8 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		const vmCount = 5
		host := getAPIHost(c)
		for index := range vmCount {
			c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index), DriverOptions: slowShutdownOptions}))
		}
		c.WaitUntilConverged()
		var results []<-chan error
		for index := range vmCount {
			name := fmt.Sprint("vm-", index)
			updateMemory(c, name, 5*DefaultMemoryBytes)
			c.AllowRestart(name)
			results = append(results, startCall(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: name}))
			time.Sleep(placement.ReservationTTL / 2)
		}
		restartCount := 0
		for index, result := range results {
			if err := <-result; err == nil {
				restartCount++
			} else if requireBootCount(c, fmt.Sprint("vm-", index), 1); !errors.Is(err, placement.ErrNoCapacity) {
				t.Errorf("the restart of vm-%d failed with %v, expected a refusal", index, err)
			}
		}
		if c.WaitUntilConverged(); restartCount != 3 {
			t.Errorf("%d restarts succeeded, expected 3", restartCount)
		}
	})
}

// fillEachHost creates one VM per host, of five times DefaultMemoryBytes.
func fillEachHost(c *Cluster) {
	for index := range c.ListHosts() {
		c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: 5 * DefaultMemoryBytes}))
	}
	c.WaitUntilConverged()
}

func TestDrainedVMWithoutRoomBlocksNoOtherVM(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		host := getAPIHost(c)
		fillEachHost(c)
		c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).DrainHost, &evacv1.DrainHostRequest{Name: getVMHosts(c, subjectVM).owner.Name})))
		time.Sleep(5 * time.Second)
		c.RequireNoError(host.CreateVM(&evacv1.VMSpec{Name: "small"}))
	})
}

func TestRestartAppliesPendingResourcesOfWaitingVM(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		fillEachHost(c)
		updateMemory(c, subjectVM, DefaultMemoryBytes)
		getVMHosts(c, subjectVM).owner.Crash()
		time.Sleep(30 * time.Second)
		c.RequireNoError(getError(CallAPI(getAPIHost(c), (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})))
		requireBootCount(c, subjectVM, 2)
	})
}

func TestRestartThatAForcedStopCancelsIsAborted(t *testing.T) {
	runParallelCluster(t, singleVMHosts, func(_ *testing.T, c *Cluster) {
		host, _ := createSlowShutdownVM(c)
		for round := range 5 { // The stop falls at different times between two polls of the restart.
			c.AllowRestart(subjectVM)
			result := startCall(host, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
			time.Sleep(time.Second + time.Duration(4*round)*time.Millisecond)
			c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).StopVM, &evacv1.StopVMRequest{Name: subjectVM, Force: true})))
			requireErrorCode(c, connect.CodeAborted, <-result)
			c.RequireNoError(getError(CallAPI(host, (*apiserver.Server).StartVM, &evacv1.StartVMRequest{Name: subjectVM})))
		}
	})
}

func TestGrowthThatLosesARaceAllocatesNothing(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, DiskBytes: 1 << 30, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		host := getAPIHost(c)
		for round := range 10 {
			growing, err := host.GetVM(subjectVM)
			c.RequireNoError(err)
			other := proto.CloneOf(growing.Spec)
			growing.Spec.DiskBytes += 1 << 20
			other.Priority++
			result := make(chan error, 1)
			go func() {
				result <- getError(CallAPI(host, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: growing.Spec, Revision: growing.Revision}))
			}()
			time.Sleep(time.Duration(round) * 300 * time.Microsecond)
			otherErr := getError(CallAPI(host, (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: other, Revision: growing.Revision}))
			requireErrorCode(c, connect.CodeAborted, errors.Join(<-result, otherErr))
			time.Sleep(time.Second)
			vm, err := host.GetVM(subjectVM)
			status, statusErr := CallAPI(host, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			if c.RequireNoError(errors.Join(err, statusErr)); status.DiskUsedBytes != placement.DiskReplicaCount*vm.Spec.DiskBytes {
				t.Fatalf("round %d: the hosts count %d bytes for a disk of %d", round, status.DiskUsedBytes, vm.Spec.DiskBytes)
			}
		}
	})
}

func TestRestartOnCordonedHostIsRefusedWithoutOtherRoom(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		fillEachHost(c)
		owner := getVMHosts(c, subjectVM).owner
		restartVM := func() error {
			return getError(CallAPI(getAPIHost(c), (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM}))
		}
		setCordoned(c, true, owner)
		if err := restartVM(); !errors.Is(err, placement.ErrNoCapacity) {
			t.Fatalf("the restart returned %v, expected a refusal", err)
		}
		setCordoned(c, false, owner)
		c.AllowRestart(subjectVM)
		c.RequireNoError(restartVM())
		requireBootCount(c, subjectVM, 2)
	})
}

// After a failover, a VM can occupy the reserve, which a start may not use.
func TestRestartKeepsItsRoomInTheReserve(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 10 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		fillEachHost(c)
		getVMHosts(c, subjectVM).owner.Crash()
		waitUntilBootCount(c, subjectVM, 2, time.Minute)
		c.AllowRestart(subjectVM)
		c.RequireNoError(getError(CallAPI(getVMHosts(c, subjectVM).owner, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})))
		waitUntilBootCount(c, subjectVM, 3, time.Minute)
	})
}

func TestShortageEndsWithTheDrainOfAKilledAgent(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		fillEachHost(c)
		owner := getVMHosts(c, subjectVM).owner
		waitForReason := func(isExpected bool) {
			c.WaitUntil(20*time.Second, func() error {
				vm, err := getAPIHost(c, owner).GetVM(subjectVM)
				if err == nil && (vm.StateReason != "") != isExpected {
					err = fmt.Errorf("the VM has the reason %q", vm.StateReason)
				}
				return err
			})
		}
		ctx, cancel := context.WithCancel(t.Context())
		var shutdown sync.WaitGroup
		shutdown.Go(func() { _ = owner.GetNode().Controller.DrainForShutdown(ctx, 10*time.Minute) })
		waitForReason(true)
		cancel()
		shutdown.Wait()
		restartAgents(agentRestartDelay, owner)
		waitForReason(false)
	})
}
