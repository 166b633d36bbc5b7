package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/control/supervisor"
	"evac/internal/operator/apiserver"
)

// createVMsOn leaves every host but owner cordoned.
func createVMsOn(c *Cluster, owner *Host, specs ...*evacv1.VMSpec) {
	c.t.Helper()
	setCordoned(c, false, c.ListHosts()...)
	for _, spec := range specs {
		c.RequireNoError(owner.CreateVM(spec))
		waitUntilBootCount(c, spec.Name, 1, restartLimit)
		moveVM(c, spec.Name, owner)
	}
	setCordoned(c, true, listOtherHosts(c, owner)...)
}

func updateVMSpec(c *Cluster, name string, update func(*evacv1.VMSpec)) {
	c.t.Helper()
	vm, err := getAPIHost(c).GetVM(name)
	c.RequireNoError(err)
	update(vm.Spec)
	_, err = CallAPI(getAPIHost(c), (*apiserver.Server).UpdateVM, &evacv1.UpdateVMRequest{Spec: vm.Spec})
	c.RequireNoError(err)
}

func waitUntilOnlyGuestIsOn(c *Cluster, name string, timeout time.Duration, expected ...*Host) {
	c.t.Helper()
	c.WaitUntil(timeout, func() error {
		if hosts := c.ListGuestHosts(name); len(hosts) != 1 || !slices.Contains(expected, hosts[0]) {
			return fmt.Errorf("VM %s has %d guests and is not on one of the %d expected hosts alone", name, len(hosts), len(expected))
		}
		return nil
	})
}

func TestStandbyCopiesDoNotLetLowPriorityTakeLastCapacity(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, MemoryBytes: 4 * DefaultMemoryBytes, DiskBytes: 8 << 20}, func(_ *testing.T, c *Cluster) {
		source, target := c.ListHosts()[0], c.ListHosts()[1]
		createVMsOn(c, target, &evacv1.VMSpec{Name: "resident", MemoryBytes: 2 * DefaultMemoryBytes})
		createVMsOn(c, source, &evacv1.VMSpec{Name: "batch-0"}, &evacv1.VMSpec{Name: "batch-1"})
		setCordoned(c, false, target)
		waitUntilStandbyFilled(c, "batch-0")
		waitUntilStandbyFilled(c, "batch-1")
		// This VM is too new to have a standby copy.
		createVMsOn(c, source, &evacv1.VMSpec{Name: "important", Priority: 100})
		setCordoned(c, false, target)
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, "important", testNotice, target)
	})
}

func TestRunningMigrationYieldsLastCapacityToHigherPriority(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, MemoryBytes: 3 * DefaultMemoryBytes}, func(_ *testing.T, c *Cluster) {
		source, target := c.ListHosts()[0], c.ListHosts()[1]
		createVMsOn(c, target, &evacv1.VMSpec{Name: "resident", MemoryBytes: 2 * DefaultMemoryBytes})
		createVMsOn(c, source, &evacv1.VMSpec{Name: "first", Priority: 1}, &evacv1.VMSpec{Name: "second"})
		setCordoned(c, false, target)
		source.SetFailpoint(failpoint.Precopy, &failpoint.Rule{VM: "first"})
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
		updateVMSpec(c, "second", func(spec *evacv1.VMSpec) { spec.Priority = 2 })
		waitUntilOnlyGuestIsOn(c, "second", 2*time.Second, target)
	})
}

// Every host had a rebalance recommendation (https://github.com/aws/aws-node-termination-handler/issues/321).
func TestHostWithRebalanceRecommendationIsLastResort(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		source, preferred, advised := c.ListHosts()[0], c.ListHosts()[1], c.ListHosts()[2:]
		createVMsOn(c, preferred, &evacv1.VMSpec{Name: "resident"})
		createVMsOn(c, source, &evacv1.VMSpec{Name: subjectVM})
		for _, host := range advised {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Uncordon: true, Cloud: &notice.Notice{Cordon: true}})
		}
		setCordoned(c, false, preferred)
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, preferred)
		c.RequireNoError(preferred.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, advised...)
		requireBootCount(c, subjectVM, 1)
		c.AllowRestart(subjectVM)
		c.KillGuests(subjectVM, c.ListGuestHosts(subjectVM)[0])
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
	})
}

