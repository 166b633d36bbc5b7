package liveness

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport/simnet"
)

func TestFirstContactTimeoutCoversOnlyHostsThatWereNeverHeard(t *testing.T) {
	const crashedHost, lateHost = 3, 4
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
		watcher.SetFirstContactTimeout(time.Minute)
		startMonitor(t, network, crashedHost, 30)
		watcher.Watch(crashedHost)
		watcher.Watch(lateHost)
		time.Sleep(time.Second)
		network.Isolate(crashedHost)
		time.Sleep(58 * time.Second)
		witnesses := []ids.HostID{1, 2}
		if crashed, late := watcher.GetWitnessedSilence(crashedHost, witnesses), watcher.GetWitnessedSilence(lateHost, witnesses); crashed < FailureTimeout || late != 0 {
			t.Errorf("the silences are %v and %v, expected one only for the crashed host", crashed, late)
		}
		time.Sleep(2 * time.Second)
		if late := watcher.GetWitnessedSilence(lateHost, witnesses); late < time.Minute {
			t.Errorf("the late host has a silence of %v after the timeout, expected a minute", late)
		}
	})
}
