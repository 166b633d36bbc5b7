package liveness

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/network/transport/simnet"
)

func startMonitor(t *testing.T, network *simnet.Network, host ids.HostID, incarnation ids.Incarnation) *Monitor {
	t.Helper()
	peers, err := network.NewTransport(host)
	if err != nil {
		t.Fatal(err)
	}
	m := New(peers, incarnation)
	t.Cleanup(m.Close)
	return m
}

// runPair runs test with hosts 1 and 2, after host 1 has watched host 2 for a while.
func runPair(t *testing.T, test func(t *testing.T, network *simnet.Network, watcher, watched *Monitor)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		t.Cleanup(network.Close)
		watcher, watched := startMonitor(t, network, 1, 10), startMonitor(t, network, 2, 20)
		watcher.Watch(2)
		time.Sleep(5*time.Second + 100*time.Millisecond)
		test(t, network, watcher, watched)
	})
}

func TestHealthyPairSendsOneDatagramPerInterval(t *testing.T) {
	runPair(t, func(t *testing.T, _ *simnet.Network, watcher, watched *Monitor) {
		watcher.Subscribe(func(ids.HostID) { t.Errorf("status changed to %+v", watcher.GetStatus(2)) })
		getSentCount := func(m *Monitor) uint64 {
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.sequence
		}
		before := getSentCount(watcher) + getSentCount(watched)
		time.Sleep(100 * heartbeatInterval)
		if count := getSentCount(watcher) + getSentCount(watched) - before; count != 200 {
			t.Errorf("pair sent %d datagrams in 100 intervals, expected 200", count)
		}
		if status := watcher.GetStatus(2); status.Incarnation != 20 || status.Silence > heartbeatInterval {
			t.Errorf("status is %+v", status)
		}
		if status := watched.GetStatus(1); status != (Status{}) {
			t.Errorf("unwatched host has status %+v", status)
		}
	})
}

func TestMonitorIsSilentAndSuspectsNoHostUntilStart(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
		peers, err := network.NewTransport(3)
		if err != nil {
			t.Fatal(err)
		}
		starting := NewStopped(peers, 30)
		defer starting.Close()
		starting.Watch(1)
		watcher.Watch(3)
		time.Sleep(2 * FailureTimeout)
		if seen, own := watcher.GetStatus(3), starting.GetStatus(1); !seen.Failed || own != (Status{}) {
			t.Errorf("before Start the host has status %+v and sees %+v, expected a failed and a zero one", seen, own)
		}
		starting.Start()
		time.Sleep(2 * heartbeatInterval)
		if seen, own := watcher.GetStatus(3), starting.GetStatus(1); seen.Suspect || own.Suspect || own.Incarnation != 10 {
			t.Errorf("after Start the host has status %+v and sees %+v, expected contact", seen, own)
		}
	})
}

func TestLossOfEitherDirectionFailsPeerUntilHealed(t *testing.T) {
	for _, direction := range [][2]ids.HostID{{1, 2}, {2, 1}} {
		runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
			var changeCount atomic.Int32
			watcher.Subscribe(func(ids.HostID) { changeCount.Add(1) })
			network.SetBlocked(direction[0], direction[1], true)
			time.Sleep(SuspectTimeout + maxEchoAge)
			if status := watcher.GetStatus(2); !status.Suspect || status.Failed {
				t.Errorf("direction %v: status is %+v, expected only Suspect", direction, status)
			}
			time.Sleep(FailureTimeout - SuspectTimeout)
			if status := watcher.GetStatus(2); !status.Failed {
				t.Errorf("direction %v: status is %+v, expected Failed", direction, status)
			}
			network.Heal()
			time.Sleep(heartbeatInterval + 10*time.Millisecond)
			if status := watcher.GetStatus(2); status.Suspect || status.Failed || changeCount.Load() != 3 {
				t.Errorf("direction %v: status is %+v after %d changes, expected healthy after 3", direction, status, changeCount.Load())
			}
		})
	}
}

