package replicaserver

import (
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

func TestMarksAreAvailableWhileACopyIsStalled(t *testing.T) {
	marks := &highWaterMarks{table: markTable{}}
	var status replicastore.CopyStatus
	status.Coverage.Applied = diskrecord.OriginStamp
	for _, isReset := range []bool{false, true} {
		marks.raiseMark(1, func() (replicastore.CopyStatus, error) {
			if !marks.mu.TryLock() {
				t.Fatal("the table is locked during the status of a copy")
			}
			if marks.mu.Unlock(); isReset {
				marks.resetMark(1)
			}
			return status, nil
		})
		if mark := marks.getMark(1); mark.IsZero() != isReset {
			t.Errorf("the mark is %v after a concurrent reset of %t", mark, isReset)
		}
	}
}
