package manifest

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

const sample = `vms:
  - name: lobby
    memory: 4GiB
    disk: 1GB
    labels: {app: lobby, version: 1.10}
    options: {dirty_rate: 1MiB/s}
`

func parseSample(t *testing.T, replacements ...string) []VM {
	t.Helper()
	parsed, err := Parse("vms.yaml", []byte(strings.NewReplacer(replacements...).Replace(sample)))
	vms := parsed.VMs
	if err != nil {
		t.Fatal(err)
	}
	return vms
}

func TestSpellingsGiveEqualSpec(t *testing.T) {
	expected := &evacv1.VMSpec{
		Name: "lobby", MemoryBytes: 4 << 30, DiskBytes: 1000001536, Driver: "process",
		Labels: map[string]string{"app": "lobby", "version": "1.10"}, DriverOptions: map[string]string{"dirty_rate": "1MiB/s"},
	}
	for _, replacement := range [][]string{
		{}, {"\n", "\r\n"}, {"vms:", "\ufeff---\nvms:"}, {"4GiB", "4 gib"}, {"4GiB", "4096MiB"}, {"4GiB", "4294967296B"}, {"4GiB", "4Gi"}, {"1GB", "1GB\n    driver: Process"},
		{"1GB", `"1000 MB"`},
	} {
		if spec := parseSample(t, replacement...)[0].Spec; !proto.Equal(spec, expected) {
			t.Errorf("replacement %q gives %v, expected %v", replacement, spec, expected)
		}
	}
}

func TestQEMUMemoryIsRoundedUpToItsAlignment(t *testing.T) {
	if spec := parseSample(t, "4GiB", "4GB\n    driver: QEMU")[0].Spec; spec.Driver != "qemu" || spec.MemoryBytes != 3815<<20 {
		t.Errorf("the spec has driver %q and %d bytes of memory, expected qemu and 3815 MiB", spec.Driver, spec.MemoryBytes)
	}
}

func TestMistakesNameLineAndCause(t *testing.T) {
	for _, test := range [][3]string{
		{"4GiB", "4G", `:3: memory: size "4G": unit "G" is ambiguous`},
		{"4GiB", "512B", `:3: memory "512B" must be between 1 MiB`},
		{"1GB", "20480", `:4: disk: size "20480": the unit is missing: write 20480MiB`},
		{"1GB", "1GB\n    image: debian", ":2: the default driver does not boot an image; add driver: qemu"},
		{"disk:", "disks:", `:4: unknown key "disks"`},
		{"    disk: 1GB\n", "", `:2: an entry of vms needs the key "disk"`},
		{"    disk", "\tdisk", ":4: indent with spaces"},
		{"name: lobby", "name: ../x", `:2: name "../x" must have`},
		{"1.10", "[1]", `:5: "version" in labels needs a single value`},
		{"1GB", "1GB\n    probe: {http_path: /}", `:5: probe needs the key "port"`},
		{"1GB", "1GB\n    probe: {port: 80, http_path: /a b}", `:5: probe HTTP path "/a b" must`},
		{"1GB", "1GB\n    probe: {port: 80, failure_timeout: 5}", `:5: failure_timeout "5" is not a duration`},
		{"1GB", "1GB\n    probe: {port: 80, failure_timeout: 1 S}", ":5: probe failure timeout 1s"},
		{"1GB", "1GB\n    count: -1", `:5: count "-1" must`},
		{"1GB", "1GB\n    ssh_keys: [secret]", ":2: invalid VM spec: SSH key 1 is not one public key"},
		{"1GB", "1GB\n    dns_servers: ['::1']", `:2: invalid VM spec: DNS server "::1" is not`},
		{"name: lobby", "count: 10\n    name: " + strings.Repeat("a", 61), ":2: invalid VM spec: name"},
		{"vms:\n", "vms:\n  - {name: a, count: 20000, memory: 1GiB, disk: 1GiB}\n", ":3: the manifest has more than 20000 VMs"},
		{"1GB", "1GB\n    publish: [443]", `:2: invalid VM spec: published port "443"`},
		{"1GB", "1GB\n    count: 2\n    address: 10.200.0.9", ":2: 2 VMs cannot share"},
		{"1GB", "1GB\n    user_data: !!binary aGk=", `:5: the tag "!!binary" is not supported`},
		{"1.10", "!include version.txt", `:5: the tag "!include" is not supported`},
		{"dirty_rate", "rate", ":6: options:"},
		{"vms:\n", "vms:\n  - {name: lobby, memory: 1GiB, disk: 1GiB}\n", `:3: VM "lobby" is repeated; it first appears on line 2`},
		{sample, sample + "---\n" + sample, ":7: a second YAML document"},
		{"vms:\n", "vms:\n  - {name: db, memory: 1GiB, disk: 1GiB, ingress: }\n", ":2: ingress has no value"},
		{sample, "vms:\n", ":1: vms has no value"},
		{sample, "", `:1: the manifest needs the key "vms"`},
	} {
		if _, err := Parse("vms.yaml", []byte(strings.Replace(sample, test[0], test[1], 1))); err == nil || !strings.HasPrefix(err.Error(), "vms.yaml"+test[2]) {
			t.Errorf("%q gives error %v, expected vms.yaml%s", test[1], err, test[2])
		}
	}
}

