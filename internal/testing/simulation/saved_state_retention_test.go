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
			member.LinkBytesPerSecond = 10e3 // The load of the saved state takes half a minute.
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
		if reclaimHosts(c, 45*time.Second, target); hasEvent(c, subjectVM, vmrecord.EventResumed) {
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
		usage := holder.GetNode().Disks.GetUsage()
		holder.KillAgent()
		time.Sleep(agentRestartDelay)
		reducedBytes.Store(usage.UsedBytes) // What the host already stores then reaches into its evacuation reserve.
		holder.Start()
		if actual := holder.GetNode().Disks.GetUsage().CapacityBytes; actual != usage.UsedBytes {
			t.Fatalf("the capacity is %d bytes, expected %d", actual, usage.UsedBytes)
		}
		requireOutcome(c, "")
	})
}
