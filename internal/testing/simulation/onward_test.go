package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/evacuation"
	"evac/internal/control/supervisor"
)

func disableStandby(_ *Host, config *agent.NodeConfig) { config.StandbyOptions.Disabled = true }

// beginOnwardMove returns when a VM that is held in post-copy has sent pages to a third host.
func beginOnwardMove(c *Cluster) (source, target *Host, result <-chan error) {
	source, target, result = holdPostcopy(c)
	c.RequireNoError(target.Revoke(time.Minute))
	waitUntilOutgoing(c, target, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > DefaultMemoryBytes/4 })
	return source, target, result
}

func TestVMMovesOnwardDuringPostcopy(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		source, target, result := beginOnwardMove(c)
		source.SetFailpoint(failpoint.Postcopy, nil)
		c.RequireNoError(<-result)
		waitUntilReleased(c, testNotice, target)
		target.EraseData()
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestLossOfPageSourceDuringOnwardMoveIsReportedAsRestart(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		source, target, result := beginOnwardMove(c)
		source.Crash()
		<-result
		waitUntilBootCount(c, subjectVM, 2, restartLimit)
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CausePostcopyFailure)
		target.EraseData()
		restoreCluster(c)
	})
}

func TestOnwardMoveMeetsDeadlineWhenPostcopyEndsLate(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		source, target, result := holdPostcopy(c)
		deadline := time.Now().Add(testNotice)
		c.RequireNoError(target.Revoke(testNotice))
		time.Sleep(time.Until(deadline) - 2*evacuation.StopMargin)
		source.SetFailpoint(failpoint.Postcopy, nil)
		c.RequireNoError(<-result)
		time.Sleep(time.Until(deadline))
		target.Crash()
		target.EraseData()
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestVMThatMovesToALeavingHostKeepsTheCapacityForItsOnwardMove(t *testing.T) {
	options := slowMoveOptions
	options.MemoryBytes = 10 * DefaultMemoryBytes
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		const memoryBytes = 6 * DefaultMemoryBytes
		source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: memoryBytes})
		source.SetFailpoint(failpoint.Cutover, &failpoint.Rule{MaxHold: 2 * time.Second})
		c.RequireNoError(source.Revoke(10 * time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > memoryBytes*3/4 })
		setCordoned(c, false, c.ListHosts()[0])
		c.RequireNoError(target.Revoke(time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
		_ = getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "competitor", MemoryBytes: memoryBytes}) // A refusal would be right.
		time.Sleep(time.Minute)
		if hasEvent(c, subjectVM, vmrecord.EventEvicted) {
			t.Error("the VM was stopped at the deadline of its target, although its source still runs")
		}
		requireBootCount(c, subjectVM, 1)
	})
}
