package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay"
	"evac/internal/route/overlay/tunnel"
)

func TestOutputAfterRevocationPassesOnlyIfTheSourceResumes(t *testing.T) {
	for name, isAborted := range map[string]bool{"handoff commits": false, "handoff aborts": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.startGateway(0)
			client, source := c.startMarkerClient()
			c.pauseSource(source, func() {})
			client.sendMarker(source, 1)
			time.Sleep(freezeDuration)
			if isAborted {
				startEchoGuest(source)
				client.requireMarker(1)
				return
			}
			client.sendMarker(c.agents[1].openPort(1, 2), 2)
			client.requireMarker(2)
		})
	}
}

func TestGatewayAsksForPermitThatExpiredDuringFreeze(t *testing.T) {
	c := startCluster(t)
	runWhileFrozen := c.startGatewayProcess()
	client, owner := c.startMarkerClient()
	runWhileFrozen(func() {
		c.requireSuccess(owner.ShortenPermits(t.Context()))
		client.sendMarker(owner, 1)
	})
	client.requireMarker(1)
}

func TestPacketThatAwaitsItsDestinationNeedsAPermit(t *testing.T) {
	c := startCluster(t)
	c.startGateway(0)
	client, source := c.startMarkerClient()
	// VM 2 has no route yet. The marker proves that the gateway has accepted and held the packet.
	source.SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), 1)})
	client.sendMarker(source, 1)
	client.requireMarker(1)
	c.pauseSource(source, func() {})
	markers := make(chan byte, 10)
	c.agents[0].openPort(2, 1).Deliver(func(packets [][]byte) {
		for _, packet := range packets {
			markers <- packet[27]
		}
	})
	c.createAddress(2)
	c.waitUntilStats("VM 2 has a route", 0, func(stats Stats) bool { return stats.RouteCount == 2 })
	time.Sleep(freezeDuration)
	c.agents[1].openPort(1, 2).SendPackets([][]byte{buildPacket(getVMAddress(1), getVMAddress(2), 2)})
	c.waitUntil("a packet arrives", func() bool { return len(markers) > 0 })
	if marker := <-markers; marker != 2 {
		t.Errorf("packet %d arrived first, expected 2", marker)
	}
}

func TestSourceForwardsUntilFrozenGatewayAcknowledges(t *testing.T) {
	c := startCluster(t)
	runWhileFrozen := c.startGatewayProcess()
	_, source := c.startMarkerClient()
	runWhileFrozen(func() {
		c.requireSuccess(source.Forward(t.Context(), c.agents[1].id, 2))
		if source.Close(); !c.agents[0].endpoint.IsForwarding() {
			t.Error("the source does not forward, although no gateway has acknowledged")
		}
	})
	c.waitUntil("the forwarding ends", func() bool { return !c.agents[0].endpoint.IsForwarding() })
}

func TestDelayedPermitDoesNotUndoALaterSequence(t *testing.T) {
	var state permitState
	long, revocation := tunnel.Permit{Sequence: 1, Expiry: readClock() + time.Hour}, tunnel.Permit{Sequence: 2}
	if !state.acceptPermit(long) || !state.acceptPermit(revocation) {
		t.Fatal("rising sequences were refused")
	}
	state.acceptTime = time.Now().Add(time.Hour)
	if state.acceptPermit(long) || time.Until(state.expiryTime) > 0 {
		t.Errorf("the state is %+v after a delayed permit, expected the revocation", state)
	}
	state.acceptTime = time.Now().Add(-2 * tunnel.MaxPermitLifetime)
	if !state.acceptPermit(long) {
		t.Error("an obsolete sequence blocks a lower one")
	}
}

// The agent's predecessor may have issued permits to a gateway that the agent does not list.
func TestRevocationByANewAgentOutlastsInheritedPermits(t *testing.T) {
	startTime := time.Now()
	c := startCluster(t)
	c.startGateway(0)
	_, source := c.startMarkerClient()
	if source.RevokePermits(); time.Since(startTime) < tunnel.MaxPermitLifetime {
		t.Errorf("the revocation ended %v after the agent's start, expected at least %v", time.Since(startTime), tunnel.MaxPermitLifetime)
	}
}

func TestPermitRequestsBackOffUntilAPermitArrivesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state permitState
		requestCount := 0
		for range 1000 {
			if state.startRequest() {
				requestCount++
				state.acceptPermit(tunnel.Permit{Sequence: 1, Expiry: 1})
			}
			time.Sleep(time.Millisecond)
		}
		state.acceptPermit(tunnel.Permit{Sequence: 1, Expiry: readClock() + time.Hour})
		if isDue := state.startRequest(); requestCount != 7 || !isDue {
			t.Errorf("the gateway has sent %d requests in a second, expected 7; a request is due after a valid permit: %t", requestCount, isDue)
		}
	})
}

func TestHeldOutputOfManyVMsCostsFewDatagrams(t *testing.T) {
	const vmCount, duration = 50, 2 * time.Second
	c := startCluster(t)
	c.startGateway(0)
	var ports []*overlay.Port
	for vm := range ids.VMID(vmCount) {
		c.createAddress(1 + vm)
		ports = append(ports, c.agents[0].openPort(1+vm, 1))
		ports[vm].StartRevocation()
	}
	c.waitUntilStats("all VMs have routes", 0, func(stats Stats) bool { return stats.RouteCount == vmCount })
	startTime := time.Now()
	for time.Since(startTime) < duration {
		for vm, port := range ports {
			port.SendPackets([][]byte{buildPacket(getVMAddress(ids.VMID(1+vm)), getVMAddress(1), 0)})
			time.Sleep(time.Millisecond)
		}
	}
	stats, err := c.getStats(0)
	c.requireSuccess(err)
	maxCount := vmCount * (5 + int64(time.Since(startTime)/maxPermitRequestInterval))
	if count := stats.DatagramKinds.Sent["permit_request"]; count == 0 || count > maxCount || stats.HeldOutboundPackets < vmCount || stats.DatagramKinds.Received["packet"] == 0 {
		t.Errorf("the gateway has %+v, expected held packets and at most %d datagrams with requests", stats, maxCount)
	}
}
