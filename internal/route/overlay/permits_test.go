package overlay

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// The gateway's clock runs 5% slower than the agent's, and the gateway acknowledges nothing.
func TestChangeOfPermitsOutlastsThemOnASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateway ids.HostID = 1
		e, start := &Endpoint{ports: make(map[ids.VMID][]*Port)}, time.Now()
		readGatewayClock := func() time.Duration { return time.Hour + time.Since(start)*1000/1049 }
		e.gateways.recordHeartbeat(gateway, routelease.GatewayReady, false)
		e.gateways.recordClock(gateway, readGatewayClock())
		port := e.OpenPort(1, netip.Addr{}, 1)
		time.Sleep(time.Second)
		for _, step := range []struct {
			mode    permitMode
			maxWait time.Duration
		}{{permitsShort, 500 * time.Millisecond}, {permitsRevoked, 100 * time.Millisecond}} {
			permit := port.issuePermit(gateway, false)
			if permit.Expiry <= readGatewayClock() {
				t.Fatalf("permit %+v has expired at its issue, at %v", permit, readGatewayClock())
			}
			port.setPermitMode(step.mode)
			port.handlePermitMessage(tunnel.Message{From: gateway, Record: tunnel.NewPermitRecord(tunnel.KindPermitAck, 1, 1, permit)})
			_, expiry := port.listUnacknowledgedGateways()
			wait := time.Until(expiry)
			if time.Sleep(wait); wait > step.maxWait || permit.Expiry > readGatewayClock() {
				t.Errorf("after a wait of %v (limit %v) the gateway's clock is %v, expected at least %v", wait, step.maxWait, readGatewayClock(), permit.Expiry)
			}
		}
		if permit := port.issuePermit(gateway, false); permit.Expiry != 0 {
			t.Errorf("a port with revoked permits issued %+v", permit)
		}
	})
}

func TestAgentThatHasNotJoinedGossipWaitsOutInheritedPermits(t *testing.T) {
	e := &Endpoint{
		ports: make(map[ids.VMID][]*Port), members: membership.NewStatic().Join(membership.Member{ID: 1}),
		inheritedPermitExpiry: time.Now().Add(time.Hour),
	}
	port := e.OpenPort(1, netip.Addr{}, 1)
	port.setPermitMode(permitsRevoked)
	if gateways, expiry := port.listUnacknowledgedGateways(); len(gateways) == 0 || !expiry.Equal(e.inheritedPermitExpiry) {
		t.Errorf("the revocation waits for %v until %v, expected a wait until %v", gateways, expiry, e.inheritedPermitExpiry)
	}
}
