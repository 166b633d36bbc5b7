package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/placement"
	"evac/internal/control/supervisor"
)

func getMemoryLoad(host *Host) placement.MemoryLoad {
	return host.GetNode().Controller.GetLoad().Memory
}

func waitUntilCachedBytes(c *Cluster, host *Host, expected int64) {
	c.t.Helper()
	c.WaitUntil(5*time.Second, func() error {
		if load := getMemoryLoad(host); load.CachedBytes != expected {
			return fmt.Errorf("%s has the load %+v, expected %d cached bytes", host.Name, load, expected)
		}
		return nil
	})
}

func TestGuestRunsOnResidentCopyThatAbortedMovesHavePatched(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
		for range 2 {
			source.SetFailpoint(failpoint.Cutover, &failpoint.Rule{})
			migrated := make(chan error, 1)
			go func() { migrated <- source.MigrateVM(subjectVM, holder) }()
			waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.Held && status.SentBytes > 0 })
			if regionBytes := holder.process.Load().getRegionBytes(); regionBytes != DefaultMemoryBytes {
				t.Errorf("the target holds %d bytes of memory, expected only the adopted copy", regionBytes)
			}
			c.BlockLink(source, holder)
			if err := <-migrated; err == nil {
				t.Fatal("the migration succeeded without its link")
			}
			c.Heal()
			waitUntilCachedBytes(c, holder, DefaultMemoryBytes)
			c.WaitUntilConverged()
		}
		moveVM(c, subjectVM, holder)
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

func TestReservationEvictsResidentCopyDuringEvacuation(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
		waitUntilCachedBytes(c, holder, DefaultMemoryBytes)
		// A cordoned holder keeps its copies, but another host becomes the target.
		setCordoned(c, true, holder)
		c.RequireNoError(source.Revoke(testNotice))
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool {
			return status.DelegatedBytes > 0 && status.DelegatedBytes < DefaultMemoryBytes*3/4
		})
		ledger := holder.GetNode().Supervisor.Ledger
		ledger.SetClosed("")
		c.RequireNoError(ledger.Reserve(placement.Demand{VM: 1, MemoryBytes: getMemoryLoad(holder).CapacityBytes, Displaced: true}))
		time.Sleep(time.Millisecond)
		if regionBytes := holder.process.Load().getRegionBytes(); regionBytes != 0 {
			t.Errorf("the holder still has %d bytes of memory", regionBytes)
		}
		waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.DelegatedBytes > 0 })
		setCordoned(c, false, holder)
		waitUntilReleased(c, testNotice, source)
		source.EraseData()
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestResidentCopiesCauseNoRefusal(t *testing.T) {
	const hostCount, vmsPerHost = 3, 3
	runParallelCluster(t, Options{HostCount: hostCount, MemoryBytes: (vmsPerHost + 1) * DefaultMemoryBytes, DiskBytes: 16 << 20}, func(t *testing.T, c *Cluster) {
		for _, name := range createVMs(c, 5) {
			waitUntilStandbyFilled(c, name)
		}
		var cachedBytes int64
		for _, host := range c.ListHosts() {
			cachedBytes += getMemoryLoad(host).CachedBytes
		}
		if cachedBytes <= hostCount*DefaultMemoryBytes {
			t.Fatalf("%d bytes are resident, so no create would need an eviction", cachedBytes)
		}
		for index := range hostCount*vmsPerHost - 5 {
			c.RequireNoError(getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("later-", index)}))
		}
		c.WaitUntilConverged()
	})
}
