package simulation

import (
	"fmt"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/control/supervisor"
)

func TestDiskLogGroupsAreLedByTheOwnerOrFromOutsideTheLog(t *testing.T) {
	options := diskLogOptions
	options.GroupSize, options.Workload.Interval = 5, supervisor.SyncInterval/30
	runParallelCluster(t, options, func(_ *testing.T, c *Cluster) {
		const vmCount = 8
		createVMs(c, vmCount)
		c.WaitUntil(3*supervisor.SyncInterval, func() error {
			placedCount := 0
			for _, host := range c.ListRunningHosts() {
				groups := host.GetNode().Groups
				for _, info := range groups.ListLocalGroups() {
					record, _, _ := diskrecord.Type.GetLocal(groups, ids.VMID(info.Group.Key))
					if info.Group.Kind == ids.KindDisk && info.IsLeader && record.Log.IsOpen() && (info.Leader == record.Owner || !record.Log.HasMember(info.Leader)) {
						placedCount++
					}
				}
			}
			if placedCount != vmCount {
				return fmt.Errorf("%d of %d disk groups have such a leader", placedCount, vmCount)
			}
			return nil
		})
	})
}
