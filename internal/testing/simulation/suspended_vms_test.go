package simulation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
	"evac/internal/operator/apiserver"
)

// fullFleetOptions describes hosts that fit one VM each, and have disks for the saved states of all.
var fullFleetOptions = Options{GroupSize: 3, HostCount: 5, MemoryBytes: 3 * DefaultMemoryBytes / 2, DiskBytes: 16 << 20, AllowWaitingVMs: true}

// resumeLimit covers the delay for higher priorities, and the suspension of a lower one.
const resumeLimit = 10 * time.Second

func disableSuspension(spec *evacv1.VMSpec) { spec.SuspendTimeout = durationpb.New(0) }

// fillFleet gives each host its VM, and returns the owner of subjectVM once that VM has a standby copy.
func fillFleet(c *Cluster) (owner *Host) {
	createVMs(c, len(c.ListHosts()))
	waitUntilStandbyFilled(c, subjectVM)
	return getVMHosts(c, subjectVM).owner
}

// reclaimHosts gives hosts a notice, and terminates them at its end.
func reclaimHosts(c *Cluster, notice time.Duration, hosts ...*Host) {
	for _, host := range hosts {
		c.RequireNoError(host.Revoke(notice))
	}
	time.Sleep(notice)
	for _, host := range hosts {
		host.Terminate()
	}
}

// suspendSubject returns the first holder of the saved state of subjectVM, in a fleet without free memory.
func suspendSubject(c *Cluster) (holder *Host) {
	reclaimHosts(c, testNotice, fillFleet(c))
	c.WaitUntilConverged()
	return waitForHolders(c, subjectVM)[0]
}

// waitForHolders returns the two hosts that the record of a suspended VM names, in its order, once no other has a copy.
func waitForHolders(c *Cluster, name string) (holders []*Host) {
	c.t.Helper()
	c.WaitUntil(resumeLimit, func() error {
		vm, err := getAPIHost(c).GetVM(name)
		if err != nil {
			return err
		}
		names := regexp.MustCompile(`host-\d+`).FindAllString(strings.Split(vm.StateReason, ";")[0], -1)
		if len(names) != 2 || len(listHolders(c, name)) != 2 {
			return fmt.Errorf("VM %s is %v because %q, expected two holders", name, vm.State, vm.StateReason)
		}
		holders = []*Host{c.FindHost(names[0]), c.FindHost(names[1])}
		return nil
	})
	return holders
}

// revokeSoleHolder suspends subjectVM, and gives its holder a notice before that has made a second copy.
func revokeSoleHolder(c *Cluster, notice time.Duration) (holder *Host) {
	owner := fillFleet(c)
	c.RequireNoError(owner.Revoke(testNotice))
	time.AfterFunc(testNotice, owner.Terminate)
	holder = waitForSavedCopy(c, owner, func(pinned standby.PinnedCopy) bool { return pinned.IsSealed })
	c.RequireNoError(holder.Revoke(notice))
	return holder
}

func listHolders(c *Cluster, name string) []*Host {
	return slices.DeleteFunc(c.ListRunningHosts(), func(host *Host) bool {
		response, err := CallAPI(host, (*apiserver.Server).GetHost, &evacv1.GetHostRequest{Name: host.Name})
		c.RequireNoError(err)
		return !slices.Contains(response.Host.SavedStates, name)
	})
}

func listSuspendedVMs(c *Cluster) (names []string) {
	listing, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListVMs, &evacv1.ListVMsRequest{})
	c.RequireNoError(err)
	for _, vm := range listing.Vms {
		if vm.State == evacv1.VMState_VM_STATE_SUSPENDED {
			names = append(names, vm.Spec.Name)
		}
	}
	slices.Sort(names)
	return names
}

func countEventsWithCause(c *Cluster, name string, eventType vmrecord.EventType, cause vmrecord.Cause) int {
	events, err := getAPIHost(c).ListEvents(name)
	c.RequireNoError(err)
	return len(slices.DeleteFunc(events, func(event *evacv1.Event) bool { return event.Type != string(eventType) || event.Cause != string(cause) }))
}

// requireOutcome adds a host, and requires that subjectVM resumes if restartCause is empty, and otherwise restarts.
func requireOutcome(c *Cluster, restartCause vmrecord.Cause) {
	c.t.Helper()
	c.AddHost()
	restoreCluster(c)
	eventType, bootCount := vmrecord.EventResumed, 1
	if restartCause != "" {
		eventType, bootCount = vmrecord.EventRestarted, 2
	}
	if requireBootCount(c, subjectVM, bootCount); countEventsWithCause(c, subjectVM, eventType, restartCause) != 1 {
		c.t.Errorf("VM %s has not one %s event with cause %q", subjectVM, eventType, restartCause)
	}
}

