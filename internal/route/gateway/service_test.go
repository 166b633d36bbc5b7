package gateway

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vishvananda/netlink"

	"evac/internal/base/ids"
	"evac/internal/route/gateway/poolclaim"
)

func TestProbesMeasureThePathsToMostAgents(t *testing.T) {
	const lost, maxDelay = time.Duration(-1), 100 * time.Millisecond
	for name, test := range map[string]struct {
		getDelay       func(agent ids.HostID, slot int64) time.Duration
		failurePercent int
		medianDelay    time.Duration
	}{
		"healthy": {func(ids.HostID, int64) time.Duration { return time.Millisecond }, 0, time.Millisecond},
		"two agents are down or late": {func(agent ids.HostID, _ int64) time.Duration {
			return []time.Duration{lost, 2 * maxDelay, time.Millisecond}[min(agent-1, 2)]
		}, 0, time.Millisecond},
		"three agents are down": {func(agent ids.HostID, _ int64) time.Duration {
			return []time.Duration{lost, time.Millisecond}[agent/4]
		}, 100, 0},
		"one agent is lossy": {func(agent ids.HostID, slot int64) time.Duration {
			return []time.Duration{lost, time.Millisecond}[min(slot%7+int64(agent-1), 1)]
		}, 0, time.Millisecond},
		"the path to the largest zone is lossy": {func(agent ids.HostID, slot int64) time.Duration {
			return []time.Duration{lost, time.Millisecond}[min(slot%3+int64(agent/4), 1)]
		}, 0, time.Millisecond},
		"lossy": {func(agent ids.HostID, slot int64) time.Duration {
			return []time.Duration{lost, time.Millisecond}[min((slot+int64(agent))%20, 1)]
		}, 5, time.Millisecond},
		"stopped in four of five slots": {func(_ ids.HostID, slot int64) time.Duration {
			return []time.Duration{time.Millisecond, lost}[min(slot%5, 1)]
		}, 80, time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			prober, agents := newServiceProber(), map[ids.HostID]string{1: "a", 2: "a", 3: "a", 4: "a", 5: "a"}
			if strings.Contains(name, "zone") {
				agents[4], agents[5] = "b", "c"
			}
			prober.setAgents(agents, 1)
			for slot := int64(1); slot < 100; slot++ {
				for agent := range agents {
					if delay := test.getDelay(agent, slot); delay != lost {
						time.AfterFunc(time.Until(prober.getSlotStart(slot).Add(delay)), func() { prober.recordAnswer(agent, slot) })
					}
				}
			}
			time.Sleep(3 * time.Second)
			if measured := prober.measureService(maxDelay); measured.FailurePercent != test.failurePercent || measured.MedianDelay != test.medianDelay {
				t.Errorf("%s: the measurement is %+v, expected %d%% of failures and a median of %v", name, measured, test.failurePercent, test.medianDelay)
			}
			time.Sleep(3 * time.Second)
		})
	}
}

func TestClientRoutesFindALinkThatIsDownAndARouteThatOnlyPeersHave(t *testing.T) {
	c := startCluster(t)
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "clients"}, PeerName: "switch"}
	c.requireSuccess(netlink.LinkAdd(link))
	defer func() { c.requireSuccess(netlink.LinkDel(link)) }()
	peer, err := netlink.LinkByName("switch")
	c.requireSuccess(errors.Join(err, netlink.LinkSetUp(link), netlink.LinkSetUp(peer)))
	c.requireSuccess(netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(192, 0, 2, 1), Mask: net.CIDRMask(24, 32)}}))
	client, unrouted := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("203.0.113.9")
	var routes clientRoutes
	waitForDefect := func(peers poolclaim.Clients, text string) (local poolclaim.Clients) {
		c.waitUntil("the defect is "+text, func() bool {
			local, err = routes.checkRoutes(peers, false)
			err = cmp.Or(routes.checkLinks(), err)
			return err == nil && text == "" || err != nil && text != "" && strings.Contains(err.Error(), text)
		})
		return local
	}
	waitForDefect(poolclaim.Clients{Routed: []netip.Addr{client}}, "")
	if local := waitForDefect(poolclaim.Clients{Unrouted: []netip.Addr{client, unrouted}}, ""); !slices.Equal(local.Routed, []netip.Addr{client}) {
		t.Errorf("the gateway confirms routes to %v, expected only %s", local.Routed, client)
	}
	routes.recordClient(unrouted)
	if local := waitForDefect(poolclaim.Clients{}, ""); !slices.Equal(local.Unrouted, []netip.Addr{unrouted}) {
		t.Errorf("the gateway asks for routes to %v, expected %s", local.Unrouted, unrouted)
	}
	waitForDefect(poolclaim.Clients{Routed: []netip.Addr{unrouted}}, "no route to the client 203.0.113.9")
	c.requireSuccess(netlink.LinkSetDown(peer))
	waitForDefect(poolclaim.Clients{}, "link clients to the client 192.0.2.2 is down")
	c.requireSuccess(netlink.LinkSetUp(peer))
	waitForDefect(poolclaim.Clients{}, "")

	// Another link takes over, first after the failure of this one, and then before it.
	const loopbackIndex = 1
	replacement := &netlink.Route{LinkIndex: loopbackIndex, Dst: netlink.NewIPNet(client.AsSlice())}
	c.requireSuccess(errors.Join(netlink.LinkSetDown(link), netlink.RouteAdd(replacement)))
	waitForDefect(poolclaim.Clients{Routed: []netip.Addr{client}}, "link clients")
	routes.recordClient(client)
	waitForDefect(poolclaim.Clients{}, "")
	c.requireSuccess(errors.Join(netlink.RouteDel(replacement), netlink.LinkSetUp(link)))
	waitForDefect(poolclaim.Clients{}, "")
	c.requireSuccess(netlink.RouteAdd(replacement))
	waitForDefect(poolclaim.Clients{}, "")
	c.requireSuccess(netlink.LinkSetDown(link))
	waitForDefect(poolclaim.Clients{}, "")
	c.requireSuccess(netlink.RouteDel(replacement))
}

func TestGatewayWithAHookIsDegradedUntilItsKernelHasForwarded(t *testing.T) {
	c := startCluster(t)
	c.createAddress(1)
	openFirewall := c.closeFirewall()
	config := buildGatewayConfig(0, c.authority)
	config.PoolHook = "true"
	c.runGateway(0, config)
	c.waitUntilStats("the gateway is degraded", 0, func(stats Stats) bool { return stats.Pools.Degradation == unprovenPathDefect })
	openFirewall()
	c.waitUntilStats("the gateway has recovered", 0, func(stats Stats) bool { return stats.Pools.Degradation == "" })
}
