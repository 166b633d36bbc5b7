package simulation

import (
	"testing"
	"time"

	"evac/internal/base/failpoint"
)

func TestMigrationWaitsForItsProbe(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		// The second exemption never comes, so its MaxHold ends the wait.
		for exemptVM, expectedDuration := range map[string]time.Duration{subjectVM: 2 * time.Second, "other": 12 * time.Second} {
			source := getVMHosts(c, subjectVM).owner
			source.SetFailpoint(failpoint.Unprobed, &failpoint.Rule{MaxHold: 12 * time.Second})
			time.AfterFunc(2*time.Second, func() {
				source.SetFailpoint(failpoint.Unprobed, &failpoint.Rule{ExemptVMs: []string{exemptVM}, MaxHold: 12 * time.Second})
			})
			startTime := time.Now()
			c.RequireNoError(source.MigrateVM(subjectVM, nil))
			if duration := time.Since(startTime); duration < expectedDuration || duration > expectedDuration+2*time.Second {
				t.Errorf("with an exemption for %s the migration took %s, expected a little over %s", exemptVM, duration, expectedDuration)
			}
			c.WaitUntilConverged()
		}
	})
}
