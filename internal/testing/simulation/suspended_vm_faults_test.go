package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/memory/standby"
	"evac/internal/operator/apiserver"
)

func TestRecoveryLeavesAResumingVMAlone(t *testing.T) {
	t.Parallel()
	options := fullFleetOptions
	options.ConfigureMember = func(member *membership.Member) {
		if member.Name == fmt.Sprint("host-", options.HostCount) {
			member.LinkBytesPerSecond = 10e3 // The load of the saved state takes half a minute.
		}
	}
	for name, request := range map[string]*evacv1.RecoverGroupsRequest{"all VMs": {All: true}, "named VM": {Vm: subjectVM}} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				holder, target := suspendSubject(c), c.AddHost()
				c.WaitUntil(resumeLimit, func() error {
					if getVMHosts(c, subjectVM).owner != target {
						return errors.New("the new host is not loading the saved state")
					}
					return nil
				})
				c.RequireNoError(getError(CallAPI(holder, (*apiserver.Server).RecoverGroups, request)))
				if hasEvent(c, subjectVM, vmrecord.EventResumed) {
					t.Fatal("the VM has resumed before the end of the recovery, expected a slower load")
				}
				requireOutcome(c, "")
			})
		})
	}
}

// A checkpoint lacks writes that the saved guest has seen acknowledged.
func TestSavedStateDoesNotResumeAfterAnInterruptedRecovery(t *testing.T) {
	t.Parallel()
	for name, hasRoom := range map[string]bool{"with room": true, "without room": false} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
				createVMs(c, 1)
				time.Sleep(2 * checkpointInterval)
				hosts := getVMHosts(c, subjectVM)
				holder, caller := c.AddHost(), c.AddHost()
				c.WaitUntilConverged()
				setCordoned(c, true, listOtherHosts(c, holder)...)
				source := hosts.owner.GetNode().Supervisor
				request := supervisor.SuspensionRequest{Key: source.ListInstances()[0].Key}
				for _, host := range listOtherHosts(c, holder) {
					request.ExcludedHolders = append(request.ExcludedHolders, host.GetID())
				}
				c.RequireNoError(getError(source.SuspendInstance(t.Context(), request)))
				setCordoned(c, true, holder)
				c.AllowLostWrites(subjectVM)
				eraseReplicas(c, getVMHosts(c, subjectVM).replicas)
				setCordoned(c, !hasRoom, c.ListHosts()...)
				isolateAtDiskRecovery(c, caller)
				recovery := &evacv1.RecoverGroupsRequest{Vm: subjectVM, Sources: []string{"checkpoint"}}
				if _, err := CallAPI(caller, (*apiserver.Server).RecoverGroups, recovery); err == nil {
					t.Fatal("the recovery has succeeded, expected its interruption")
				}
				c.Heal()
				time.Sleep(outageDuration)
				if suspended := listSuspendedVMs(c); len(suspended) != 1 {
					t.Fatalf("the suspended VMs are %v, expected %s", suspended, subjectVM)
				}
				requireRecovery(c, subjectVM)
				setCordoned(c, false, c.ListHosts()...)
				requireOutcome(c, vmrecord.CauseRecovery)
			})
		})
	}
}

func isolateAtDiskRecovery(c *Cluster, isolated *Host) {
	isolate := sync.OnceFunc(isolated.Isolate)
	for _, host := range c.ListRunningHosts() {
		groups := host.GetNode().Groups
		groups.OnChange(ids.KindDisk, func(group ids.GroupID) {
			if disk, _, _ := diskrecord.Type.GetLocal(groups, ids.VMID(group.Key)); disk.WasRecovered() {
				isolate()
			}
		})
	}
}

// waitForSavedCopy returns as soon as a host other than holder has a pinned copy for which accept holds.
func waitForSavedCopy(c *Cluster, holder *Host, accept func(standby.PinnedCopy) bool) *Host {
	for deadline := time.Now().Add(testNotice); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		for _, host := range listOtherHosts(c, holder) {
			if slices.ContainsFunc(host.GetNode().Standby.ListPinnedCopies(), accept) {
				return host
			}
		}
	}
	c.t.Fatalf("no host has received the saved state within %v", testNotice)
	return nil
}

func TestHolderEndsWhileItMovesASavedState(t *testing.T) {
	t.Parallel()
	for name, restartCause := range map[string]vmrecord.Cause{"before the seal": vmrecord.CauseSavedStateLost, "before the commit": ""} {
		t.Run(name, func(t *testing.T) {
			options := fullFleetOptions
			options.HostCount = 6
			runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
				holder := revokeSoleHolder(c, time.Minute)
				receiver := waitForSavedCopy(c, holder, func(pinned standby.PinnedCopy) bool { return pinned.IsSealed || restartCause != "" })
				holder.Terminate()
				time.Sleep(outageDuration)
				c.RequireNoError(receiver.Revoke(time.Minute))
				waitUntilReleased(c, time.Minute, receiver)
				receiver.Terminate()
				c.AddHost()
				c.AddHost()
				requireOutcome(c, restartCause)
			})
		})
	}
}

func TestHolderWithoutAVoteReleasesTheStateOfAVMDeletedDuringItsRestart(t *testing.T) {
	options := fullFleetOptions
	options.HostCount = 12
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		createVMs(c, options.HostCount)
		var name string
		var holder *Host
		for index := 0; holder == nil || slices.Contains(getVMHosts(c, name).voters, holder); index++ {
			name = fmt.Sprint("vm-", index)
			reclaimHosts(c, testNotice, getVMHosts(c, name).owner)
			c.WaitUntilConverged()
			holder = waitForHolders(c, name)[0]
		}
		holder.KillAgent()
		c.RequireNoError(getAPIHost(c).DeleteVM(name))
		holder.Start()
		c.WaitUntil(time.Minute, func() error {
			if slices.ContainsFunc(holder.GetNode().Standby.ListPinnedCopies(), func(pinned standby.PinnedCopy) bool { return pinned.Name == name }) {
				return fmt.Errorf("%s keeps the saved state of the deleted VM %s", holder.Name, name)
			}
			return nil
		})
	})
}
