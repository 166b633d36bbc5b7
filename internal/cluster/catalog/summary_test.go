package catalog

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestSummaryListsADisplacedReplicaAsDropped(t *testing.T) {
	record := diskrecord.NewLogRecord(1<<20, []ids.HostID{1, 2, 3, 4})
	// Host 2 is revoked and still complete, host 3 is displaced, and host 4 is being rebuilt.
	if err := diskrecord.Apply(&record, diskrecord.ReportReplicas(record.GetVersion(), []ids.HostID{1, 2}, []ids.HostID{2, 3})); err != nil {
		t.Fatal(err)
	}
	summary := Summary{DroppedHosts: []ids.HostID{9}}
	if summary.SetDisk(record); !slices.Equal(summary.DroppedHosts, []ids.HostID{3}) {
		t.Errorf("the dropped hosts are %v, expected host 3", summary.DroppedHosts)
	}
}
