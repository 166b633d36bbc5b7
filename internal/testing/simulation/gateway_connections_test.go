package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/control/health"
	"evac/internal/operator/apiserver"
)

func blockGatewayConnections(c *Cluster, hosts ...*Host) {
	for _, host := range hosts {
		for _, g := range c.gateways {
			c.network.BlockConnectionsBetween(host.GetID(), g.id)
		}
	}
}

func TestGatewayThatCannotRenewRoutesIsReported(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 6}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 6)
		hosts := c.ListHosts()
		blockGatewayConnections(c, hosts[0], hosts[1], hosts[3], hosts[4])
		c.WaitUntil(detectionLimit, func() error {
			if counts := fetchProblemCounts(c, hosts[2]); counts["vm_unavailable"] == 0 || counts["gateways_unreachable"] != 4 {
				return fmt.Errorf("the problems are %v, expected vm_unavailable, and gateways_unreachable for 4 hosts", counts)
			}
			return nil
		})
		c.Heal()
		waitUntilHealthy(c)
		c.WaitUntilConverged()
	})
}

func fetchProblemCounts(c *Cluster, observer *Host) map[string]int32 {
	status, err := CallAPI(observer, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
	c.RequireNoError(err)
	return status.ProblemCounts
}

func TestHostThatGetsNoRouteHeartbeatsGivesUpGuestsAndVotes(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 6}, func(_ *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		blockGatewayConnections(c, host)
		waitUntilCondition(c, getAPIHost(c, host), host, health.KindGatewaysUnreachable)
		waitUntilServed(c, names, time.Now().Add(outageLimit), listOtherHosts(c, host)...)
		waitUntilNoVote(c, time.Minute, host)
		c.Heal()
		waitUntilHealthy(c)
		c.WaitUntilConverged()
	})
}
