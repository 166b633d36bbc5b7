package liveness

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/network/transport/simnet"
)

func TestStatusIsReadWithoutTheMutex(t *testing.T) {
	runPair(t, func(t *testing.T, _ *simnet.Network, watcher, _ *Monitor) {
		watcher.mu.Lock()
		defer watcher.mu.Unlock()
		if status := watcher.GetStatus(2); !status.HasContact || status.Incarnation != 20 {
			t.Errorf("the status is %+v, expected contact with incarnation 20", status)
		}
	})
}

func TestBlockedSubscriberDelaysNoHeartbeat(t *testing.T) {
	runPair(t, func(t *testing.T, _ *simnet.Network, watcher, watched *Monitor) {
		watcher.Subscribe(func(ids.HostID) { <-t.Context().Done() })
		watched.SetLeaving(true, time.Time{})
		time.Sleep(2 * FailureTimeout)
		if status := watcher.GetStatus(2); status.Suspect || !status.Leaving {
			t.Errorf("the status is %+v, expected a leaving host that is not suspect", status)
		}
	})
}