func TestTwoSecondOutageNeverFailsPeer(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
		watcher.Subscribe(func(ids.HostID) {
			if watcher.GetStatus(2).Failed {
				t.Error("peer failed")
			}
		})
		for range 20 {
			network.Isolate(2)
			time.Sleep(2 * time.Second)
			network.Heal()
			time.Sleep(time.Second + 37*time.Millisecond)
		}
	})
}

func TestLocalFreezeIsNotSilence(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
		watcher.Subscribe(func(ids.HostID) { t.Errorf("status changed to %+v", watcher.GetStatus(2)) })
		// A frozen process neither receives datagrams nor runs its timer.
		network.Isolate(1)
		watcher.mu.Lock()
		watcher.timer.Reset(30 * time.Second)
		watcher.mu.Unlock()
		time.Sleep(30*time.Second - time.Millisecond)
		network.Heal()
		if status := watcher.GetStatus(2); status.Silence >= SuspectTimeout {
			t.Errorf("status is %+v after the freeze", status)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestLeavingAndRestartAreReported(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, watched *Monitor) {
		deadline := time.Now().Add(30 * time.Second)
		watched.SetLeaving(true, deadline)
		time.Sleep(time.Millisecond)
		if status := watcher.GetStatus(2); !status.Leaving || status.Deadline.Sub(deadline).Abs() > time.Millisecond {
			t.Errorf("status is %+v, expected deadline %v", status, deadline)
		}
		if status := watched.GetStatus(2); !status.Leaving || !status.Deadline.Equal(deadline) {
			t.Errorf("local status is %+v", status)
		}
		watched.Close()
		startMonitor(t, network, 2, 21)
		time.Sleep(heartbeatInterval)
		if status := watcher.GetStatus(2); status.Incarnation != 21 || status.Leaving || !status.Deadline.IsZero() {
			t.Errorf("status is %+v after the restart", status)
		}
	})
}

func TestLastReleaseEndsHeartbeatsOfBothHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		t.Cleanup(network.Close)
		watcher, watched := startMonitor(t, network, 1, 10), startMonitor(t, network, 2, 20)
		releaseFirst, releaseSecond := watcher.Watch(2), watcher.Watch(2)
		releaseFirst()
		releaseFirst()
		time.Sleep(10 * time.Second)
		if status := watcher.GetStatus(2); status.Incarnation != 20 {
			t.Errorf("status is %+v while one watch remains", status)
		}
		releaseSecond()
		time.Sleep(2 * remoteWatchTimeout)
		for _, m := range []*Monitor{watcher, watched} {
			m.mu.Lock()
			if len(m.peers) > 0 {
				t.Errorf("host %s still sends heartbeats to %d peers", m.host, len(m.peers))
			}
			m.mu.Unlock()
		}
	})
}

func TestHeartbeatEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := append([]byte{formatVersion}, rapid.SliceOfN(rapid.Byte(), heartbeatSize-1, heartbeatSize-1).Draw(t, "fields")...)
		if decoded, err := decodeHeartbeat(data); err != nil || string(decoded.encode()) != string(data) {
			t.Fatalf("decoded %+v, error %v", decoded, err)
		}
	})
}

func FuzzDecodeHeartbeat(f *testing.F) {
	f.Add(heartbeat{flags: flagWatching, incarnation: 1}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeHeartbeat(data); err == nil && string(decoded.encode()) != string(data[:heartbeatSize]) {
			t.Fatalf("%x was decoded as %+v", data, decoded)
		}
	})
}

func TestNewWatchOfKnownHostHasNoContactUntilRoundTrip(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, _, watched *Monitor) {
		network.Isolate(1)
		watched.Watch(1)
		time.Sleep(10 * time.Millisecond)
		if status := watched.GetStatus(1); status.HasContact || status.Incarnation == 0 {
			t.Errorf("status is %+v, expected a known incarnation and no contact", status)
		}
		network.Heal()
		watched.ProbeHost(1)
		time.Sleep(10 * time.Millisecond)
		if status := watched.GetStatus(1); !status.HasContact {
			t.Errorf("status is %+v after a probe, expected contact", status)
		}
	})
}
