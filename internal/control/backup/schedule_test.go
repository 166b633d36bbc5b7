package backup

import (
	"strings"
	"testing"

	"evac/internal/disk/vmhead"
)

func TestScheduleDeletesAVerifiedSnapshotLast(t *testing.T) {
	verifications := map[byte]vmhead.Verification{'v': vmhead.Verified, 'u': vmhead.Unverified, 'd': vmhead.Damaged}
	joinNames := func(snapshots []Snapshot) string {
		var names []string
		for _, snapshot := range snapshots {
			names = append(names, snapshot.Name)
		}
		return strings.Join(names, " ")
	}
	for _, test := range []struct {
		names, expectedExpired, expectedDisplaced string
	}{
		{"v1", "", ""}, {"v1 v2", "", "v1"}, {"v1 v2 u3", "", "u3"}, {"v1 u2 d3 v4", "", "d3"}, {"d1 v2 v3 d4 v5", "d1 v2", "d1"},
	} {
		var scheduled []Snapshot
		for name := range strings.FieldsSeq(test.names) {
			scheduled = append(scheduled, Snapshot{Name: name, Verification: verifications[name[0]]})
		}
		expired, displaced := joinNames(selectExpiredSnapshots(scheduled, 2)), joinNames(selectDisplacedSnapshots(scheduled, 2))
		if expired != test.expectedExpired || displaced != test.expectedDisplaced {
			t.Errorf("of %s, %q expire and %q is displaced, expected %q and %q", test.names, expired, displaced, test.expectedExpired, test.expectedDisplaced)
		}
	}
}
