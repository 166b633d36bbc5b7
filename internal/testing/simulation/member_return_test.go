package simulation

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/diskrecord"
)

// A stalled member answers a poll while its removal waits for the Raft group. That answer once readmitted it at once. Two
// such members replaced each other every millisecond, which blocked the writes and raised their return delays to the maximum.
func TestAnswerFromBeforeItsRemovalReadmitsNoMember(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3, Workload: diskLogOptions.Workload}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		owner, disk := getVMHosts(c, subjectVM).owner, getSubjectID(c)
		others := listOtherHosts(c, owner)
		recovering, stalled := others[0], others[1]
		for _, host := range others {
			host.SetStorageFault(StorageFault{AreReplicasStalled: true})
		}
		// The writer then reports both members as lagging, and polls them while that command waits.
		time.Sleep(3 * time.Second)
		for _, host := range others {
			host.SetStorageFault(StorageFault{AreReplicasStalled: true, IsLogStalled: true})
		}
		time.Sleep(1200 * time.Millisecond)
		recovering.SetStorageFault(StorageFault{IsLogStalled: true})
		time.Sleep(50 * time.Millisecond)
		recovering.SetStorageFault(StorageFault{})
		stalled.SetStorageFault(StorageFault{AreReplicasStalled: true})
		time.Sleep(500 * time.Millisecond)
		record, err := diskrecord.Type.Read(t.Context(), owner.GetNode().Groups, disk)
		if c.RequireNoError(err); record.Log.HasMember(stalled.GetID()) {
			t.Errorf("the log has the members %v, expected none on %s", record.Log.Members, stalled.GetID())
		}
		stalled.SetStorageFault(StorageFault{})
		restoreCluster(c)
	})
}
