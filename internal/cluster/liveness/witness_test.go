package liveness

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport/simnet"
)

func TestSilenceIsWitnessedOnlyWhileMajorityIsInContact(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
		startMonitor(t, network, 3, 30)
		watcher.Watch(3)
		witnesses := []ids.HostID{1, 2, 3}
		time.Sleep(time.Second)
		network.Isolate(3)
		time.Sleep(10 * time.Second)
		if silence, expected := watcher.GetWitnessedSilence(3, witnesses), watcher.GetStatus(3).Silence; silence != expected {
			t.Errorf("witnessed silence is %v, expected %v", silence, expected)
		}
		network.Isolate(1)
		time.Sleep(10 * time.Second)
		if silence := watcher.GetWitnessedSilence(3, witnesses); silence != 0 {
			t.Errorf("an isolated host has witnessed %v of silence, expected 0", silence)
		}
		network.Heal()
		network.Isolate(3)
		time.Sleep(3 * time.Second)
		if silence := watcher.GetWitnessedSilence(3, witnesses); silence < 2*time.Second || silence > 3*time.Second {
			t.Errorf("witnessed silence is %v, 3 s after the end of the isolation", silence)
		}
	})
}
