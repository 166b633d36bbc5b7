package liveness

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestReplacementYieldsToMigrationsButLeavesMostOfNotice(t *testing.T) {
	const leavingHost, otherHost = 1, 2
	for name, test := range map[string]struct {
		migratingHost, suspectHost ids.HostID
		isShortOfCPU               bool
		// firstSeconds and lastSeconds are the ends of the delays of the first and the last key, under a notice of 100 s.
		firstSeconds, lastSeconds float64
	}{
		"nothing migrates":                  {},
		"the leaving host migrates":         {migratingHost: leavingHost, firstSeconds: 25, lastSeconds: 40},
		"only another host migrates":        {migratingHost: otherHost, firstSeconds: 6, lastSeconds: 16},
		"another migrates on busy CPUs":     {migratingHost: otherHost, isShortOfCPU: true, firstSeconds: 12, lastSeconds: 22},
		"only the CPUs are busy":            {isShortOfCPU: true, firstSeconds: 6, lastSeconds: 16},
		"the leaving host is suspect":       {migratingHost: otherHost, suspectHost: leavingHost},
		"the only migrating one is suspect": {migratingHost: otherHost, suspectHost: otherHost},
	} {
		for key, expected := range map[uint64]float64{0: test.firstSeconds, 999: test.lastSeconds} {
			synctest.Test(t, func(t *testing.T) {
				m := &Monitor{closed: true, isShortOfCPU: func() bool { return test.isShortOfCPU }, peers: map[ids.HostID]*peer{}}
				for _, host := range []ids.HostID{leavingHost, otherHost} {
					m.peers[host] = &peer{watchCount: 1, peerContact: peerContact{status: Status{Leaving: host == leavingHost, Suspect: host == test.suspectHost}}}
					if host == test.migratingHost {
						m.peers[host].latest.flags = flagMigrating
					}
				}
				getDelay := func() time.Duration {
					m.publishLocalLocked()
					m.publishPeerLocked(leavingHost, m.peers[leavingHost])
					return m.GetReplacementDelay(leavingHost, key)
				}
				if delay := getDelay(); delay > 0 {
					t.Errorf("%s: the delay without a deadline is %v", name, delay)
				}
				noticeTime := time.Now()
				m.peers[leavingHost].status.setDeadline(noticeTime.Add(time.Hour), noticeTime)
				time.Sleep(time.Millisecond)
				m.peers[leavingHost].status.setDeadline(noticeTime.Add(100*time.Second), time.Now())
				for delay := getDelay(); delay > 0; delay = getDelay() {
					time.Sleep(delay)
				}
				if actual := time.Since(noticeTime).Seconds(); math.Abs(actual-expected) > 0.1 {
					t.Errorf("%s: the replacement of key %d is due after %.1f s, expected %.1f s", name, key, actual, expected)
				}
			})
		}
	}
}

func TestOnlyCopiesYieldToAMuchShorterNotice(t *testing.T) {
	const leavingHost, otherHost = 1, 2
	for otherNotice, expected := range map[time.Duration]time.Duration{60 * time.Second: 50 * time.Second, 70 * time.Second: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			m, noticeTime := &Monitor{closed: true, isShortOfCPU: func() bool { return false }, peers: map[ids.HostID]*peer{}}, time.Now()
			for host, notice := range map[ids.HostID]time.Duration{leavingHost: 100 * time.Second, otherHost: otherNotice} {
				m.peers[host] = &peer{watchCount: 1, peerContact: peerContact{status: Status{Leaving: true}}}
				m.peers[host].status.setDeadline(noticeTime.Add(notice), noticeTime)
			}
			m.peers[otherHost].latest.flags = flagMigrating
			waitUntilDue := func(getDelay func(ids.HostID, uint64) time.Duration) time.Duration {
				for delay := time.Nanosecond; delay > 0; delay = getDelay(leavingHost, 0) {
					time.Sleep(delay)
					m.publishLocalLocked()
					m.publishPeerLocked(leavingHost, m.peers[leavingHost])
				}
				return time.Since(noticeTime).Round(time.Second)
			}
			if voteTime, copyTime := waitUntilDue(m.GetReplacementDelay), waitUntilDue(m.GetCopyDelay); voteTime != 6*time.Second || copyTime != expected {
				t.Errorf("beside a notice of %v, a vote moves after %v and a copy after %v, expected 6s and %v", otherNotice, voteTime, copyTime, expected)
			}
		})
	}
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
