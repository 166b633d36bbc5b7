package simulation

import (
	"testing"
	"time"

	"evac/internal/base/failpoint"
)

func TestMigrationWaitsForItsProbe(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		// The second exemption never comes, so the limit of 5 s ends the wait.
		for exemptVM, expectedDuration := range map[string]time.Duration{subjectVM: 2 * time.Second, "other": 5 * time.Second} {
			source := getVMHosts(c, subjectVM).owner
			source.SetFailpoint(failpoint.Unprobed, &failpoint.Rule{})
			time.AfterFunc(2*time.Second, func() { source.SetFailpoint(failpoint.Unprobed, &failpoint.Rule{ExemptVMs: []string{exemptVM}}) })
			startTime := time.Now()
			c.RequireNoError(source.MigrateVM(subjectVM, nil))
			if duration := time.Since(startTime); duration < expectedDuration || duration > expectedDuration+2*time.Second {
				t.Errorf("with an exemption for %s the migration took %s, expected a little over %s", exemptVM, duration, expectedDuration)
			}
			c.WaitUntilConverged()
		}
	})
}