func TestEveryVMKeepsItsMemoryWhileHalfOfTheRoomIsMissing(t *testing.T) {
	// Each host admits two new VMs and one displaced VM.
	options := Options{GroupSize: 5, HostCount: 6, MemoryBytes: 3 * DefaultMemoryBytes, DiskBytes: 16 << 20, AllowWaitingVMs: true}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		names, revoked := createVMs(c, 12), c.ListHosts()[:3]
		priorities := map[bool][]int32{true: {12, 11, 10, 9, 3, 2}, false: {1, 4, 5, 6, 7, 8}}
		var lowest []string
		for _, name := range names {
			isRevoked := slices.Contains(revoked, getVMHosts(c, name).owner)
			priority := priorities[isRevoked][0]
			if priorities[isRevoked] = priorities[isRevoked][1:]; priority <= 3 {
				lowest = append(lowest, name)
			}
			updateVMSpec(c, name, func(spec *evacv1.VMSpec) { spec.Priority = priority })
		}
		slices.Sort(lowest)
		waitUntilStandbyFilled(c, names[11])
		reclaimHosts(c, 30*time.Second, revoked...)
		for range 60 {
			if suspended := listSuspendedVMs(c); !slices.Equal(suspended, lowest) {
				t.Fatalf("the suspended VMs are %v, expected those of the lowest priorities, %v", suspended, lowest)
			}
			time.Sleep(time.Second)
		}
		c.AddHost()
		c.WaitUntilConverged()
		for _, name := range names {
			requireBootCount(c, name, 1)
			if expected := slices.Contains(lowest, name); hasEvent(c, name, vmrecord.EventResumed) != expected || len(c.ListGuestHosts(name)) != 1 {
				t.Errorf("VM %s does not run, or its resumed event is not as expected (%t)", name, expected)
			}
		}
	})
}

func TestSuspendedVMsResumeByPriority(t *testing.T) {
	options := fullFleetOptions
	options.HostCount = 6
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		fillFleet(c)
		var revoked []*Host
		for index, name := range []string{"vm-0", "vm-1", "vm-2"} {
			revoked = append(revoked, getVMHosts(c, name).owner)
			updateVMSpec(c, name, func(spec *evacv1.VMSpec) { spec.Priority = int32(-1 - index) })
		}
		reclaimHosts(c, 30*time.Second, revoked...)
		for _, name := range []string{"vm-0", "vm-1", "vm-2"} {
			waitUntilOnlyGuestIsOn(c, name, resumeLimit, c.AddHost())
			if c.WaitUntilConverged(); countEventsWithCause(c, name, vmrecord.EventSuspended, "") != 1 {
				t.Errorf("VM %s has resumed before its turn", name)
			}
		}
	})
}

func TestPlanAndWarningsTellSuspensionFromRestart(t *testing.T) {
	runParallelCluster(t, fullFleetOptions, func(t *testing.T, c *Cluster) {
		owners := []*Host{fillFleet(c), getVMHosts(c, "vm-1").owner}
		updateVMSpec(c, "vm-1", disableSuspension)
		time.Sleep(time.Second)
		plan, err := CallAPI(owners[0], (*apiserver.Server).PlanEvacuation, &evacv1.PlanEvacuationRequest{Hosts: []string{owners[0].Name, owners[1].Name}, Notice: durationpb.New(testNotice)})
		c.RequireNoError(err)
		if suspended := slices.Concat(plan.Hosts[0].VmsToSuspend, plan.Hosts[1].VmsToSuspend); len(plan.VmsWithoutCapacity) != 2 || !slices.Equal(suspended, []string{subjectVM}) {
			t.Errorf("the plan is %v, expected two VMs without capacity, of which %s is suspended", plan, subjectVM)
		}
		c.AllowRestart("vm-1")
		reclaimHosts(c, testNotice, owners...)
		c.WaitUntilConverged()
		for name, expected := range map[string]bool{subjectVM: true, "vm-1": false} {
			if hasEvent(c, name, vmrecord.EventSuspendExpected) != expected || hasEvent(c, name, vmrecord.EventSuspended) != expected || hasEvent(c, name, vmrecord.EventRestartExpected) == expected {
				t.Errorf("the events of VM %s do not match its expected suspension (%t)", name, expected)
			}
		}
	})
}

