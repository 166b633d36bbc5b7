package cost

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/linksched"
)

func TestUsageCountsEachByteOnce(t *testing.T) {
	usage := sumReadings([]Reading{
		{Zone: "a", Uptime: time.Hour, ReceivedGuestBytes: 60, Traffic: []Traffic{
			{Route{PurposeStandby, "b"}, 100, 0}, {Route{PurposeDiskIO, "b"}, 50, 0}, {Route{PurposeGateway, ""}, 40, 0},
			{Route{PurposeMigration, "a"}, 0, 7}, {Route{PurposeRepair, UnknownZone}, 0, 9}, // Their senders are gone.
		}},
		{Zone: "b", Uptime: 3 * time.Hour, ReceivedGuestBytes: 50, Traffic: []Traffic{{Route{PurposeStandby, "a"}, 0, 100}}},
	})
	totals := map[string][2]int64{}
	for _, traffic := range usage.Traffic {
		totals[traffic.Purpose] = [2]int64{traffic.SameZoneBytes, traffic.CrossZoneBytes}
	}
	expected := map[string][2]int64{"standby": {0, 100}, "disk_io": {0, 50}, "gateway": {50, 50}, "migration": {7, 0}, "repair": {0, 9}, "control": {}}
	if !maps.Equal(totals, expected) || usage.MeanUptime.AsDuration() != 2*time.Hour {
		t.Errorf("totals are %v over %v, expected %v over 2h", totals, usage.MeanUptime.AsDuration(), expected)
	}
}

func TestStoredBytesAreExtrapolatedFromASample(t *testing.T) {
	bucket := objectstoretest.NewBucket()
	store := bucket.OpenStore(nil)
	var prefixes []string
	for index := range 2 * maxListedPrefixCount {
		prefixes = append(prefixes, fmt.Sprintf("%d/", index))
		if err := store.Put(t.Context(), prefixes[index]+"a", make([]byte, 100), objectstore.FixedPriority(linksched.ClassRepair)); err != nil {
			t.Fatal(err)
		}
	}
	byteCount, err := EstimateStoredBytes(t.Context(), store, prefixes)
	listCount := store.GetStatistics().RequestCounts[objectstore.OperationList]
	if expected := bucket.ListObjects()[0].SizeBytes * int64(len(prefixes)); err != nil || byteCount != expected || listCount != maxListedPrefixCount {
		t.Errorf("estimated %d bytes with %d listings, expected %d: %v", byteCount, listCount, expected, err)
	}
}
