package liveness

import (
	"testing"
	"testing/synctest"
	"time"

	"evac/internal/base/ids"
)

func TestReplacementYieldsToMigrationsButLeavesMostOfNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaving := &peer{watchCount: 1, status: Status{Leaving: true}}
		migrating := &peer{watchCount: 1, latest: heartbeat{flags: flagMigrating}}
		isShortOfCPU := false
		m := &Monitor{closed: true, isShortOfCPU: func() bool { return isShortOfCPU }, peers: map[ids.HostID]*peer{1: leaving, 2: migrating}}
		expectYield := func(key uint64, expected bool) {
			t.Helper()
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
