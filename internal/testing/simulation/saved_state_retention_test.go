package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory/standby"
)

func TestHostWithANoticeDoesNotCompleteAResumption(t *testing.T) {
	options := fullFleetOptions
	options.ConfigureMember = func(member *membership.Member) {
		if member.Name == fmt.Sprint("host-", options.HostCount) {
			member.LinkBytesPerSecond = 100e3 // The load of the saved state takes some seconds.
		}
	}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		suspendSubject(c)
		target := c.AddHost()
		c.WaitUntil(resumeLimit, func() error {
			if getVMHosts(c, subjectVM).owner != target {
				return errors.New("the new host is not loading the saved state")
			}
			return nil
		})
		if reclaimHosts(c, time.Minute, target); hasEvent(c, subjectVM, vmrecord.EventResumed) {
			t.Fatal("the VM has resumed on the host with a notice")
		}
		requireOutcome(c, "")
	})
}

func TestSavedStateOutlastsARestartOfItsHolderInsideTheReserve(t *testing.T) {
	var reducedBytes atomic.Int64
	options := fullFleetOptions
	options.ConfigureMember = func(member *membership.Member) { member.DiskBytes = cmp.Or(reducedBytes.Swap(0), member.DiskBytes) }
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		holder := suspendSubject(c)
		// The saved state and the replicas then fill the holder, including its evacuation reserve.
		capacityBytes := DefaultMemoryBytes + int64(len(holder.GetNode().Disks.GetUsage().Replicas)+1)*DefaultDiskBytes
		holder.KillAgent()
		time.Sleep(agentRestartDelay)
		reducedBytes.Store(capacityBytes)
		holder.Start()
		if actual := holder.GetNode().Disks.GetUsage().CapacityBytes; actual != capacityBytes {
			t.Fatalf("the capacity is %d bytes, expected %d", actual, capacityBytes)
		}
		requireOutcome(c, "")
	})
}

// The holder's next agent finds the state of a VM of which only its former voters have a tombstone.
func TestHolderReleasesTheStateOfADeletedVMThatTheCatalogHasForgotten(t *testing.T) {
	runParallelCluster(t, fullFleetOptions, func(t *testing.T, c *Cluster) {
		holder, deleted := suspendSubject(c), ids.New[ids.VMID]()
		group, voters := deleted.GetGroup(ids.KindVM), listOtherHosts(c, holder)
		groups := voters[0].GetNode().Groups
		groups.AddHints(group, listHostIDs(voters))
		c.RequireNoError(groups.PurgeGroup(t.Context(), group, listHostIDs(voters)))
		encodeField := func(vm ids.VMID) []byte { return binary.BigEndian.AppendUint64([]byte{7, 0x1b}, uint64(vm)) } // Key 7 in CBOR.
		subjectField := encodeField(getSubjectID(c))
		holder.KillAgent()
		index := bytes.LastIndex(*holder.keptData[0], subjectField)
		copy((*holder.keptData[0])[index:], encodeField(deleted))
		holder.Start()
		hasState := func() bool {
			return slices.ContainsFunc(holder.GetNode().Standby.ListPinnedCopies(), func(pinned standby.PinnedCopy) bool { return pinned.VM == deleted })
		}
		if !hasState() {
			t.Fatal("the agent has not restored the saved state")
		}
		if time.Sleep(time.Minute); hasState() {
			t.Error("the holder keeps the saved state of the deleted VM")
		}
	})
}

func TestSavedStateDisplacesStandbyCopies(t *testing.T) {
	options := fullFleetOptions
	options.DiskBytes = 2 * DefaultMemoryBytes // Each host has the space for one copy.
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		owner := fillFleet(c)
		time.Sleep(time.Minute)
		reclaimHosts(c, 30*time.Second, owner, waitForSaveHolder(c, owner))
		c.AddHost()
		requireOutcome(c, "")
	})
}

func TestSuspendedVMWaitsForASilentHolderOnlyUntilItsDeadline(t *testing.T) {
	runSharedHolderCluster(t, func(c *Cluster, _ []*Host, _ []string) {
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.FailoverTimeout = durationpb.New(time.Hour) })
		setCordoned(c, true, c.ListHosts()...)
		reclaimHosts(c, time.Minute, getVMHosts(c, subjectVM).owner)
		holder := listHolders(c, subjectVM)[0]
		c.RequireNoError(holder.Revoke(time.Minute))
		time.Sleep(time.Second)
		holder.Terminate()
		c.AddHost() // The holder may have had a VM of its own.
		time.Sleep(20 * time.Second)
		target := c.AddHost()
		time.Sleep(30 * time.Second)
		vm, err := target.GetVM(subjectVM)
		c.RequireNoError(err)
		if usedBytes := target.GetNode().Supervisor.Ledger.GetMemoryLoad().UsedBytes; usedBytes > 0 || !strings.Contains(vm.StateReason, "silent") {
			t.Errorf("the VM reserves %d bytes and waits because %q, expected no reservation and the holder's silence", usedBytes, vm.StateReason)
		}
		waitUntilBootCount(c, subjectVM, 2, 10*time.Second+restartLimit)
	})
}