func TestVMWhoseOnlyTargetIsTooSlowIsSuspended(t *testing.T) {
	options := Options{GroupSize: 3, HostCount: 4, DiskBytes: 16 << 20, ConfigureMember: func(member *membership.Member) {
		if member.Name == "host-0" {
			member.LinkBytesPerSecond = 100e3
		}
	}}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		source, slowHost := c.FindHost("host-3"), c.FindHost("host-0")
		setCordoned(c, true, listOtherHosts(c, source)...)
		c.RequireNoError(source.CreateVM(&evacv1.VMSpec{Name: subjectVM, MemoryBytes: 4 * DefaultMemoryBytes}))
		setCordoned(c, false, listOtherHosts(c, slowHost)...)
		waitUntilStandbyFilled(c, subjectVM)
		setCordoned(c, true, listOtherHosts(c, source)...)
		setCordoned(c, false, slowHost)
		reclaimHosts(c, 20*time.Second, source)
		setCordoned(c, false, c.ListHosts()...)
		requireOutcome(c, "")
	})
}

func TestSuspendedVMResumesOrRestarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change       func(c *Cluster, holder *Host)
		restartCause vmrecord.Cause
	}{
		"holder is revoked": {change: func(c *Cluster, holder *Host) {
			c.RequireNoError(holder.Revoke(time.Minute))
			c.WaitUntil(10*time.Second, func() error {
				if len(holder.GetNode().Standby.ListPinnedCopies()) > 0 {
					return errors.New("the revoked host still has the saved state")
				}
				return nil
			})
			waitUntilReleased(c, time.Minute, holder)
			waitForHolders(c, subjectVM)
			holder.Terminate()
			c.AddHost()
		}},
		"one holder is revoked and the other reboots": {change: func(c *Cluster, holder *Host) {
			other := waitForHolders(c, subjectVM)[1]
			c.RequireNoError(holder.Revoke(time.Minute))
			time.Sleep(50 * time.Millisecond)
			other.Crash()
			other.Start()
			waitUntilReleased(c, time.Minute, holder)
			holder.Terminate()
			c.AddHost()
		}},
		"holder is cut off while no host has room": {change: func(c *Cluster, holder *Host) {
			holder.Isolate()
			time.Sleep(outageDuration)
			c.Heal()
		}},
		"agent of the holder restarts": {change: func(_ *Cluster, holder *Host) {
			holder.KillAgent()
			time.Sleep(agentRestartDelay)
			holder.Start()
		}},
		"holder is lost": {change: func(c *Cluster, holder *Host) {
			holder.Terminate()
			c.AddHost()
		}},
		"holder reboots": {change: func(_ *Cluster, holder *Host) {
			holder.Crash()
			holder.Start()
		}},
		"both holders reboot": {restartCause: vmrecord.CauseSavedStateLost, change: func(c *Cluster, _ *Host) {
			for _, holder := range waitForHolders(c, subjectVM) {
				holder.Crash()
			}
		}},
		"one file is damaged": {change: damageStandbyFiles},
		"both files are damaged": {restartCause: vmrecord.CauseSavedStateLost, change: func(c *Cluster, _ *Host) {
			for _, holder := range waitForHolders(c, subjectVM) {
				damageStandbyFiles(c, holder)
			}
			c.AllowRestart(subjectVM)
		}},
		"timeout passes": {restartCause: vmrecord.CauseSuspendTimeout, change: func(c *Cluster, _ *Host) {
			c.AllowRestart(subjectVM)
			updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.SuspendTimeout = durationpb.New(time.Minute) })
			time.Sleep(time.Minute)
		}},
		"restart is requested without capacity": {change: func(c *Cluster, holder *Host) {
			if _, err := CallAPI(holder, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM}); !errors.Is(err, placement.ErrNoCapacity) {
				c.t.Errorf("RestartVM returned %v, expected ErrNoCapacity", err)
			}
		}},
		"restart is requested": {restartCause: vmrecord.CauseRequested, change: func(c *Cluster, holder *Host) {
			c.AllowRestart(subjectVM)
			c.AddHost()
			c.WaitUntil(resumeLimit, func() error {
				return getError(CallAPI(holder, (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM}))
			})
		}},
		"start, update and recovery are requested": {change: func(c *Cluster, holder *Host) {
			c.RequireNoError(holder.StartVM(subjectVM))
			updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.MemoryBytes += DefaultMemoryBytes / 4 })
			_, _ = CallAPI(holder, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{Vm: subjectVM}) // Nothing needs it.
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, fullFleetOptions, func(_ *testing.T, c *Cluster) {
				test.change(c, suspendSubject(c))
				requireOutcome(c, test.restartCause)
			})
		})
	}
}

