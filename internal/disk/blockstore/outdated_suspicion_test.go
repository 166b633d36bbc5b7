package blockstore

import (
	"testing"
	"time"

	"evac/internal/base/workqueue"
)

// Host 3 is reachable again and answers last, before its next heartbeat.
func TestWriterKeepsReplicaThatIsSuspectOnlyFromEndedPartition(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true}, func(t *testing.T, c *testCluster) {
		device := c.attachDisk(1, 1)
		c.writeBlock(device, 0, 1)
		isSuspect := func() bool { return c.hosts[1].store.isSuspect(c.hosts[3].id) }
		c.setBlocked(3, 1, true)
		c.waitUntil("host 1 suspects host 3", isSuspect)
		time.Sleep(time.Until(workqueue.GetNextTick(time.Now())) + 10*time.Millisecond)
		c.setBlocked(3, 1, false)
		if len(c.hosts[1].store.listResponsiveHosts(t.Context(), c.getIDs(3))) == 0 || !isSuspect() {
			t.Fatal("expected host 3 to be both responsive and suspect")
		}
		expected := c.readRecord().SetVersion
		c.hosts[3].isStalled.Store(true)
		time.AfterFunc(roundTickInterval/2, func() { c.hosts[3].isStalled.Store(false) })
		c.writeBlock(device, 0, 2)
		if record := c.readRecord(); record.SetVersion != expected {
			t.Errorf("the record is %+v, expected the unchanged set version %d", record, expected)
		}
	})
}
