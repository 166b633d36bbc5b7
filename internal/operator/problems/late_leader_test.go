package problems_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/problems"
	"evac/internal/testing/simulation"
)

func TestStatusDoesNotWaitForTheElectionOfACatalogLeader(t *testing.T) {
	const vmCount, maxStatusTime = 20, 800 * time.Millisecond
	runCluster(t, simulation.Options{HostCount: 9}, func(c *testCluster) {
		for index := range vmCount - 1 {
			c.RequireNoError(c.owner.CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("vm-", index)}))
		}
		c.WaitUntilConverged()
		hosts := c.ListHosts()
		leader := hosts[slices.IndexFunc(hosts, func(host *simulation.Host) bool {
			info, _ := host.GetNode().Groups.GetLocalInfo(catalog.GetShard(vmName).GetGroup())
			return info.IsLeader
		})]
		leader.Isolate()
		observer := c.listOtherHosts(leader)[0]
		for index := range 20 {
			startTime := time.Now()
			status, err := simulation.CallAPI(observer, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
			c.RequireNoError(err)
			var listedCount int32
			for _, count := range status.VmCounts {
				listedCount += count
			}
			if duration := time.Since(startTime); duration > maxStatusTime || listedCount != vmCount {
				c.t.Errorf("status %d took %v and counts %v, expected at most %v and %d VMs", index, duration, status.VmCounts, maxStatusTime, vmCount)
			}
			if counts := status.ProblemCounts; index == 0 && counts[string(problems.KindCatalogUnreachable)] == 0 || counts[string(problems.KindCatalogUnavailable)] > 0 {
				c.t.Errorf("status %d has the problems %v, expected a late leader at first and no unavailable shard", index, counts)
			}
			time.Sleep(100 * time.Millisecond)
		}
		leader.EndIsolation()
	})
}
