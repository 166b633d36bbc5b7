package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// newVictimOptions gives host-0 and host-1 the memory for one VM of 4 MiB each, and three further hosts none.
func newVictimOptions(configure func(*membership.Member)) Options {
	options := Options{GroupSize: 3, HostCount: 5, MemoryBytes: 5 * DefaultMemoryBytes, DiskBytes: 16 << 20, AllowWaitingVMs: true}
	options.ConfigureMember = func(member *membership.Member) {
		if member.Name != "host-0" && member.Name != "host-1" {
			member.MemoryBytes = 4096
		}
		configure(member)
	}
	return options
}

// createVMOnlyOn needs no migration, and so no memory elsewhere.
func createVMOnlyOn(c *Cluster, owner *Host, spec *evacv1.VMSpec) {
	setCordoned(c, true, slices.DeleteFunc([]*Host{c.FindHost("host-0"), c.FindHost("host-1")}, func(host *Host) bool { return host == owner })...)
	time.Sleep(5 * time.Second)
	c.RequireNoError(owner.CreateVM(spec))
	waitUntilOnlyGuestIsOn(c, spec.Name, restartLimit, owner)
	setCordoned(c, false, c.ListHosts()...)
}

func requireNoSuspension(c *Cluster, name string) {
	c.t.Helper()
	if hasEvent(c, name, vmrecord.EventSuspended) {
		c.t.Errorf("VM %s was suspended", name)
	}
}

func TestNoVictimIsSuspendedUnlessAllHaveAHolder(t *testing.T) {
	// Only host-1 has the disk space for a state of more than 1 MiB.
	options := newVictimOptions(func(member *membership.Member) {
		if member.Name != "host-1" {
			member.DiskBytes = 2 << 20
		}
	})
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		source, target := c.FindHost("host-0"), c.FindHost("host-1")
		createVMOnlyOn(c, source, &evacv1.VMSpec{Name: "high", MemoryBytes: 4*DefaultMemoryBytes + DefaultMemoryBytes/4, Priority: 1})
		createVMOnlyOn(c, target, &evacv1.VMSpec{Name: "large", MemoryBytes: 3 * DefaultMemoryBytes})
		createVMOnlyOn(c, target, &evacv1.VMSpec{Name: "small", MemoryBytes: DefaultMemoryBytes})
		reclaimHosts(c, 30*time.Second, source)
		time.Sleep(time.Minute)
		if requireNoSuspension(c, "small"); !slices.Equal(listSuspendedVMs(c), []string{"high"}) {
			c.t.Errorf("the suspended VMs are %v, expected high", listSuspendedVMs(c))
		}
	})
}

func TestOnlyAVMThatKeepsItsMemoryUnderANoticeSuspendsOthers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sourceRate int64
		endSource  func(c *Cluster, source *Host)
		suspended  []string
	}{
		"notice": {8e6, func(c *Cluster, source *Host) {
			time.Sleep(30 * time.Second) // The standby copies are made.
			if suspended, restarted := planNotice(c, 30*time.Second, source); !slices.Equal(suspended, []string{"low"}) || len(restarted) > 0 {
				c.t.Errorf("the plan suspends %v and restarts %v, expected only the suspension of low", suspended, restarted)
			}
			reclaimHosts(c, 30*time.Second, source)
		}, []string{"low"}},
		"notice that is too short": {100e3, func(c *Cluster, source *Host) {
			c.AllowRestart("high")
			reclaimHosts(c, 5*time.Second, source)
		}, nil},
		"exit of the agent": {8e6, func(c *Cluster, source *Host) {
			c.RequireNoError(source.GetNode().Controller.DrainForShutdown(c.t.Context(), 30*time.Second))
			source.Terminate()
		}, []string{"high"}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newVictimOptions(func(member *membership.Member) {
				if member.Name == "host-0" {
					member.LinkBytesPerSecond = test.sourceRate
				}
			})
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				source := c.FindHost("host-0")
				createVMOnlyOn(c, source, &evacv1.VMSpec{Name: "high", MemoryBytes: 4 * DefaultMemoryBytes, Priority: 1})
				createVMOnlyOn(c, c.FindHost("host-1"), &evacv1.VMSpec{Name: "low", MemoryBytes: 4 * DefaultMemoryBytes})
				time.Sleep(time.Second)
				test.endSource(c, source)
				time.Sleep(time.Minute)
				if suspended := listSuspendedVMs(c); !slices.Equal(suspended, test.suspended) {
					t.Errorf("the suspended VMs are %v, expected %v", suspended, test.suspended)
				}
			})
		})
	}
}

