package liveness

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestReplacementYieldsToMigrationsButLeavesMostOfNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaving := &peer{watchCount: 1, peerContact: peerContact{status: Status{Leaving: true}}}
		migrating := &peer{watchCount: 1, latest: heartbeat{flags: flagMigrating}}
		isShortOfCPU := false
		m := &Monitor{closed: true, isShortOfCPU: func() bool { return isShortOfCPU }, peers: map[ids.HostID]*peer{1: leaving, 2: migrating}}
		expectYield := func(key uint64, expected bool) {
			t.Helper()
			m.publishLocalLocked()
			m.publishPeerLocked(1, leaving)
			if delay := m.GetReplacementDelay(1, key); (delay > 0) != expected {
				t.Errorf("delay of key %d is %v for %+v, expected a positive one: %t", key, delay, leaving.status, expected)
			}
		}
		expectYield(0, false)
		leaving.status.setDeadline(time.Now().Add(time.Hour), time.Now())
		time.Sleep(6 * time.Second)
		expectYield(0, true)
		leaving.status.setDeadline(time.Now().Add(14*time.Second), time.Now())
		expectYield(0, false)
		expectYield(999, true)
		migrating.latest.flags = 0
		expectYield(999, false)
		isShortOfCPU = true
		expectYield(0, false)
		expectYield(999, true)
		migrating.latest.flags, isShortOfCPU = flagMigrating, false
		for _, suspect := range m.peers {
			suspect.status.Suspect = true
			expectYield(999, false)
			suspect.status.Suspect = false
		}
		time.Sleep(2 * time.Second)
		expectYield(999, false)
	})
}

func TestReplacementUnderDrainTimeoutIgnoresCPUShortage(t *testing.T) {
	const leavingHost, watcherHost = 1, 2
	for _, hasDrainTimeout := range []bool{false, true} {
		sender := &Monitor{host: leavingHost, local: Status{Incarnation: 1}, peers: map[ids.HostID]*peer{}}
		sender.SetDrainTimeout(hasDrainTimeout)
		sender.SetLeaving(true, time.Now().Add(10*time.Minute))
		var sent effects
		sender.queueHeartbeatLocked(&sent, watcherHost, &peer{}, 0)

		watcher := &Monitor{host: watcherHost, isShortOfCPU: func() bool { return true }, peers: map[ids.HostID]*peer{leavingHost: {watchCount: 1}}}
		watcher.timer = time.NewTimer(time.Hour) // Keeps ensurePeerLocked from starting the heartbeats.
		watcher.applyHeartbeatLocked(&effects{}, leavingHost, sent.heartbeats[0].heartbeat)
		if delay := watcher.GetReplacementDelay(leavingHost, 0); (delay <= 0) != hasDrainTimeout {
			t.Errorf("hasDrainTimeout=%t: the delay is %v, expected a positive one only under a notice", hasDrainTimeout, delay)
		}
		watcher.SetMigrating(true)
		if delay := watcher.GetReplacementDelay(leavingHost, 0); delay <= 0 {
			t.Errorf("hasDrainTimeout=%t: the delay during migrations is %v, expected a positive one", hasDrainTimeout, delay)
		}
	}
}
