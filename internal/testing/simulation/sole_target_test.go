package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/supervisor"
	"evac/internal/operator/apiserver"
)

// createVMsWithSoleTarget cordons every host but source and target.
func createVMsWithSoleTarget(c *Cluster, specs ...*evacv1.VMSpec) (source, target *Host) {
	source, target = c.ListHosts()[3], c.ListHosts()[4]
	createVMsOn(c, source, specs...)
	setCordoned(c, false, target)
	c.WaitUntilConverged()
	return source, target
}

func TestVMStaysIfItsSoleTargetLeavesFirst(t *testing.T) {
	for name, change := range map[string]hostcontrol.Change{"drain": {Drain: true}, "notice": {Revoke: true, Notice: 10 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, slowMoveOptions, func(_ *testing.T, c *Cluster) {
				source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 8 * DefaultMemoryBytes})
				source.GetNode().Controller.ApplyChange(change)
				waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 3*DefaultMemoryBytes })
				c.RequireNoError(target.Revoke(2 * time.Minute))
				time.Sleep(15 * time.Second)
				waitUntilOnlyGuestIsOn(c, subjectVM, time.Second, source)
			})
		})
	}
}

func TestEndOfOneMoveWarnsNoOtherGuest(t *testing.T) {
	for name, endMove := range map[string]func(c *Cluster, source, target *Host){
		"stop": func(c *Cluster, source, _ *Host) { c.RequireNoError(source.StopVM("first")) },
		"cancel": func(c *Cluster, source, _ *Host) {
			_, err := CallAPI(source, (*apiserver.Server).CancelMigration, &evacv1.CancelMigrationRequest{Name: "first"})
			c.RequireNoError(err)
		},
		"agent restart": func(_ *Cluster, _, target *Host) {
			target.KillAgent()
			time.Sleep(2 * time.Second)
			target.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, slowMoveOptions, func(t *testing.T, c *Cluster) {
				source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: "first", MemoryBytes: 6 * DefaultMemoryBytes, Priority: 1}, &evacv1.VMSpec{Name: subjectVM})
				c.RequireNoError(source.Revoke(2 * time.Minute))
				waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
				endMove(c, source, target)
				waitUntilOnlyGuestIsOn(c, subjectVM, time.Minute, target)
				if hasEvent(c, subjectVM, vmrecord.EventRestartExpected) || hasEvent(c, subjectVM, vmrecord.EventCapacityNeeded) {
					t.Errorf("VM %s has a warning or a shortage, expected neither beside a target with room", subjectVM)
				}
			})
		})
	}
}

func TestVMThatFitsNoTargetCancelsNoMigration(t *testing.T) {
	options := slowMoveOptions
	options.MemoryBytes = 16 * DefaultMemoryBytes
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		createVMsOn(c, c.ListHosts()[4], &evacv1.VMSpec{Name: "resident", MemoryBytes: 8 * DefaultMemoryBytes})
		source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: "large", MemoryBytes: 9 * DefaultMemoryBytes, Priority: 1},
			&evacv1.VMSpec{Name: subjectVM, MemoryBytes: 2 * DefaultMemoryBytes})
		c.AllowRestart("large")
		c.RequireNoError(source.Revoke(2 * time.Minute))
		// The migration then holds a reservation for longer than the interval between two searches.
		for _, isStalled := range []bool{true, false} {
			for _, host := range c.ListHosts() {
				host.SetDiskStalled(isStalled)
			}
			time.Sleep(time.Second)
		}
		waitUntilOnlyGuestIsOn(c, subjectVM, time.Minute, target)
		if hasEvent(c, subjectVM, vmrecord.EventMigrationAborted) {
			t.Errorf("a migration of VM %s was aborted, expected none", subjectVM)
		}
	})
}

func TestRepeatedFailuresOfTheSoleTargetWarnOnlyInTheSecondHalfOfTheNotice(t *testing.T) {
	runParallelCluster(t, slowMoveOptions, func(t *testing.T, c *Cluster) {
		source, _ := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 6 * DefaultMemoryBytes})
		c.RequireNoError(source.Revoke(2 * time.Minute))
		for _, isWarningExpected := range []bool{false, true} {
			for range 45 {
				time.Sleep(time.Second)
				_, _ = CallAPI(source, (*apiserver.Server).CancelMigration, &evacv1.CancelMigrationRequest{Name: subjectVM}) // It fails during a backoff.
			}
			if isWarned := hasEvent(c, subjectVM, vmrecord.EventRestartExpected); isWarned != isWarningExpected {
				t.Errorf("the warning of a restart is %v, expected %v", isWarned, isWarningExpected)
			}
		}
	})
}
