package transport_test

import (
	"testing"
	"time"
)

func TestCallsCrossBlockedConnectionsAndReturnToTheDirectPath(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		requireEchoWithin(t, c, 10*time.Millisecond)
		c.BlockConnectionsBetween(1, 2)
		c.BlockConnectionsBetween(3, 2)
		requireEchoWithin(t, c, 5*time.Second)
		for range 60 {
			time.Sleep(time.Second)
			requireEchoWithin(t, c, 10*time.Millisecond)
		}
		c.Heal()
		time.Sleep(5 * time.Second)
		c.Crash(3)
		c.Crash(4)
		requireEchoWithin(t, c, 10*time.Millisecond)
		if peers := c.hosts[1].ListRelayedPeers(); len(peers) > 0 {
			t.Errorf("the relayed peers are %v, expected none", peers)
		}
	})
}

func TestRelayThatPassesOnlyDatagramsIsReplaced(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		c.SetBlocked(1, 2, true)
		c.Isolate(4)
		requireEchoWithin(t, c, 1500*time.Millisecond)
		c.EndIsolation(4)
		c.BlockConnectionsBetween(3, 2)
		requireEchoWithin(t, c, 10*time.Second)
	})
}

func TestPeerIsDisconnectedOnlyWhileOtherHostsAcceptConnections(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(cluster)
		expected    bool
	}{
		"peer without connections":       {func(c cluster) { c.BlockConnections(2) }, true},
		"peer without descriptors":       {func(c cluster) { c.ExhaustDescriptors(2) }, true},
		"local host without connections": {func(c cluster) { c.BlockConnections(1) }, false},
		"crashed peer":                   {func(c cluster) { c.Crash(2) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runRelayCluster(t, func(t *testing.T, c cluster) {
				sendHeartbeats := func(duration time.Duration) {
					for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(500 * time.Millisecond) {
						c.hosts[2].SendDatagram(1, nil)
					}
				}
				test.injectFault(c)
				if _, err := echoMethod.Call(t.Context(), c.hosts[1], 2, nil); err == nil {
					t.Fatal("the call succeeded, expected a failed dial")
				}
				if sendHeartbeats(30 * time.Second); c.hosts[1].IsDisconnected(2) != test.expected {
					t.Errorf("IsDisconnected is %t, expected %t", !test.expected, test.expected)
				}
				c.Heal()
				if sendHeartbeats(time.Second); c.hosts[1].IsDisconnected(2) {
					t.Error("host 2 is disconnected 1 s after the end of the fault")
				}
			})
		})
	}
}
