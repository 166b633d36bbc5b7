package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/supervisor"
)

var (
	preemptionOptions = Options{GroupSize: 3, HostCount: 8, MemoryBytes: 4 * DefaultMemoryBytes, DiskBytes: 8 << 20, ConfigureNode: disableStandby}
	longNotice        = hostcontrol.Change{Revoke: true, Notice: 2 * time.Minute}
)

// holdEvacuation applies change to source, and returns when the migration of VM name has memory on target.
func holdEvacuation(c *Cluster, source, target *Host, name string, change hostcontrol.Change) {
	setCordoned(c, true, c.ListHosts()...)
	setCordoned(c, false, target)
	source.SetFailpoint(failpoint.Precopy, &failpoint.Rule{VM: name})
	source.GetNode().Controller.ApplyChange(change)
	waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
}

func newLargeSpec(name string, priority int32) *evacv1.VMSpec {
	return &evacv1.VMSpec{Name: name, MemoryBytes: 3 * DefaultMemoryBytes, Priority: priority}
}

func TestPriorityThatRoseDuringAMoveIsNotPreempted(t *testing.T) {
	runParallelCluster(t, preemptionOptions, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()[3:]
		createVMsOn(c, hosts[0], newLargeSpec(subjectVM, 0))
		createVMsOn(c, hosts[1], newLargeSpec("later", 5))
		holdEvacuation(c, hosts[0], hosts[2], subjectVM, longNotice)
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.Priority = 9 })
		hosts[1].GetNode().Controller.ApplyChange(longNotice)
		if time.Sleep(3 * time.Second); hasEvent(c, subjectVM, vmrecord.EventMigrationAborted) || !hasEvent(c, "later", vmrecord.EventCapacityNeeded) {
			t.Error("the migration of priority 9 was aborted, or priority 5 reports no shortage")
		}
	})
}

func TestPriorityThatFellDuringAMoveIsPreempted(t *testing.T) {
	runParallelCluster(t, preemptionOptions, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()[3:]
		createVMsOn(c, hosts[0], newLargeSpec(subjectVM, 9))
		createVMsOn(c, hosts[1], newLargeSpec("later", 5))
		holdEvacuation(c, hosts[0], hosts[2], subjectVM, longNotice)
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.Priority = 0 })
		hosts[1].GetNode().Controller.ApplyChange(longNotice)
		waitUntilOnlyGuestIsOn(c, "later", 3*time.Second, hosts[2])
		if hasEvent(c, "later", vmrecord.EventRestartExpected) {
			t.Error("the VM was warned of a restart while a host made room for it")
		}
	})
}

func TestPreemptionCancelsTheLowestPriorityOfAllTargets(t *testing.T) {
	runParallelCluster(t, preemptionOptions, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()[3:]
		createVMsOn(c, hosts[0], &evacv1.VMSpec{Name: "medium", MemoryBytes: 2 * DefaultMemoryBytes, Priority: 5})
		createVMsOn(c, hosts[1], newLargeSpec("low", 0))
		createVMsOn(c, hosts[2], newLargeSpec("high", 9))
		holdEvacuation(c, hosts[0], hosts[3], "medium", longNotice)
		holdEvacuation(c, hosts[1], hosts[4], "low", longNotice)
		setCordoned(c, false, hosts[3])
		hosts[2].GetNode().Controller.ApplyChange(longNotice)
		waitUntilOnlyGuestIsOn(c, "high", 5*time.Second, hosts[4])
	})
}

func TestDrainYieldsItsMigrationToAnyVMUnderADeadline(t *testing.T) {
	runParallelCluster(t, preemptionOptions, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()[3:]
		createVMsOn(c, hosts[0], newLargeSpec("drained", 9))
		createVMsOn(c, hosts[1], newLargeSpec(subjectVM, 0))
		holdEvacuation(c, hosts[0], hosts[2], "drained", hostcontrol.Change{Drain: true})
		hosts[1].GetNode().Controller.ApplyChange(longNotice)
		waitUntilOnlyGuestIsOn(c, subjectVM, 5*time.Second, hosts[2])
	})
}

func TestDrainTakesNoReservationOfAVMUnderADeadline(t *testing.T) {
	options := preemptionOptions
	options.LinkBytesPerSecond = DefaultMemoryBytes / 2
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		drained := c.ListHosts()[5]
		createVMsOn(c, drained, newLargeSpec("drained", 9))
		source, _ := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: "first"}, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 2 * DefaultMemoryBytes})
		source.GetNode().Controller.ApplyChange(longNotice)
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
		drained.GetNode().Controller.ApplyChange(hostcontrol.Change{Drain: true})
		if time.Sleep(5 * time.Second); hasEvent(c, subjectVM, vmrecord.EventCapacityNeeded) || !hasEvent(c, "drained", vmrecord.EventCapacityNeeded) {
			t.Error("the VM under a deadline reports a shortage, or the drained one reports none")
		}
	})
}
