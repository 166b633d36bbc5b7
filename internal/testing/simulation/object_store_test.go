package simulation

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

// checkRemoval calls readStoredCheckpoint under a mutex of the replica. Simulated time does not advance while another
// goroutine waits for that mutex, so any sleep in it can deadlock the simulation.
func TestOracleReadsADamagedCheckpointWithoutSleeping(t *testing.T) {
	for _, suffix := range []string{".manifest", ".blocks"} {
		t.Run(suffix, func(t *testing.T) {
			options := backupOptions
			options.Workload = BusyWorkload
			runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
				name := createVMs(c, 1)[0]
				time.Sleep(2 * checkpointInterval)
				createSnapshot(c, name, "a")
				objects := listObjectNames(c, suffix)
				if len(objects) == 0 {
					t.Fatalf("the bucket has no %s object", suffix)
				}
				for _, object := range objects {
					c.bucket.EditObject(object, func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) })
				}
				for disk := range c.oracle.copyDisks(func(ids.VMID) bool { return true }) {
					startTime := time.Now()
					if c.readStoredCheckpoint(disk); time.Since(startTime) != 0 {
						t.Errorf("readStoredCheckpoint took %v of simulated time, expected 0", time.Since(startTime))
					}
				}
			})
		})
	}
}
