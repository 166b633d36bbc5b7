package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
	"evac/internal/testing/knownbug"
)

func TestVMThatMovesToALeavingHostKeepsTheCapacityForItsOnwardMove(t *testing.T) {
	options := slowMoveOptions
	options.MemoryBytes = 10 * DefaultMemoryBytes
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		const memoryBytes = 6 * DefaultMemoryBytes
		source, target := createVMsWithSoleTarget(c, &evacv1.VMSpec{Name: subjectVM, MemoryBytes: memoryBytes})
		c.AllowRestart(subjectVM)
		source.SetFailpoint(failpoint.Cutover, &failpoint.Rule{MaxHold: 2 * time.Second})
		c.RequireNoError(source.Revoke(10 * time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > memoryBytes*3/4 })
		setCordoned(c, false, c.ListHosts()[0])
		c.RequireNoError(target.Revoke(time.Minute))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held })
		_ = getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "competitor", MemoryBytes: memoryBytes}) // A refusal would be right.
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, "move-without-onward-capacity", func(t testing.TB) {
			if hasEvent(c, subjectVM, vmrecord.EventEvicted) {
				t.Error("the VM was stopped at the deadline of its target, although its source still runs")
			}
		})
	})
}
