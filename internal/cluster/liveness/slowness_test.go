package liveness

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport"
	"evac/internal/network/transport/simnet"
)

func TestScoreNeedsLastingEvidenceAboutMostPeers(t *testing.T) {
	repeat := func(count int, sample tickSample) []tickSample { return slices.Repeat([]tickSample{sample}, count) }
	clean, late, lossy := tickSample{heardCount: 6}, tickSample{lateness: time.Second}, tickSample{heardCount: 6, lossyCount: 4}
	for name, test := range map[string]struct {
		samples []tickSample
		isSlow  bool
		factor  int
	}{
		"busy machine":           {repeat(100, tickSample{lateness: minTickLateness - 1}), false, 1},
		"one freeze and outage":  {append(repeat(1, late), repeat(5, lossy)...), false, MaxTimeoutFactor},
		"after a freeze":         {append(repeat(1, late), repeat(3, clean)...), false, 1},
		"starved":                {repeat(3, late), true, MaxTimeoutFactor},
		"first loss":             {repeat(1, lossy), false, 2},
		"lasting loss":           {repeat(9, lossy), true, MaxTimeoutFactor},
		"loss with half":         {repeat(100, tickSample{heardCount: 6, lossyCount: 3}), false, 2},
		"loss with ties":         {slices.Repeat([]tickSample{lossy, {heardCount: 6, lossyCount: 3}}, slowScore), true, MaxTimeoutFactor},
		"recovered beside ties":  {append(repeat(100, late), repeat(maxScore, tickSample{heardCount: 6, lossyCount: 3})...), false, 2},
		"loss with few":          {repeat(100, tickSample{heardCount: 7, lossyCount: 2}), false, 1},
		"loss with the only one": {repeat(100, tickSample{heardCount: 1, lossyCount: 1}), false, 1},
		"unheard by most":        {repeat(100, tickSample{heardCount: 6, staleEchoCount: 4}), false, MaxTimeoutFactor},
		"recovering":             {append(repeat(100, late), repeat(maxScore-1, clean)...), true, 2},
		"recovered":              {append(repeat(100, late), repeat(maxScore, clean)...), false, 1},
	} {
		var judged slowness
		for _, sample := range test.samples {
			judged.recordTick(sample)
		}
		if factor := judged.getTimeoutFactor(test.samples[len(test.samples)-1]); judged.isSlow != test.isSlow || factor != test.factor {
			t.Errorf("%s: slow %t with factor %d, expected %t with %d", name, judged.isSlow, factor, test.isSlow, test.factor)
		}
	}
}

func TestOnlyTrafficOfARunningHostIsASignOfLife(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*simnet.Network)
		hasLifeSign bool
	}{
		"late heartbeats": {func(n *simnet.Network) { n.SetSlowdown(2, simnet.Slowdown{DatagramDelay: 6 * time.Second}) }, true},
		"blocked input":   {func(n *simnet.Network) { n.SetBlocked(1, 2, true) }, false},
		"crash":           {func(n *simnet.Network) { n.Crash(2) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runPair(t, func(t *testing.T, network *simnet.Network, watcher, _ *Monitor) {
				test.injectFault(network)
				time.Sleep(8 * time.Second)
				if status := watcher.GetStatus(2); !status.Failed || status.HasLifeSign() != test.hasLifeSign {
					t.Errorf("status is %+v, expected a failure with HasLifeSign %t", status, test.hasLifeSign)
				}
			})
		})
	}
}

func TestAcknowledgmentsCountOnlyWhileTheAgentHasRun(t *testing.T) {
	for name, isFrozen := range map[string]bool{"receivers wait": false, "frozen": true} {
		t.Run(name, func(t *testing.T) {
			runPair(t, func(t *testing.T, _ *simnet.Network, watcher, watched *Monitor) {
				if _, err := transport.PingMethod.Call(t.Context(), watcher.transport, 2, struct{}{}); err != nil {
					t.Fatal(err)
				}
				watched.transport.HandleDatagram(func(ids.HostID, []byte) {})
				watched.Watch(1) // Its heartbeats continue, although it hears no request for them.
				watched.SetSuspended(isFrozen)
				time.Sleep(8 * time.Second)
				if status := watcher.GetStatus(2); !status.Failed || status.HasLifeSign() == isFrozen {
					t.Errorf("status is %+v, expected a failure with HasLifeSign %t", status, !isFrozen)
				}
			})
		})
	}
}

func TestDeadlineEndsTheEffectOfSignsOfLife(t *testing.T) {
	runPair(t, func(t *testing.T, network *simnet.Network, watcher, watched *Monitor) {
		watched.SetLeaving(true, time.Now().Add(6*time.Second))
		time.Sleep(time.Second)
		network.Isolate(2)
		for _, expected := range []bool{true, false} {
			time.Sleep(3 * time.Second)
			if watcher.RecordAnswer(2); watcher.GetStatus(2).HasLifeSign() != expected {
				t.Errorf("status is %+v, expected HasLifeSign %t", watcher.GetStatus(2), expected)
			}
		}
	})
}
