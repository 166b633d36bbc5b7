package overlay

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/route/routelease"
)

// The tests of package gateway exercise ports over real sockets.

func buildTCPPacket(port uint16) []byte {
	packet := make([]byte, 40)
	packet[0], packet[9] = 0x45, 6
	binary.BigEndian.PutUint16(packet[22:], port)
	return packet
}

func TestFlowsSpreadEvenlyAndOnlyLeaveLostGateway(t *testing.T) {
	gateways, flowCounts := []ids.HostID{1, 2, 3, 4}, make(map[ids.HostID]int)
	for port := range uint16(4000) {
		selected := selectGateway(gateways, buildTCPPacket(port))
		flowCounts[selected]++
		if after := selectGateway(gateways[1:], buildTCPPacket(port)); selected != 1 && after != selected {
			t.Fatalf("flow %d moved from gateway %s to %s", port, selected, after)
		}
	}
	for _, gateway := range gateways {
		if count := flowCounts[gateway]; count < 850 || count > 1150 {
			t.Errorf("gateway %s has %d of 4000 flows", gateway, count)
		}
	}
}

func TestSilentGatewayIsUsedOnlyAsLastResort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set gatewaySet
		set.recordHeartbeat(1, routelease.GatewayReady, false, nil)
		set.recordHeartbeat(2, routelease.GatewayReady, false, nil)
		expectUsable := func(expected ...ids.HostID) {
			t.Helper()
			if usable, _ := set.appendUsable(nil, netip.Addr{}, false); !slices.Equal(usable, expected) {
				t.Errorf("usable gateways are %v, expected %v", usable, expected)
			}
		}
		expectUsable(1, 2)
		time.Sleep(gatewayTimeout)
		set.recordHeartbeat(1, routelease.GatewayReady, false, nil)
		expectUsable(1)
		time.Sleep(time.Minute)
		expectUsable(1)
	})
}

func TestPacketsGoToOldestPortThatIsNotOlderThanRoute(t *testing.T) {
	e := &Endpoint{ports: make(map[ids.VMID][]*Port)}
	newer, older := e.OpenPort(1, netip.Addr{}, 5), e.OpenPort(1, netip.Addr{}, 2)
	dispatch := func(epoch ids.Epoch) { e.dispatchPackets(1, epoch, [][]byte{{byte(epoch)}}) }
	for epoch := range ids.Epoch(7) {
		dispatch(epoch)
	}
	if held := slices.Concat(older.held.packets...); !slices.Equal(held, []byte{0, 1, 2}) {
		t.Errorf("older port holds epochs %v", held)
	}
	older.Close()
	dispatch(2)
	if held := slices.Concat(newer.held.packets...); !slices.Equal(held, []byte{3, 4, 5, 2}) || e.unroutableCount.Load() != 1 {
		t.Errorf("newer port holds epochs %v, and %d packets were unroutable", held, e.unroutableCount.Load())
	}
}

func TestHoldQueueDropsOnlyBeyondItsLimit(t *testing.T) {
	e := &Endpoint{ports: make(map[ids.VMID][]*Port)}
	port, packet := e.OpenPort(1, netip.Addr{}, 1), make([]byte, 1024)
	for index := range uint32(maxHeldBytes/1024 + 3) {
		binary.BigEndian.PutUint32(packet, index)
		port.receivePackets([][]byte{packet})
	}
	for index, held := range port.held.takePackets() {
		if number := binary.BigEndian.Uint32(held); number != uint32(index) {
			t.Fatalf("packet %d is at index %d", number, index)
		}
	}
	if count := e.holdOverflowCount.Load(); count != 3 {
		t.Errorf("%d packets overflowed, expected 3", count)
	}
}

func FuzzSelectGateway(f *testing.F) {
	f.Add(buildTCPPacket(1))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if len(packet) >= 20 && selectGateway([]ids.HostID{1, 2}, packet) == 0 {
			t.Fatalf("packet %x has no gateway", packet)
		}
	})
}

func TestRepliesReturnThroughTheGatewayOfTheirFlow(t *testing.T) {
	gateways := []ids.HostID{1, 2, 3}
	var flows flowCache
	for port := range uint16(100) {
		reply := buildTCPPacket(port)
		request := slices.Concat(reply[:12], reply[16:20], reply[12:16], reply[22:24], reply[20:22], reply[24:])
		for _, sender := range gateways {
			flows.recordInput(sender, request)
			if selected := flows.selectReturnGateway(gateways, 3, reply); selected != sender {
				t.Fatalf("port %d: selected gateway %d, expected the sender %d", port, selected, sender)
			}
		}
		if selected := flows.selectReturnGateway(gateways[:2], 2, reply); selected != selectGateway(gateways[:2], reply) {
			t.Fatalf("port %d: selected gateway %d after the loss of gateway 3, expected the hashed one", port, selected)
		}
	}
}

