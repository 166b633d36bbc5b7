package liveness

import (
	"testing"
	"time"

	"evac/internal/network/transport/simnet"
)

func TestCommonDelayExtendsTheSignsOfLife(t *testing.T) {
	const host = 13
	for _, test := range []struct {
		lateCount        int
		minTime, maxTime time.Duration
	}{{0, MaxLifeExtension, MaxLifeExtension + 2*FailureTimeout}, {11, MaxTimeoutFactor * MaxLifeExtension, 3 * time.Minute}} {
		runWatcher(t, func(t *testing.T, network *simnet.Network, watcher *Monitor) {
			delayHosts(network, test.lateCount, 3*time.Second)
			time.Sleep(10 * time.Second)
			network.SetSlowdown(host, simnet.Slowdown{DatagramDelay: time.Hour})
			startTime := time.Now()
			for watcher.GetStatus(host).EffectiveSilence < FailureTimeout && time.Since(startTime) <= test.maxTime {
				watcher.RecordAnswer(host)
				time.Sleep(heartbeatInterval)
			}
			if elapsed := time.Since(startTime); elapsed < test.minTime || elapsed > test.maxTime {
				t.Errorf("a host that answers calls has failed after %v, expected %+v", elapsed, test)
			}
		})
	}
}
