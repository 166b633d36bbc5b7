package checker

import (
	"math"
	"testing"

	"evac/internal/testing/drill/history"
)

func TestCommitLatencyCoversOnlyThePeriod(t *testing.T) {
	host := hostHistory{statuses: []*history.HostStatus{
		{Time: 10},
		{Time: 20, CommitLatencyCounts: []int64{0, 0, 0, 0, 50}},
		{Time: 30, CommitLatencyCounts: []int64{98, 0, 2, 0, 50}},
		{Time: 40, CommitLatencyCounts: []int64{98, 0, 2, 0, 90}},
	}}
	counts := make([]int64, maxCommitLatencyBuckets)
	host.addCommitCounts(counts, interval{21, 29})
	// The 99th of 100 commits is in the middle of the bucket from 0.5 ms to 1 ms.
	if count, p99 := summarizeCommitCounts(counts); count != 100 || p99 == nil || math.Abs(*p99-0.75) > 1e-9 {
		t.Errorf("%d commits with the counts %v and p99 %v, expected 100 and 0.75 ms", count, counts, p99)
	}
	if _, p99 := summarizeCommitCounts(make([]int64, maxCommitLatencyBuckets)); p99 != nil {
		t.Errorf("p99 is %g ms without commits, expected none", *p99)
	}
}