func TestListChangesChoosesLeastDestructiveAction(t *testing.T) {
	existing := []*evacv1.VM{{Spec: parseSample(t)[0].Spec, HomeZone: "a", State: evacv1.VMState_VM_STATE_RUNNING}}
	for _, test := range []struct {
		replacement []string
		pruneLabels map[string]string
		expected    string
	}{
		{[]string{"1MiB/s", "1024 KiB/s"}, map[string]string{"app": "lobby"}, ""},
		{[]string{"1GB", "1GB\n    probe: {port: 6379}"}, nil, "update "},
		{[]string{"1GB", "1GB\n    publish: [udp/7777]"}, nil, "update "},
		{[]string{"1GB", "1GB\n    outbound: nat"}, nil, "update "},
		{[]string{"1GB", "1GB\n    outbound: none"}, nil, ""},
		{[]string{"1GB", "1GB\n    zone: a"}, nil, "update "},
		{[]string{"1GB", "1GB\n    zone: b"}, nil, "replace "},
		{[]string{"1.10", "1.11"}, nil, "update "},
		{[]string{"1MiB/s", "2MiB/s"}, nil, "update "},
		{[]string{"1GB", "1GiB"}, nil, "update "},
		{[]string{"1GB", "1GB\n    image: other\n    driver: process"}, nil, "replace "},
		{[]string{"1GB", "1GB\n    count: 2"}, map[string]string{"app": "lobby"}, "create create delete "},
		{[]string{"1GB", "1GB\n    state: stopped"}, nil, "stop "},
		{[]string{"name: lobby", "name: chat"}, nil, "create "},
		{[]string{"name: lobby", "name: chat"}, map[string]string{"app": "lobby", "other": ""}, "create "},
		{[]string{"name: lobby", "name: chat"}, map[string]string{"app": "lobby"}, "create delete "},
	} {
		changes, _ := ListChanges(parseSample(t, test.replacement...), existing, test.pruneLabels)
		actions := ""
		for _, change := range changes {
			actions += string(change.Action) + " "
		}
		if actions != test.expected {
			t.Errorf("replacement %q with prune labels %v gives %q, expected %q", test.replacement, test.pruneLabels, actions, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte("vms: [&a {name: a, memory: 1MiB, disk: 1MiB}, {<<: *a, name: b}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse("fuzz.yaml", data)
		vms := parsed.VMs
		if err != nil && !strings.HasPrefix(err.Error(), "fuzz.yaml:") {
			t.Fatalf("error %q does not name the file", err)
		}
		var existing []*evacv1.VM
		for _, vm := range vms {
			existing = append(existing, &evacv1.VM{Spec: vm.Spec})
			if vm.IsStopped {
				existing[len(existing)-1].State = evacv1.VMState_VM_STATE_STOPPED
			}
		}
		if changes, _ := ListChanges(vms, existing, nil); len(changes) > 0 {
			t.Fatalf("an applied manifest still has the changes %v", changes)
		}
	})
}

func TestSnapshotIntervalAcceptsDays(t *testing.T) {
	for _, text := range []string{"2d", "2 D", "48h"} {
		schedule := parseSample(t, "1GB", "1GB\n    snapshot_schedule: {interval: "+text+"}")[0].Spec.SnapshotSchedule
		if interval := schedule.Interval.AsDuration(); interval.Hours() != 48 {
			t.Errorf("interval %q is %v, expected 48h", text, interval)
		}
	}
}
