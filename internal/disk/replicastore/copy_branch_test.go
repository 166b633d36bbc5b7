package replicastore

import (
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
)

func TestCompareHistory(t *testing.T) {
	at := func(sequence uint64) diskrecord.Stamp {
		return diskrecord.Stamp{Epoch: 2 * RecoveryEpochGap, Sequence: sequence}
	}
	recovered := Lineage{}.BeginBranch(1, at(5), at(5))
	longAgo := recovered
	for branchID := range uint64(2 * maxAncestorCount) {
		longAgo = NewLineage(longAgo).BeginBranch(2+branchID, at(9), at(9))
	}
	sibling, tail := NewLineage(Lineage{}.BeginBranch(99, at(3), at(3))), []coverage.Interval{{After: at(5), Through: at(6)}}
	for name, test := range map[string]struct {
		status             CopyStatus
		applied            uint64
		history            diskrecord.History
		isListed, isForked bool
	}{
		"at the end":                  {CopyStatus{LastValue: at(5)}, 5, recovered, false, false},
		"later value":                 {CopyStatus{LastValue: at(6)}, 6, recovered, true, true},
		"only knows of a later write": {CopyStatus{LastValue: at(4)}, 9, recovered, false, false},
		"later pending entry":         {CopyStatus{LastValue: at(5), Pending: tail}, 5, recovered, false, true},
		"the same on a listed copy":   {CopyStatus{LastValue: at(5), Pending: tail}, 5, recovered, true, false},
		"sibling without a write":     {CopyStatus{LastValue: at(3), Lineage: sibling}, 3, recovered, false, false},
		"sibling with equal stamps":   {CopyStatus{LastValue: at(4), Lineage: sibling}, 4, recovered, false, true},
		"fork of many recoveries ago": {CopyStatus{LastValue: at(6)}, 6, longAgo, false, true},
		"copy of many recoveries ago": {CopyStatus{LastValue: at(5)}, 5, longAgo, false, false},
	} {
		test.status.Coverage.Applied = at(test.applied)
		if common, isForked := test.status.CompareHistory(diskrecord.Record{Log: diskrecord.Log{History: test.history}}, test.isListed); isForked != test.isForked {
			t.Errorf("%s: isForked is %t with the common stamp %s, expected %t", name, isForked, common, test.isForked)
		}
	}
}
