package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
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