func TestOutputUsesGatewaysWithBestState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set gatewaySet
		for index, step := range []struct {
			gateway  ids.HostID
			state    routelease.GatewayState
			expected []ids.HostID
		}{
			{1, routelease.GatewayFailed, []ids.HostID{1}},
			{2, routelease.GatewayReady, []ids.HostID{2}},
			{1, routelease.GatewayReady, []ids.HostID{2, 1}},
			{2, routelease.GatewayStopping, []ids.HostID{1}},
			{2, routelease.GatewayReady, []ids.HostID{1}},
			{1, routelease.GatewayFailed, []ids.HostID{2}},
		} {
			set.recordHeartbeat(step.gateway, step.state, false, nil)
			if usable, _ := set.appendUsable(nil, netip.Addr{}, false); !slices.Equal(usable, step.expected) {
				t.Errorf("after heartbeat %d the gateways are %v, expected %v", index, usable, step.expected)
			}
		}
	})
}

func TestOutputPrefersResponsiveGatewaysOfLocalZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var set gatewaySet
		var flows flowCache
		// Gateway 1 is in the local zone. A negative round trip is a lost ping.
		for index, step := range []struct {
			roundTripsMS [2]time.Duration
			expected     ids.HostID
		}{
			{[2]time.Duration{3, 1}, 1}, {[2]time.Duration{3, 1}, 1}, {[2]time.Duration{300, 300}, 1}, {[2]time.Duration{3, 1}, 1}, {[2]time.Duration{80, 1}, 2},
			{[2]time.Duration{1, 1}, 2}, {[2]time.Duration{1, 1}, 1}, {[2]time.Duration{-1, 1}, 1}, {[2]time.Duration{1, 1}, 2},
		} {
			for position, roundTripMS := range step.roundTripsMS {
				gateway := ids.HostID(1 + position)
				if number := set.startPing(gateway); roundTripMS > 0 {
					time.AfterFunc(roundTripMS*time.Millisecond, func() { set.recordPingReply(gateway, number) })
				}
			}
			time.Sleep(slowGatewayDuration * 2 / 5)
			set.recordHeartbeat(1, routelease.GatewayReady, true, nil)
			set.recordHeartbeat(2, routelease.GatewayReady, false, nil)
			gateways, preferredCount := set.appendUsable(nil, netip.Addr{}, false)
			for port := range uint16(20) {
				if selected := flows.selectReturnGateway(gateways, preferredCount, buildTCPPacket(port)); selected != step.expected {
					t.Fatalf("step %d selected gateway %d, expected %d", index, selected, step.expected)
				}
			}
		}
	})
}

func TestOutputPrefersTheGatewayOfItsPool(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/26"), "a")
	var set gatewaySet
	set.recordHeartbeat(1, routelease.GatewayReady, true, nil)
	set.recordHeartbeat(2, routelease.GatewayReady, false, pools.MergeRanges())
	set.recordHeartbeat(3, routelease.GatewayReady, true, nil)
	for address, expected := range map[string][]ids.HostID{"10.200.0.63": {2}, "10.200.0.64": {1, 3}} {
		if gateways, preferredCount := set.appendUsable(nil, netip.MustParseAddr(address), false); len(gateways) != 3 || !slices.Equal(gateways[:preferredCount], expected) {
			t.Errorf("%s prefers the first %d of %v, expected %v", address, preferredCount, gateways, expected)
		}
	}
}

func TestOutputLeavesTheSlowGatewayOfItsPoolOnlyForAnotherOfThatPool(t *testing.T) {
	pools, _ := addresspool.SplitPrefix(netip.MustParsePrefix("10.200.0.0/26"), "a")
	synctest.Test(t, func(t *testing.T) {
		var set gatewaySet
		set.recordHeartbeat(1, routelease.GatewayReady, true, pools.MergeRanges())
		set.updateContact(1, func(contact *gatewayContact) { contact.slowUntil = time.Now().Add(slowGatewayDuration) })
		for index, step := range []struct {
			otherPools addresspool.Ranges
			address    string
			expected   []ids.HostID
		}{{nil, "10.200.0.1", []ids.HostID{1, 2}}, {nil, "10.200.0.64", []ids.HostID{2}}, {pools.MergeRanges(), "10.200.0.1", []ids.HostID{2}}} {
			set.recordHeartbeat(2, routelease.GatewayReady, true, step.otherPools)
			if gateways, preferredCount := set.appendUsable(nil, netip.MustParseAddr(step.address), false); preferredCount != 1 || !slices.Equal(gateways, step.expected) {
				t.Errorf("step %d prefers the first %d of %v, expected the first of %v", index, preferredCount, gateways, step.expected)
			}
		}
	})
}
