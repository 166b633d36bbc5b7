package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/yamlfile"
)

const baseScenario = `hosts:
  - {zone: a, count: 2}
vms:
  - {name: lobby, count: 3}
`

func resolveText(t rapid.TB, text string) *Plan {
	t.Helper()
	parsed, err := Parse("test.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.Resolve()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func readShippedScenarios(t testing.TB) map[string]string {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	texts := map[string]string{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		texts[strings.TrimSuffix(filepath.Base(path), ".yaml")] = string(data)
	}
	return texts
}

func TestShippedScenariosResolveEquallyInEverySpelling(t *testing.T) {
	spellings := strings.NewReplacer("\n", "\r\n", "GiB", " gib", "10Gbit", "1250000000 B/s", "120s", "2m", "false", "No")
	for name, text := range readShippedScenarios(t) {
		plan := resolveText(t, text)
		if plan.Name != name {
			t.Errorf("%s.yaml has the name %q", name, plan.Name)
		}
		if !reflect.DeepEqual(plan, resolveText(t, "\ufeff"+spellings.Replace(text))) {
			t.Errorf("%s resolves differently with a BOM, CRLF and other unit spellings", name)
		}
	}
}

func TestResolveAppliesDefaultsAndScale(t *testing.T) {
	plan := resolveText(t, "hosts: [{zone: a, count: 1}]\nvms: [{name: x, count: 1, memory: 8GiB, connections: 500, dirty_rate: 1MiB/s}]")
	expectedHost := Host{Name: "a-0", Zone: "a", MemoryBytes: 768 << 20, DiskBytes: 32 << 30, LinkBytesPerSecond: 12207031}
	expectedVM := VM{
		Name: "x-0", Group: "x", Seed: plan.VMs[0].Seed, MemoryBytes: 32 << 20, DiskBytes: 400 << 20, DiskUsedBytes: 4 << 20,
		Content: Content{0.1, 0.3, 0.6},
		Load: Load{
			DirtyBytesPerSecond: 4096, WorkingSet: 0.15, DirtySkew: 0.9, WorkingSetDrift: 0.01, DiskWritesPerSecond: 1,
			ConnectionCount: 2, ConnectionChurn: 0.01, RequestsPerSecond: 12, RequestSkew: 1, MinPayloadBytes: 64, MaxPayloadBytes: 512,
			MinWriteBytes: 4096, MaxWriteBytes: 4096,
		},
	}
	if plan.Hosts[0] != expectedHost || plan.VMs[0] != expectedVM {
		t.Errorf("got %+v and %+v, expected %+v and %+v", plan.Hosts[0], plan.VMs[0], expectedHost, expectedVM)
	}
	if !plan.Standby || len(plan.Gateways) != 2 || plan.Warmup != time.Minute || plan.Expect.MaxPauseP99 != nil {
		t.Errorf("wrong defaults in %+v", plan)
	}
}

func TestResolveFollowsEventsInTimeOrder(t *testing.T) {
	plan := resolveText(t, baseScenario+`events:
  - {at: 9s, action: create_vms, name: lobby, count: 1}
  - {at: 1s, action: set_load, vms: lobby, request_rate: 2560}
  - {at: 1s, action: add_hosts, zone: a, count: 1, lifecycle: on-demand}
  - {at: 2s, action: set_link, hosts: {}, link: 256MiB/s, for: 1s}
`)
	expected := plan.VMs[2]
	expected.Load.RequestsPerSecond = 10
	if changed := plan.Steps[0].VMs[2]; changed != expected {
		t.Errorf("set_load gave %+v, expected %+v", changed, expected)
	}
	if host := plan.Steps[1].NewHosts[0]; host.Name != "a-2" || !host.OnDemand {
		t.Errorf("add_hosts gave %+v", host)
	}
	if rate := plan.Steps[2].LinkBytesPerSecond; rate != 1<<20 {
		t.Errorf("set_link gave %d bytes per second", rate)
	}
	if vm := plan.Steps[3].VMs[0]; vm.Name != "lobby-3" || vm.Load.RequestsPerSecond != 10 {
		t.Errorf("create_vms gave %+v", vm)
	}
}