func damageStandbyFiles(c *Cluster, holder *Host) {
	files := holder.files.Load()
	directory := files.PathJoin(dataDirectory, "standby")
	names, err := files.List(directory)
	c.RequireNoError(err)
	for _, name := range names {
		file, err := files.OpenReadWrite(files.PathJoin(directory, name), "")
		c.RequireNoError(err)
		_, err = file.WriteAt([]byte("damage"), DefaultMemoryBytes/2)
		c.RequireNoError(errors.Join(err, file.Close()))
	}
}

// Convergence requires that no host keeps a saved state that no record names.
func TestStopAndDeletionDiscardTheSavedState(t *testing.T) {
	runParallelCluster(t, fullFleetOptions, func(t *testing.T, c *Cluster) {
		reclaimHosts(c, testNotice, fillFleet(c), getVMHosts(c, "vm-1").owner)
		c.WaitUntilConverged()
		holder := listHolders(c, subjectVM)[0]
		c.AllowRestart(subjectVM)
		c.RequireNoError(errors.Join(holder.StopVM(subjectVM), holder.DeleteVM("vm-1")))
		c.AddHost()
		c.RequireNoError(holder.StartVM(subjectVM))
		c.WaitUntilConverged()
		if requireBootCount(c, subjectVM, 2); countEventsWithCause(c, subjectVM, vmrecord.EventStopped, vmrecord.CauseSuspensionCanceled) != 1 {
			t.Error("no event says that the stop has ended the suspended guest")
		}
	})
}

// suspendInstance suspends the guest of a VM whether or not another host has room.
func suspendInstance(owner *process, name string) error {
	guests := owner.node.Supervisor
	for _, instance := range guests.ListInstances() {
		if instance.Record.Spec.Name == name && instance.Movable {
			_, err := guests.SuspendInstance(owner.ctx, supervisor.SuspensionRequest{Key: instance.Key, Reason: "a test asks for it"})
			return err
		}
	}
	return fmt.Errorf("%s has no movable instance of VM %s", owner.host.Name, name)
}

// waitForSaveHolder returns the host to which owner would save subjectVM.
func waitForSaveHolder(c *Cluster, owner *Host) (holder *Host) {
	c.WaitUntil(time.Minute, func() error {
		guests := owner.GetNode().Supervisor
		for _, instance := range guests.ListInstances() {
			for _, holder = range c.ListRunningHosts() {
				hasCopy := slices.Contains(holder.GetNode().Standby.ListHeldCopies(), subjectVM) // The owner learns of a loss only at a renewal.
				if hasCopy && instance.Record.Spec.Name == subjectVM && guests.GetSaveOption(instance.Key, nil).Holder == holder.GetID() {
					return nil
				}
			}
		}
		return fmt.Errorf("VM %s has no standby copy", subjectVM)
	})
	return holder
}

func TestSuspensionSurvivesFaultAtEveryStep(t *testing.T) {
	sweepSteps(t, stepOperation{
		parties: []string{"source", "holder", "new-owner", "leader"},
		prepare: func(c *Cluster) ([]*Host, func() error) {
			hosts, bootCount := getVMHosts(c, subjectVM), c.GetVMStats(subjectVM).BootCount
			holder := waitForSaveHolder(c, hosts.owner)
			target := getAPIHost(c, hosts.owner, holder)
			setWorkload(c, subjectVM, BusyWorkload)
			setCordoned(c, true, listOtherHosts(c, target)...)
			source := hosts.owner.process.Load()
			return []*Host{hosts.owner, holder, target, hosts.leader}, func() error {
				defer setCordoned(c, false, c.ListHosts()...)
				err := suspendInstance(source, subjectVM)
				c.SetWorkload(subjectVM, IdleWorkload)
				time.Sleep(3 * time.Second)
				if guestHosts := c.ListGuestHosts(subjectVM); err == nil && (!slices.Equal(guestHosts, []*Host{target}) || c.GetVMStats(subjectVM).BootCount != bootCount) {
					err = fmt.Errorf("VM %s has not resumed on %s", subjectVM, target.Name)
				}
				return err
			}
		},
	})
}

func TestSnapshotLeavesTheVMSuspended(t *testing.T) {
	options := fullFleetOptions
	options.HasObjectStore = true
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		suspendSubject(c)
		createSnapshot(c, subjectVM, "while-suspended")
		requireOutcome(c, "")
	})
}
