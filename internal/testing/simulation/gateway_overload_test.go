package simulation

import (
	"testing"
	"time"

	"evac/internal/control/health"
	"evac/internal/control/hostcontrol"
)

func TestOverloadedGatewayEvacuatesNoHost(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(t *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		faultTime := time.Now()
		// The gateway loses one other host after another, and at no time more than one.
		for _, other := range c.ListHosts()[2:5] {
			cutFromGateways(c, c.gateways[:1], other)
			time.Sleep(4 * time.Second)
			c.Heal()
			time.Sleep(3 * time.Second)
		}
		cutFromGateways(c, c.gateways[:1], host)
		waitUntilCondition(c, getAPIHost(c, host), host, health.KindGatewayUnreachable)
		time.Sleep(outageLimit)
		if count := countEventsSince(c, faultTime, "migrated"); count > 0 {
			t.Errorf("%d VMs were moved", count)
		}
		// A cut that outlasts the overload is the host's.
		waitUntilServed(c, names, time.Now().Add(time.Minute), listOtherHosts(c, host)...)
	})
}

// Hosts that have evacuated stay degraded for as long as they are cut.
func TestEveryHostEvacuatesAfterLastingCutFromGateway(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 9}, func(_ *testing.T, c *Cluster) {
		host, names := createVMsOnOpenHost(c)
		cutFromGateways(c, c.gateways[:1], c.ListHosts()[1:3]...)
		time.Sleep(outageLimit)
		cutFromGateways(c, c.gateways[:1], host)
		waitUntilServed(c, names, time.Now().Add(time.Minute+outageLimit), c.ListHosts()[3:]...)
	})
}

func TestHostStaysWhileItForwardsForAGateway(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 5}, func(t *testing.T, c *Cluster) {
		host, _ := createVMsOnOpenHost(c)
		controller, drained := host.GetNode().Controller, make(chan error, 1)
		host.isForwarding.Store(true)
		go func() { drained <- controller.DrainForShutdown(t.Context(), 10*time.Minute) }()
		c.RequireNoError(host.Revoke(10 * time.Minute))
		time.Sleep(time.Minute)
		if status := controller.GetStatus(hostcontrol.StatusRequest{}); status.Released || len(drained) > 0 {
			t.Errorf("the release is %t and %d drains have ended, expected neither", status.Released, len(drained))
		}
		host.isForwarding.Store(false)
		waitUntilReleased(c, time.Minute, host)
		c.RequireNoError(<-drained)
	})
}