func TestMergeKeyCopiesAGroup(t *testing.T) {
	plan := resolveText(t, "hosts:\n  - &base {zone: a, count: 1, memory: 64GiB}\n  - {<<: *base, zone: b}\n")
	if host := plan.Hosts[1]; host.Name != "b-0" || host.MemoryBytes != 256<<20 {
		t.Errorf("got %+v", host)
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for addition, cause := range map[string]string{
		"```":                                    "Markdown code fence",
		"seed:\u00a03\nscale: 1":                 "no-break space",
		"sclae: 3":                               `unknown key "sclae"`,
		"vms: []":                                "is repeated",
		"warmup: 30":                             "not a duration",
		"scale: 1,024":                           "not an integer",
		"group_size: 4":                          "valid values: 3, 5",
		"--- {}":                                 "second YAML document",
		"expect: {min_live_fraction_of: {x: 1}}": `unknown key "x"`,
		"expect: {min_live_fraction: 35}":        "between 0 and 1",
		"  - {name: lobby, count: 1}":            "used twice",
		"  - {name: x, count: 50000}":            "the limit is 50000",
		"  - {name: x}":                          `needs the key "count"`,
		"  - {name: x, count: 1, memory: 4..16GiB}":                               "unit on both bounds",
		"  - {name: x, count: 1, memory: 8GiB..4GiB}":                             "greater than its upper bound",
		"  - {name: x, count: 1, memory: 64MiB}":                                  "lower the scale",
		"  - {name: x, count: 1, content: {zero: 0.5}}":                           "add up to 0.5",
		"  - {name: x, count: 1, disk: 1GiB, disk_used: 2GiB}":                    "greater than its disk",
		"events: [{at: 0s, action: crash, hosts: {}, notice: 1s}]":                `unknown key "notice" in the crash event`,
		"events: [{at: 0s, action: crash}]":                                       `needs the key "hosts"`,
		"events: [{at: 1h, action: crash, hosts: {}}]":                            "later than the duration",
		"events: [{at: 0s, action: crash, hosts: {zone: q}}]":                     `zone "q" has no hosts`,
		"events: [{at: 0s, id: e, action: crash, hosts: {event: e}}]":             "no earlier event",
		"events: [{at: 0s, action: crash, hosts: {role: vm_owner, vm: lobby-3}}]": "does not exist",
		"events: [{at: 0s, action: set_load, vms: lobby, memory: 1GiB}]":          `unknown key "memory"`,
	} {
		parsed, err := Parse("test.yaml", []byte(baseScenario+addition))
		if err == nil {
			_, err = parsed.Resolve()
		}
		if !errors.As(err, new(*yamlfile.Error)) || !strings.HasPrefix(err.Error(), "test.yaml:5: ") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, expected line 5 and %q", addition, err, cause)
		}
	}
}

func TestDrawsStayInRangeAndIgnoreOtherGroups(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		low := rapid.Int64Range(1, 64).Draw(t, "low")
		high := rapid.Int64Range(low, 128).Draw(t, "high")
		scale := rapid.Int64Range(1, 1024).Draw(t, "scale")
		text := fmt.Sprintf("seed: %d\nscale: %d\nhosts: [{zone: a, count: 1}]\nvms:\n  - {name: x, count: 8, memory: %dGiB..%dGiB}\n",
			rapid.Uint64().Draw(t, "seed"), scale, low, high)
		vms := resolveText(t, text).VMs
		for _, vm := range vms {
			if vm.MemoryBytes%pageBytes != 0 || vm.MemoryBytes < low<<30/scale || vm.MemoryBytes > high<<30/scale+pageBytes {
				t.Fatalf("VM %s has %d bytes", vm.Name, vm.MemoryBytes)
			}
		}
		if shifted := resolveText(t, strings.Replace(text, "vms:\n", "vms:\n  - {name: y, count: 1}\n", 1)).VMs[1:]; !reflect.DeepEqual(vms, shifted) {
			t.Fatal("adding a group changed the draws of another")
		}
	})
}

func FuzzParse(f *testing.F) {
	for _, text := range readShippedScenarios(f) {
		f.Add([]byte(text))
	}
	f.Add([]byte("&a {<<: *a}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var plan *Plan
		parsed, err := Parse("fuzz.yaml", data)
		if err == nil {
			plan, err = parsed.Resolve()
		}
		if err != nil {
			if !strings.HasPrefix(err.Error(), "fuzz.yaml:") {
				t.Fatalf("error %q does not name the file", err)
			}
			return
		}
		if len(plan.Hosts) == 0 || len(plan.Hosts) > MaxHostCount || len(plan.VMs) > MaxVMCount {
			t.Fatalf("the plan has %d hosts and %d VMs", len(plan.Hosts), len(plan.VMs))
		}
		for _, vm := range plan.VMs {
			if vm.MemoryBytes < minMemoryBytes || vm.DiskUsedBytes > vm.DiskBytes {
				t.Fatalf("invalid VM %+v", vm)
			}
		}
	})
}
