package simulation

import (
	"fmt"
	"testing"
	"time"

	"evac/internal/disk/objectstore/objectstoretest"
)

// The next request of an idle cluster follows within 32 s, and is reported once it has been silent for 10 s.
func TestIdleClusterReportsASilentStoreAfterOneTimeout(t *testing.T) {
	const maxDelay = 45 * time.Second
	for _, phase := range []time.Duration{0, 10 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, nil, func(b *backupCluster) {
				b.createFilledVM(1)
				time.Sleep(5*time.Minute + phase)
				b.bucket.SetFaults(objectstoretest.Faults{Latency: time.Hour})
				time.Sleep(maxDelay)
				start := time.Now()
				if b.waitUntilBackupsFail(true); time.Since(start) > time.Second {
					b.t.Errorf("the store was reported after %v, expected at most %v", maxDelay+time.Since(start), maxDelay)
				}
				b.bucket.SetFaults(objectstoretest.Faults{})
				b.waitUntilBackupsFail(false)
			})
		})
	}
}
