package cli

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

func TestCostExtrapolatesRatesButNotTheStoredBytes(t *testing.T) {
	_, totalDollars := prices{0.02, 0.045, 0.023, 5, 0.4}.listItems(&evacv1.GetUsageResponse{
		MeanUptime: durationpb.New(12 * time.Hour), Traffic: []*evacv1.Traffic{{Purpose: "repair", SameZoneBytes: 1e12, CrossZoneBytes: 100e9}},
		ObjectStoreSentBytes: 4e9, ObjectStoreReceivedBytes: 6e9, ObjectStoreBytes: 3000e9,
		ObjectStoreRequestCounts: map[string]int64{"put": 9e5, "list": 1e5, "get": 1e6, "delete": 1e9},
	})
	if expected := 2*(2+0.45+5+0.4) + 2.3; math.Abs(totalDollars-expected) > 1e-9 {
		t.Errorf("the total is $%v, expected $%v", totalDollars, expected)
	}
}
