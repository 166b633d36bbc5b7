package simulation

import (
	"fmt"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestDiskLogGroupsAreLedByTheOwnerOrFromOutsideTheLog(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 7, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		const vmCount = 8
		createVMs(c, vmCount)
		c.WaitUntil(ConvergenceTimeout, func() error {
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