func TestWaveKeepsAntiAffinityWithoutFurtherMoves(t *testing.T) {
	const groupCount, memberBytes = 8, DefaultMemoryBytes
	runParallelCluster(t, Options{GroupSize: 5, MemoryBytes: 64 << 20, DiskBytes: 8 << 20, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
		sources, targets := c.ListHosts()[:3], c.ListHosts()[3:]
		var names []string
		for index, source := range sources {
			for group := range groupCount {
				name := fmt.Sprintf("member-%d-%d", group, index)
				createVMsOn(c, source, &evacv1.VMSpec{Name: name, MemoryBytes: memberBytes + int64(group)*4096})
				updateVMSpec(c, name, func(spec *evacv1.VMSpec) { spec.AntiAffinityGroup = fmt.Sprint("group-", group) })
				names = append(names, name)
			}
		}
		setCordoned(c, false, c.ListHosts()...)
		c.WaitUntilConverged()
		noticeTime := time.Now()
		for _, source := range sources {
			source.GetNode().Controller.ApplyChange(hostcontrol.Change{Revoke: true, Notice: time.Minute})
		}
		waitUntilReleased(c, time.Minute, sources...)
		c.WaitUntilConverged()
		for group := range groupCount {
			remaining := slices.Clone(targets)
			for index := range sources {
				owner := getVMHosts(c, fmt.Sprintf("member-%d-%d", group, index)).owner
				remaining = slices.DeleteFunc(remaining, func(host *Host) bool { return host == owner })
			}
			if len(remaining) > 0 {
				t.Errorf("two members of group %d share a host", group)
			}
		}
		events, err := targets[0].ListEvents("")
		c.RequireNoError(err)
		events = slices.DeleteFunc(events, func(event *evacv1.Event) bool {
			return event.Type != string(vmrecord.EventMigrated) || event.Time.AsTime().Before(noticeTime)
		})
		if len(events) != len(names) {
			t.Errorf("%d VMs moved %d times", len(names), len(events))
		}
	})
}

func TestAntiAffinityViolationIsReportedAndRepairedWhenAHostOpens(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		owner, other := c.ListHosts()[0], c.ListHosts()[1]
		createVMsOn(c, owner, &evacv1.VMSpec{Name: "first", Priority: 1, AntiAffinityGroup: "chat"}, &evacv1.VMSpec{Name: "second"})
		updateVMSpec(c, "second", func(spec *evacv1.VMSpec) { spec.AntiAffinityGroup = "chat" })
		requireReportedGroups := func(expected ...string) {
			time.Sleep(2 * time.Second)
			status, err := CallAPI(owner, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			if groups := status.GetColocatedAntiAffinityGroups(); err != nil || !slices.Equal(groups, expected) {
				t.Errorf("the status reports the groups %v with error %v, expected %v", groups, err, expected)
			}
		}
		requireReportedGroups("chat")
		setCordoned(c, false, other)
		waitUntilOnlyGuestIsOn(c, "second", testNotice, other)
		waitUntilOnlyGuestIsOn(c, "first", time.Second, owner)
		requireReportedGroups()
	})
}

func TestMigrationOfAnotherHostYieldsLastCapacityToHigherPriority(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 8, MemoryBytes: 4 * DefaultMemoryBytes, DiskBytes: 8 << 20}, func(_ *testing.T, c *Cluster) {
		earlier, waiting, later, target := c.ListHosts()[0], c.ListHosts()[1], c.ListHosts()[2], c.ListHosts()[3]
		createVMsOn(c, target, &evacv1.VMSpec{Name: "resident", MemoryBytes: 2 * DefaultMemoryBytes})
		createVMsOn(c, earlier, &evacv1.VMSpec{Name: "batch", MemoryBytes: 2 * DefaultMemoryBytes})
		// This VM competes for the memory that the canceled migration frees.
		createVMsOn(c, waiting, &evacv1.VMSpec{Name: "competitor", MemoryBytes: 2 * DefaultMemoryBytes})
		createVMsOn(c, later, &evacv1.VMSpec{Name: "important", Priority: 100})
		setCordoned(c, true, later)
		setCordoned(c, false, target)
		earlier.SetFailpoint(failpoint.Precopy, &failpoint.Rule{VM: "batch"})
		c.RequireNoError(earlier.Revoke(time.Minute))
		waitUntilOutgoing(c, earlier, func(status *supervisor.MigrationStatus) bool { return status.Held })
		c.RequireNoError(waiting.Revoke(time.Minute))
		time.Sleep(time.Second)
		c.RequireNoError(later.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, "important", 3*time.Second, target)
		requireBootCount(c, "important", 1)
	})
}

func TestEachHigherPriorityCancelsAMigrationOfItsOwn(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 8, MemoryBytes: 4 * DefaultMemoryBytes, DiskBytes: 8 << 20}, func(_ *testing.T, c *Cluster) {
		earlier, later, target := c.ListHosts()[:2], c.ListHosts()[2], c.ListHosts()[3]
		createVMsOn(c, target, &evacv1.VMSpec{Name: "resident", MemoryBytes: 2 * DefaultMemoryBytes})
		for _, host := range earlier {
			createVMsOn(c, host, &evacv1.VMSpec{Name: "batch-" + host.Name})
		}
		createVMsOn(c, later, &evacv1.VMSpec{Name: "important-0", Priority: 100}, &evacv1.VMSpec{Name: "important-1", Priority: 100})
		setCordoned(c, true, later)
		setCordoned(c, false, target)
		for _, host := range earlier {
			host.SetFailpoint(failpoint.Precopy, &failpoint.Rule{VM: "batch-" + host.Name})
			c.RequireNoError(host.Revoke(time.Minute))
			waitUntilOutgoing(c, host, func(status *supervisor.MigrationStatus) bool { return status.Held })
		}
		c.RequireNoError(later.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, "important-0", 3*time.Second, target)
		waitUntilOnlyGuestIsOn(c, "important-1", 3*time.Second, target)
	})
}
