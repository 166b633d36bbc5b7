package manifest

import (
	"strings"
	"testing"
	"time"

	"evac/internal/operator/apiserver"
)

const poolSample = `host_pools:
  - name: main
    provider: aws
    options: {version: 07, subnets: {a: subnet-1}}
    instance_types: [large, small]
    capacity: [Spot]
    headroom: {wave_hosts: 0}
    limits: {max_hosts: 20, max_drains: 4}
    timing: {fallback_after: 0s}
    prices: {large: {spot: 0.99, on_demand: 3.02}}
`

func TestHostPoolKeepsZerosAndGetsDefaults(t *testing.T) {
	parsed, err := Parse("pools.yaml", []byte(poolSample))
	if err != nil || parsed.HasVMList || len(parsed.HostPools) != 1 {
		t.Fatalf("got %+v and error %v, expected one pool and no list of VMs", parsed, err)
	}
	spec, err := apiserver.ParseHostPoolSpec(parsed.HostPools[0])
	hasGivenValues := spec.WaveHostCount == 0 && spec.Timing.FallbackAfter == 0 && spec.Limits.MaxDrains == 4 && spec.Prices["large"].Spot == 0.99
	hasOptions := spec.Options["version"] == "07" && spec.Options["subnets.a"] == "subnet-1"
	hasDefaults := spec.Limits.MaxOnDemandHosts == 20 && spec.Timing.JoinTimeout == 5*time.Minute
	if err != nil || !hasGivenValues || !hasOptions || !hasDefaults || len(spec.Lifecycles) != 1 {
		t.Errorf("got %+v and error %v", spec, err)
	}
}

func TestInvalidHostPoolIsRefusedWithItsCause(t *testing.T) {
	for _, test := range [][3]string{
		{"max_hosts: 20, ", "", "max_hosts"},
		{"max_drains: 4", "min_hosts: 21", "min_hosts is 21"},
		{"[Spot]", "[]", "capacity is empty"},
		{"[Spot]", "[reserved]", "reserved"},
		{"{large: {", "{medium: {", "not in instance_types"},
		{"version: 07", "subnets.a: x", "repeated"},
		{poolSample, "host_pools:\n", "has no value"},
		{poolSample, poolSample + strings.TrimPrefix(poolSample, "host_pools:\n"), "first appears on line 2"},
	} {
		if _, err := Parse("pools.yaml", []byte(strings.Replace(poolSample, test[0], test[1], 1))); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q the error is %v, expected one with %q", test[1], err, test[2])
		}
	}
}
