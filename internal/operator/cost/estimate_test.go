package cost

import (
	"math"
	"os"
	"strings"
	"testing"

	"evac/internal/cluster/catalog/hostpool"
)

func readExampleFleet(t testing.TB) string {
	data, err := os.ReadFile("../../../packaging/cost/fleet.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestEstimateMatchesArithmetic(t *testing.T) {
	fleet, err := ParseFleet("fleet.yaml", []byte(`
vms: [{count: 100, memory: 2GiB, disk: 10GiB, disk_used: 0, disk_writes: 1MB/s, write_compression: 4, traffic: 1MB/s, on_demand_price: 0.1}]
host: {memory: 21GiB, disk: 1TiB, volume: 30GiB, spot_price: 0.2, on_demand_price: 1}
wave_hosts: 2
on_demand_fraction: 0.25
revocations_per_day: 0
standby_same_zone: true
baseline_discount: 0.5
gateways: {count: 2, price: 0.095}
controllers: {count: 3, price: 0.1}`))
	if err != nil {
		t.Fatal(err)
	}
	estimate := EstimateFleet(fleet)
	const hosts, volumes, machines, writes, hop = 12 * 0.4 * 24 * 1.03, 12 * 0.08, 12, 8640 * (2.0/4 + 0.36) * 0.02, 8640 * 0.05 * 0.02
	const controlAndStore = 100 * (0.22*0.02 + 0.061)
	const total = hosts + volumes + machines + writes + hop + controlAndStore
	const baseline = 100 * (0.055*24 + 10*0.08/30)
	if estimate.HostCount != 12 || math.Abs(estimate.DollarsPerDay-total) > 1e-6 || math.Abs(estimate.BaselineDollarsPerDay-baseline) > 1e-6 {
		t.Errorf("the estimate is %+v, expected 12 hosts, $%v and a baseline of $%v", estimate, total, baseline)
	}
}

func TestInvalidFleetIsRefusedWithItsCause(t *testing.T) {
	for _, test := range [][3]string{
		{"memory: 230GiB", "memory: 8GiB", "does not fit"},
		{"    disk_writes: 80KiB/s\n", "", "disk_writes"},
		{"spot_price: 0.993", "spot_price: 0,993", "spot_price"},
		{"write_compression: 2", "write_compression: 0.5", "write_compression"},
		{"evacuation_reserve: 0.12", "evacuation_reserve: 1", "evacuation_reserve"},
		{"disk: 100GiB", "disk: 100", "unit"},
	} {
		if _, err := ParseFleet("fleet.yaml", []byte(strings.Replace(readExampleFleet(t), test[0], test[1], 1))); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q the error is %v, expected one with %q", test[1], err, test[2])
		}
	}
}

func FuzzParseFleet(f *testing.F) {
	f.Add([]byte(readExampleFleet(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if fleet, err := ParseFleet("fuzz.yaml", data); err == nil {
			if estimate := EstimateFleet(fleet); estimate.HostCount < 3 || !(estimate.DollarsPerDay >= 0) || math.IsInf(estimate.DollarsPerDay, 0) {
				t.Errorf("the estimate is %+v", estimate)
			}
		}
	})
}

func TestMissingPriceGivesNoPartialSum(t *testing.T) {
	prices := map[string]hostpool.Price{"small": {Spot: 1, OnDemand: 4}}
	instances := []hostpool.Instance{
		{Offering: hostpool.Offering{InstanceType: "small", Lifecycle: hostpool.Spot}}, {Offering: hostpool.Offering{InstanceType: "small", Lifecycle: hostpool.OnDemand}},
		{Offering: hostpool.Offering{InstanceType: "large", Lifecycle: hostpool.Spot}},
	}
	for count, expected := range map[int][2]float64{2: {5, 8}, 3: {0, 0}} {
		if dollars, onDemandDollars := PriceInstances(instances[:count], prices); [2]float64{dollars, onDemandDollars} != expected {
			t.Errorf("%d instances cost $%v and $%v on demand, expected %v", count, dollars, onDemandDollars, expected)
		}
	}
}
