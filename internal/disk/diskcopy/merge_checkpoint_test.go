package diskcopy

import (
	"testing"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

func TestMergePrefersTheLaterStampOnlyBetweenBranches(t *testing.T) {
	makeStamp := func(sequence uint64) diskrecord.Stamp { return diskrecord.Stamp{Epoch: 1, Sequence: sequence} }
	source := Report{
		Host: 1, Last: makeStamp(9), LastValue: makeStamp(9),
		Coverage: coverage.Coverage{Applied: makeStamp(9), Holes: coverage.NewDiskSet(coverage.Interval{Through: makeStamp(8)})},
	}
	sibling := replicastore.NewLineage(replicastore.Lineage{}.BeginBranch(7, makeStamp(5), makeStamp(5)))
	for expected, lineage := range map[string]replicastore.Lineage{"furthest": sibling, "latest": {}} {
		merge := ComputeMerge(source, []Report{
			DescribeCheckpoint(diskrecord.Checkpoint{Version: 2, Stamp: makeStamp(5), Manifest: "latest"}, lineage),
			DescribeCheckpoint(diskrecord.Checkpoint{Version: 1, Stamp: makeStamp(8), Manifest: "furthest"}, replicastore.Lineage{}),
		})
		if actual := merge.GetCheckpoint().Manifest; actual != expected {
			t.Errorf("the checkpoint is %q beside one of branch %d, expected %q", actual, lineage.BranchID, expected)
		}
	}
}
