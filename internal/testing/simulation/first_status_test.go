package simulation

import (
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

// All answers are late for an agent that must first connect, which is no fault of the leaders.
func TestFirstStatusOfDistantAgentReportsNoLateLeader(t *testing.T) {
	const latency = 80 * time.Millisecond
	runParallelCluster(t, Options{HostCount: 9}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.network.SetLatency(latency, latency)
		status, err := CallAPI(c.AddHost(), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
		if c.RequireNoError(err); status.AvailableCatalogShardCount != status.CatalogShardCount {
			t.Errorf("the status has %d available shards, expected %d", status.AvailableCatalogShardCount, status.CatalogShardCount)
		}
	})
}
