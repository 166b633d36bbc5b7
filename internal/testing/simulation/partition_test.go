package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/operator/apiserver"
)

func TestOneCutLinkMakesNoCatalogShardUnavailable(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		var leader *Host
		for _, host := range c.ListHosts() {
			if info, _ := host.GetNode().Groups.GetLocalInfo(catalog.GetShard(subjectVM).GetGroup()); info.IsLeader {
				leader = host
			}
		}
		caller := getAPIHost(c, leader)
		c.BlockLink(caller, leader)
		for range 3 {
			status, err := CallAPI(caller, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			if c.RequireNoError(err); status.AvailableCatalogShardCount != status.CatalogShardCount {
				t.Errorf("the status has %d available shards, expected %d", status.AvailableCatalogShardCount, status.CatalogShardCount)
			}
			c.RequireNoError(getError(caller.GetVM(subjectVM)))
			time.Sleep(3 * time.Second)
		}
	})
}

// The caller reaches only the VM's hosts. A new generation would discard the catalog's history and tombstones.
func TestRecoveryDoesNotReplaceMembersThatOtherAgentsReach(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		caller := c.ListHosts()[5]
		caller.AllowRestarts()
		for _, host := range c.ListHosts()[:5] {
			c.BlockLink(caller, host)
		}
		if response, err := CallAPI(caller, (*apiserver.Server).RecoverGroups, &evacv1.RecoverGroupsRequest{}); err == nil || len(response.GetRecoveredGroups()) > 0 {
			t.Errorf("the recovery rebuilt %v and returned %v, expected a refusal", response.GetRecoveredGroups(), err)
		}
		restoreCluster(c)
	})
}
