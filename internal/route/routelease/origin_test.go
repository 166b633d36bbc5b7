package routelease

import (
	"testing"
	"testing/synctest"

	"evac/internal/base/ids"
)

// Host 2 has verified a backup of host 1, which can commit a new owner with host 3.
func TestDisplacedProcessCompletesNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable()
		original := newTestVouch(1, 1, []ids.HostID{1, 2, 3}, nil)
		reporter := original
		reporter.OriginDigest = 7
		applyVouch(table, original, 1)
		applyVouch(table, reporter, 2)
		expectVerdict(t, table, 1, VerdictNoLease)
		applyVouch(table, reporter, 3)
		expectVerdict(t, table, 1, VerdictAccepted)
	})
}
