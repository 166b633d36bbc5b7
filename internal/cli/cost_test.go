package cli

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestMachinesCountOnceAndNameMissingPrices(t *testing.T) {
	cluster := inventory{
		pools: []*evacv1.HostPool{{Spec: &evacv1.HostPoolSpec{Name: "main"}, Instances: []*evacv1.PoolInstance{{Host: "pooled"}, {}}, DollarsPerHour: 2}},
		hosts: []*evacv1.Host{
			{Name: "pooled", Role: "agent", Lifecycle: "spot", DiskBytes: 30 << 30}, {Name: "down", Role: "agent", Lifecycle: "spot", State: evacv1.HostState_HOST_STATE_DOWN},
			{Name: "shared", Role: "agent", Lifecycle: "on-demand"}, {Name: "shared", Role: "gateway"}, {Name: "gateway", Role: "gateway"},
		},
	}
	items, missingPrices := machinePrices{onDemandHostPerHour: 0.5, hostDiskPerGBMonth: 1}.listItems(cluster)
	expected := []costItem{{"instances of pool main", 2, "instances", 48}, {"other on-demand hosts", 1, "instances", 12}, {"disks of hosts", 30 << 30, "bytes", 1}}
	if !slices.Equal(items, expected) || !slices.Equal(missingPrices, []string{"--gateway-price"}) {
		t.Errorf("the items are %v and the missing prices %v, expected %v and that of gateways", items, missingPrices, expected)
	}
}

func TestEstimateSaysWhenNothingIsSaved(t *testing.T) {
	example, err := os.ReadFile("../../packaging/cost/fleet.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for addition, expected := range map[string]string{"": "evac saves $", "baseline_discount: 0.5\n": "evac saves nothing"} {
		path, output := filepath.Join(t.TempDir(), "fleet.yaml"), &strings.Builder{}
		if err := os.WriteFile(path, append(slices.Clip(example), addition...), 0o600); err != nil {
			t.Fatal(err)
		}
		if status := Execute([]string{"cost", "estimate", "-f", path}, output, output); status != 0 || !strings.Contains(output.String(), expected) {
			t.Errorf("with %q the status is %d and the output %q, expected %q", addition, status, output, expected)
		}
	}
}
