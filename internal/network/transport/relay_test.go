package transport_test

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

// runRelayCluster lets hosts 3 and 4 relay between hosts 1 and 2.
func runRelayCluster(t *testing.T, test func(t *testing.T, c cluster)) {
	runCluster(t, 4, 1e8, func(t *testing.T, c cluster) {
		for _, host := range c.hosts[1:3] {
			host.EnableRelays(func(peer ids.HostID) []ids.HostID {
				return slices.DeleteFunc([]ids.HostID{3, 4}, func(ids.HostID) bool { return peer > 2 })
			})
		}
		test(t, c)
	})
}

func requireEchoWithin(t *testing.T, c cluster, timeout time.Duration) {
	t.Helper()
	for startTime := time.Now(); ; {
		_, err := echoMethod.Call(t.Context(), c.hosts[1], 2, nil)
		if elapsed := time.Since(startTime); elapsed > timeout {
			t.Fatalf("the call returned %v after %v, expected an answer within %v", err, elapsed, timeout)
		} else if err == nil {
			return
		}
	}
}

func TestCallsAndStreamsCrossACutAndReturnToTheDirectPath(t *testing.T) {
	for name, direction := range map[string][2]ids.HostID{"requests lost": {1, 2}, "responses lost": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			runRelayCluster(t, func(t *testing.T, c cluster) {
				c.SetBlocked(direction[0], direction[1], true)
				requireEchoWithin(t, c, 1500*time.Millisecond)
				dialer, acceptor := openStreamPair(t, c.hosts[1], c.hosts[2], linksched.ClassMigration)
				sent := bytes.Repeat([]byte("pages"), 1<<20)
				go func() {
					_, _ = dialer.Write(sent) // The reader reports a failure.
					dialer.Close()
				}()
				if received, err := io.ReadAll(acceptor); err != nil || !bytes.Equal(received, sent) {
					t.Fatalf("the stream delivered %d bytes and error %v, expected %d bytes", len(received), err, len(sent))
				}
				acceptor.Close()
				if peers := c.hosts[1].ListRelayedPeers(); !slices.Equal(peers, []ids.HostID{2}) {
					t.Errorf("the relayed peers are %v, expected host 2", peers)
				}

				c.Heal()
				for range 100 {
					requireEchoWithin(t, c, 10*time.Millisecond)
					time.Sleep(20 * time.Millisecond)
				}
				c.Crash(3)
				c.Crash(4)
				requireEchoWithin(t, c, 10*time.Millisecond)
			})
		})
	}
}

func TestAnotherRelayReplacesOneThatCrashes(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		c.SetBlocked(1, 2, true)
		c.Isolate(4)
		requireEchoWithin(t, c, 1500*time.Millisecond)
		c.EndIsolation(4)
		c.Crash(3)
		requireEchoWithin(t, c, time.Second)
	})
}

func TestDatagramIsAnsweredAcrossACutInTheFirstRound(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		var isAnswered atomic.Bool
		c.hosts[2].HandleDatagram(c.hosts[2].SendDatagram)
		c.hosts[1].HandleDatagram(func(from ids.HostID, payload []byte) { isAnswered.Store(from == 2 && string(payload) == "ping") })
		c.SetBlocked(1, 2, true)
		c.SetBlocked(2, 1, true)
		c.hosts[1].SearchRoute(2)
		c.hosts[1].SendDatagram(2, []byte("ping"))
		if time.Sleep(10 * time.Millisecond); !isAnswered.Load() {
			t.Error("host 2 has not answered within 10 ms")
		}
	})
}

func TestSearchForACrashedHostSlowsDownAndEnds(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		countSentBytes := func(step func()) int64 {
			previousBytes := c.hosts[1].GetScheduler().GetSentBytes(linksched.ClassControl)
			for range 20 {
				step()
				time.Sleep(500 * time.Millisecond)
			}
			return c.hosts[1].GetScheduler().GetSentBytes(linksched.ClassControl) - previousBytes
		}
		c.Crash(2)
		if sentBytes := countSentBytes(func() { c.hosts[1].SearchRoute(2) }); sentBytes > 20e3 {
			t.Errorf("a search of 10 s sent %d bytes, expected at most 20 kB", sentBytes)
		}
		time.Sleep(5 * time.Second)
		if sentBytes := countSentBytes(func() {}); sentBytes != 0 {
			t.Errorf("the host sent %d bytes after the search, expected none", sentBytes)
		}
		_, err := echoMethod.Call(t.Context(), c.hosts[1], 2, nil)
		requireError(t, err, transport.ErrUnreachable)
	})
}

func TestLossyPathStaysDirect(t *testing.T) {
	runRelayCluster(t, func(t *testing.T, c cluster) {
		c.SetSlowdown(2, simnet.Slowdown{LossFraction: 0.1})
		for range 300 {
			c.hosts[1].SearchRoute(2)
			if time.Sleep(200 * time.Millisecond); len(c.hosts[1].ListRelayedPeers()) > 0 {
				t.Fatal("a path with 10% loss was replaced by a relay")
			}
		}
	})
}
