package overlay

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/route/routelease"
)

func TestShortPermitOutlastsItsRenewalAtAnyRoundTrip(t *testing.T) {
	const gateway ids.HostID = 1
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			e, start := &Endpoint{ports: make(map[ids.VMID][]*Port)}, time.Now()
			readGatewayClock := func() time.Duration { return time.Hour + time.Since(start) }
			e.gateways.recordHeartbeat(gateway, routelease.GatewayReady, false, nil)
			// One late answer must not prolong the pauses.
			for _, pingDuration := range []time.Duration{roundTrip, roundTrip + 400*time.Millisecond} {
				number := e.gateways.startPing(gateway)
				time.Sleep(pingDuration - roundTrip/2)
				clock := readGatewayClock()
				time.Sleep(roundTrip / 2)
				e.gateways.recordClock(gateway, clock)
				e.gateways.recordPingReply(gateway, number)
			}
			port := e.OpenPort(1, netip.Addr{}, 1)
			port.setPermitMode(permitsShort)
			permit := port.issuePermit(gateway, false)
			if remainder := permit.Expiry - readGatewayClock() - roundTrip/2; remainder < shortPermitLifetime/2 {
				t.Errorf("at a round trip of %v, the permit has %v left on arrival, expected about %v", roundTrip, remainder, shortPermitLifetime)
			}
			port.setPermitMode(permitsRevoked)
			_, expiry := port.listUnacknowledgedGateways()
			wait := time.Until(expiry)
			if time.Sleep(wait); permit.Expiry > readGatewayClock() || wait > addClockMargin(shortPermitLifetime+roundTrip) {
				t.Errorf("at a round trip of %v, the revocation takes %v and leaves the permit %v", roundTrip, wait, permit.Expiry-readGatewayClock())
			}
		})
	}
}
