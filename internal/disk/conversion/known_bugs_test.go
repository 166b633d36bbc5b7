package conversion

import (
	"testing"

	"evac/internal/base/ids"
	"evac/internal/testing/knownbug"
)

// Batch 6 was acknowledged, and hosts 1 and 2 are restored to just before it.
func TestConversionKeepsABatchThatTwoRolledBackReplicasLack(t *testing.T) {
	knownbug.ExpectFailure(t, "conversion-drops-batch-after-two-rollbacks", func(t testing.TB) {
		decision, err := Decide(makeRecord(3, 0), map[ids.HostID]Report{1: reportWhole(4, 5), 2: reportWhole(4, 5), 3: reportWhole(4, 6)})
		if err == nil && decision.Conversion.End != makeStamp(1, 6) {
			t.Errorf("the history ends at %s, expected batch 6", decision.Conversion.End)
		}
	})
}

// Host 3 is silent. A conversion must first copy batches 6 and 7 to host 1, so that the loss of host 2 leaves the end.
func TestConversionCommitsNoEndThatOnlyOneHostHas(t *testing.T) {
	knownbug.ExpectFailure(t, "conversion-end-on-one-host", func(t testing.TB) {
		decision, err := Decide(makeRecord(3, 0), map[ids.HostID]Report{1: reportWhole(4, 5), 2: reportWhole(4, 7)})
		if err == nil && makeStamp(1, 5).IsBefore(decision.Conversion.End) {
			t.Errorf("the history ends at %s, which only host 2 has", decision.Conversion.End)
		}
	})
}
