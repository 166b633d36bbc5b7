package liveness

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport/simnet"
)

// runWatcher runs test with a host that has watched hosts 2 to 13 for a while.
func runWatcher(t *testing.T, test func(t *testing.T, network *simnet.Network, watcher *Monitor)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		t.Cleanup(network.Close)
		watcher := startMonitor(t, network, 1, 1)
		for host := ids.HostID(2); host <= 13; host++ {
			startMonitor(t, network, host, 1)
			watcher.Watch(host)
		}
		time.Sleep(2100 * time.Millisecond)
		test(t, network, watcher)
	})
}

func delayHosts(network *simnet.Network, hostCount int, delay time.Duration) {
	for index := range hostCount {
		network.SetSlowdown(ids.HostID(2+index), simnet.Slowdown{DatagramDelay: delay})
	}
}

func TestOnlyACommonDelayExcusesLateHosts(t *testing.T) {
	for _, test := range []struct{ lateCount, suspectCount, factor int }{{0, 0, 1}, {2, 2, 1}, {3, 0, 1}, {6, 0, 1}, {7, 0, MaxTimeoutFactor}} {
		runWatcher(t, func(t *testing.T, network *simnet.Network, watcher *Monitor) {
			delayHosts(network, test.lateCount, 3*time.Second)
			time.Sleep(10 * time.Second)
			_, suspects := watcher.ListWatchedHosts()
			if factor := watcher.transport.GetCongestion().DelayFactor; len(suspects) != test.suspectCount || factor != test.factor {
				t.Errorf("%d hosts are suspect and the factor is %d, expected %+v", len(suspects), factor, test)
			}
			network.Heal()
			time.Sleep(12 * time.Second)
			if congestion := watcher.transport.GetCongestion(); congestion.DelayFactor != 1 || len(congestion.PeerDelayFactors) > 0 {
				t.Errorf("the congestion is %+v after the delay, expected none", congestion)
			}
		})
	}
}

func TestCrashIsDetectedBesideLateHosts(t *testing.T) {
	for lateCount, timeout := range map[int]time.Duration{5: FailureTimeout, 11: FailureTimeout + (MaxTimeoutFactor-1)*allowancePerFactor} {
		runWatcher(t, func(t *testing.T, network *simnet.Network, watcher *Monitor) {
			delayHosts(network, lateCount, 3*time.Second)
			time.Sleep(10 * time.Second)
			network.Crash(13)
			time.Sleep(timeout)
			if _, suspects := watcher.ListWatchedHosts(); !slices.Equal(suspects, []ids.HostID{13}) || !watcher.GetStatus(13).Failed {
				t.Errorf("with %d late hosts, %v are suspect and host 13 has %+v, expected only its failure", lateCount, suspects, watcher.GetStatus(13))
			}
		})
	}
}

func TestDelayAfterACrashDoesNotPostponeItsDetection(t *testing.T) {
	runWatcher(t, func(t *testing.T, network *simnet.Network, watcher *Monitor) {
		network.Crash(13)
		time.Sleep(SuspectTimeout)
		delayHosts(network, 11, 900*time.Millisecond)
		time.Sleep(FailureTimeout - SuspectTimeout)
		if status, congestion := watcher.GetStatus(13), watcher.transport.GetCongestion(); !status.Failed || !congestion.IsDelayed() {
			t.Errorf("the status is %+v and the congestion %+v, expected a failure and a delay", status, congestion)
		}
	})
}
