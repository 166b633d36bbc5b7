package diskrecord

import (
	"testing"

	"evac/internal/base/ids"
)

// Each commit wakes the proposer, so a report that stays needed would be proposed without a pause.
func TestRecoveryBlockIsReportedAtMostOnce(t *testing.T) {
	const epochCount = 4
	for index := range ids.Epoch(2 * epochCount * epochCount * epochCount * epochCount) {
		record := NewLogRecord(4096, []ids.HostID{1})
		record.Epoch, record.Checkpoints.BlockEpoch, record.Checkpoints.UnblockEpoch = index%epochCount, index>>2%epochCount, index>>4%epochCount
		vmEpoch, isBlocked, before := index>>6%epochCount, index>>8 == 1, record
		if err := Apply(&record, ReportRecoveryBlock(vmEpoch, isBlocked)); err != nil {
			t.Fatal(err)
		}
		isEffective := record.AreCheckpointsBlocked() == isBlocked && before.AreCheckpointsBlocked() != isBlocked
		if record.NeedsRecoveryBlockReport(vmEpoch, isBlocked) || isEffective && !before.NeedsRecoveryBlockReport(vmEpoch, isBlocked) {
			t.Fatalf("the report (%d, %t) is repeated or omitted for %+v at epoch %d", vmEpoch, isBlocked, before.Checkpoints, before.Epoch)
		}
	}
}
