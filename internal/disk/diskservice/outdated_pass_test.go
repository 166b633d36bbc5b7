package diskservice

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
)

func TestRejectedAdditionIsNotRepeatedOnTheOutdatedRecord(t *testing.T) {
	var searchCount atomic.Int64
	var isRevoked atomic.Bool
	configure := func(config *Config) {
		rankHosts, groups := config.RankHosts, config.Groups
		config.RankHosts = func(ctx context.Context, request placement.DiskRequest) []ids.HostID {
			if isRevoked.Load() && !request.IsOptional && searchCount.Add(1) == 1 {
				record, _, _ := diskrecord.Type.GetLocal(groups, testDisk)
				if _, err := diskrecord.Type.Propose(ctx, groups, testDisk, diskrecord.OrderReplicas(record.GetVersion(), record.ListHosts())); err != nil {
					t.Errorf("change the version of the record: %v", err)
				}
			}
			return rankHosts(ctx, request)
		}
	}
	runCluster(t, clusterOptions{hostCount: 4, configure: configure}, func(c *testCluster) {
		c.writeBlock(c.attachDisk(c.hosts[0], 1), 0, 7)
		time.Sleep(5 * time.Second)
		isRevoked.Store(true)
		c.hosts[2].setNotice(time.Now().Add(time.Minute))
		c.waitUntilRecord("a replica is added", func(record diskrecord.Record) bool { return record.HasReplica(c.hosts[3].id) })
		if count := searchCount.Load(); count != 2 {
			c.Errorf("the leader has searched %d times, expected once for each version of the record", count)
		}
	})
}
