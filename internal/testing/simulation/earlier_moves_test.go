package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/control/supervisor"
)

// slowMoveOptions make a move of DefaultMemoryBytes take a second.
var slowMoveOptions = Options{GroupSize: 3, HostCount: 5, LinkBytesPerSecond: DefaultMemoryBytes, MemoryBytes: 32 * DefaultMemoryBytes, ConfigureNode: disableStandby}

// beginRequestedMove creates the VMs on the first host, and returns when the first VM is on its way to the last host.
func beginRequestedMove(c *Cluster, specs ...*evacv1.VMSpec) (source, target *Host) {
	source, target = c.ListHosts()[0], c.ListHosts()[len(c.ListHosts())-1]
	createVMsOn(c, source, specs...)
	setCordoned(c, false, c.ListHosts()...)
	c.WaitUntilConverged()
	c.tasks.Go(func() { _ = source.MigrateVM(specs[0].Name, target) }) // The tests expect an abort.
	waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 })
	return source, target
}

func TestMoveFromStayingHostEndsWhenItsTargetGetsANotice(t *testing.T) {
	runParallelCluster(t, slowMoveOptions, func(_ *testing.T, c *Cluster) {
		source, target := beginRequestedMove(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 6 * DefaultMemoryBytes})
		c.RequireNoError(target.Revoke(9 * time.Second))
		time.Sleep(9*time.Second + restartLimit)
		requireBootCount(c, subjectVM, 1)
		waitUntilOnlyGuestIsOn(c, subjectVM, time.Second, source)
	})
}

func TestEvacuationReplacesSlowTargetOfAnEarlierMove(t *testing.T) {
	options := slowMoveOptions
	options.LinkBytesPerSecond = 8 * DefaultMemoryBytes
	var memberCount int
	options.ConfigureMember = func(member *membership.Member) {
		if memberCount++; memberCount == options.HostCount {
			member.LinkBytesPerSecond /= 32
		}
	}
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		source, _ := beginRequestedMove(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: 6 * DefaultMemoryBytes})
		c.RequireNoError(source.Revoke(10 * time.Second))
		time.Sleep(10*time.Second + restartLimit)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestEarlierMoveYieldsToHigherPriorityUnderADeadline(t *testing.T) {
	runParallelCluster(t, slowMoveOptions, func(_ *testing.T, c *Cluster) {
		source, _ := beginRequestedMove(c, &evacv1.VMSpec{Name: "low", MemoryBytes: 12 * DefaultMemoryBytes},
			&evacv1.VMSpec{Name: "high", MemoryBytes: 3 * DefaultMemoryBytes, Priority: 10})
		c.AllowRestart("low")
		c.RequireNoError(source.Revoke(2 * time.Minute))
		time.Sleep(time.Second)
		c.RequireNoError(source.Revoke(7 * time.Second))
		time.Sleep(7*time.Second + restartLimit)
		requireBootCount(c, "high", 1)
	})
}

func TestMoveRequestedUnderANoticeGetsItsDeadline(t *testing.T) {
	runParallelCluster(t, slowMoveOptions, func(t *testing.T, c *Cluster) {
		source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: "first", MemoryBytes: 6 * DefaultMemoryBytes, Priority: 1},
			&evacv1.VMSpec{Name: subjectVM, MemoryBytes: 6 * DefaultMemoryBytes})
		c.RequireNoError(source.Revoke(time.Minute))
		c.tasks.Go(func() { _ = source.MigrateVM(subjectVM, target) }) // waitUntilEmpty shows its outcome.
		time.Sleep(2 * time.Second)
		for _, instance := range source.GetNode().Supervisor.ListInstances() {
			if instance.OutgoingDeadline.IsZero() {
				t.Errorf("VM %s has no migration with a deadline", instance.Record.Spec.Name)
			}
		}
		waitUntilEmpty(c, time.Minute, source)
	})
}
