package replicastore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSyncLatencyCoversRunningAndRecentSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var engine Engine
		expectLatency := func(expected time.Duration) {
			t.Helper()
			if latency := engine.GetSyncLatency(); latency != expected {
				t.Errorf("latency is %v, expected %v", latency, expected)
			}
		}
		expectLatency(0)
		_ = engine.syncs.measureSync(func() error {
			time.Sleep(3 * time.Second)
			expectLatency(3 * time.Second)
			return nil
		})
		time.Sleep(syncLatencyLifetime / 2)
		expectLatency(3 * time.Second)
		time.Sleep(syncLatencyLifetime)
		expectLatency(0)
	})
}
