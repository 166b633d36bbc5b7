package overlay

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

// The gateway's clock runs 5% slower than the agent's, and the gateway acknowledges nothing.
func TestChangeOfPermitsOutlastsThemOnASlowClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateway ids.HostID = 1
		e, start := &Endpoint{ports: make(map[ids.VMID][]*Port)}, time.Now()
		readGatewayClock := func() time.Duration { return time.Hour + time.Since(start)*1000/1049 }
		e.gateways.recordHeartbeat(gateway, routelease.GatewayReady, false, nil)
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

func TestNewAgentWaitsOutInheritedPermitsWhateverGatewaysAcknowledge(t *testing.T) {
	for _, gateways := range [][]ids.HostID{nil, {2}} {
		e := &Endpoint{ports: make(map[ids.VMID][]*Port), inheritedPermitExpiry: time.Now().Add(time.Hour)}
		port := e.OpenPort(1, netip.Addr{}, 1)
		port.setPermitMode(permitsRevoked)
		for _, gateway := range gateways {
			port.handlePermitMessage(tunnel.Message{From: gateway, Record: tunnel.NewPermitRecord(tunnel.KindPermitAck, 1, 1, port.issuePermit(gateway, false))})
		}
		if pending, expiry := port.listUnacknowledgedGateways(); len(pending) == 0 || !expiry.Equal(e.inheritedPermitExpiry) {
			t.Errorf("after acknowledgements of %v the revocation waits for %v until %v, expected a wait until %v", gateways, pending, expiry, e.inheritedPermitExpiry)
		}
	}
}