func TestMemoryThatWasFreedForAVMIsReleasedWhenItGoesElsewhere(t *testing.T) {
	options := newVictimOptions(func(member *membership.Member) {
		if member.Name == "host-1" {
			member.LinkBytesPerSecond, member.DiskBytes = 400e3, 2<<20 // The victim's suspension takes about 10 s.
		}
	})
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		source, target := c.FindHost("host-0"), c.FindHost("host-1")
		createVMOnlyOn(c, source, &evacv1.VMSpec{Name: "high", MemoryBytes: 4 * DefaultMemoryBytes, Priority: 1})
		createVMOnlyOn(c, target, &evacv1.VMSpec{Name: "low", MemoryBytes: 4 * DefaultMemoryBytes})
		c.RequireNoError(source.Revoke(20 * time.Second))
		ledger := target.GetNode().Supervisor.Ledger
		c.WaitUntil(20*time.Second, func() error {
			if ledger.GetMemoryLoad().Awaited == nil {
				return errors.New("the target frees no memory")
			}
			return nil
		})
		c.options.ConfigureMember = nil
		waitUntilOnlyGuestIsOn(c, "high", 5*time.Second, c.AddHost())
		if awaited := ledger.GetMemoryLoad().Awaited; awaited != nil {
			t.Errorf("the target keeps its memory for %+v", awaited)
		}
		time.Sleep(time.Minute)
		requireNoSuspension(c, "low")
	})
}

// The recipient answers heartbeats and requests, but its link would need 100 s for the state.
func TestSavedStateMovesPastASlowRecipient(t *testing.T) {
	options := fullFleetOptions
	options.HostCount = 6
	options.ConfigureMember = func(member *membership.Member) {
		if member.Name == fmt.Sprint("host-", options.HostCount) {
			member.LinkBytesPerSecond = 10e3
		}
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		suspendSubject(c)
		holders := waitForHolders(c, subjectVM)
		others := listOtherHosts(c, holders...)
		setCordoned(c, true, others...)
		c.options.MemoryBytes = 4096
		slowHost := c.AddHost()
		time.Sleep(5 * time.Second)
		for _, holder := range holders {
			c.RequireNoError(holder.Revoke(30 * time.Second))
		}
		c.WaitUntil(5*time.Second, func() error {
			if len(slowHost.GetNode().Standby.ListPinnedCopies()) == 0 {
				return errors.New("the slow host receives no saved state")
			}
			return nil
		})
		setCordoned(c, false, others...)
		time.Sleep(20 * time.Second)
		if !slices.ContainsFunc(others, func(host *Host) bool { return slices.Contains(listHolders(c, subjectVM), host) }) {
			t.Error("no host with a fast link has the saved state")
		}
	})
}

func TestDrainOfASuspendedVMEndsAfterItsResumptionOrAtItsTimeout(t *testing.T) {
	t.Parallel()
	for _, hasCapacity := range []bool{true, false} {
		t.Run(fmt.Sprint("capacity=", hasCapacity), func(t *testing.T) {
			runParallelCluster(t, fullFleetOptions, func(t *testing.T, c *Cluster) {
				holder := suspendSubject(c)
				c.RequireNoError(getError(CallAPI(holder, (*apiserver.Server).DrainVM, &evacv1.DrainVMRequest{Name: subjectVM, Timeout: durationpb.New(time.Minute)})))
				if time.Sleep(30 * time.Second); !slices.Contains(listSuspendedVMs(c), subjectVM) {
					t.Fatal("the drain has ended the suspension")
				}
				if c.AllowRestart(subjectVM); hasCapacity {
					c.AddHost()
				}
				time.Sleep(40 * time.Second)
				vm, err := holder.GetVM(subjectVM)
				if c.RequireNoError(err); vm.State != evacv1.VMState_VM_STATE_STOPPED || hasEvent(c, subjectVM, vmrecord.EventResumed) != hasCapacity {
					t.Errorf("the VM is %v, expected a stop, and a resumption before it only with capacity", vm.State)
				}
			})
		})
	}
}
