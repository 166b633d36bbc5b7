package blockstore

import (
	"testing"
	"time"

	"evac/internal/format/version"
	"evac/internal/testing/knownbug"
)

// TestFailedAttachmentKeepsFinalStamp has the same faults at version 3.
func TestOneHolderEndsALossAfterAFailedAttachmentAtVersion2(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3, pinsGroups: true, clusterVersion: version.V2}, func(t *testing.T, c *testCluster) {
		c.restartOneHolderAfterFailedAttachment()
		time.Sleep(time.Minute)
		record := c.readRecord()
		knownbug.ExpectFailure(t, "lost-disk-at-version-2", func(t testing.TB) {
			if record.Lost {
				t.Errorf("the record is %+v, expected a disk that is not lost beside its current copy", record)
			}
		})
	})
}
