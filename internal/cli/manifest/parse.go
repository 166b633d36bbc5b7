// Package manifest reads the files of evac apply, and compares them with a cluster's VMs.
package manifest

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"go.yaml.in/yaml/v3"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/process"
)

const (
	maxVMCount    = 20000
	maxListLength = 256
	defaultDriver = "process"
)

// VM is one VM of a manifest.
type VM struct {
	// Spec is as the cluster would store it: sizes are rounded up and the driver is named.
	Spec      *evacv1.VMSpec
	IsStopped bool
	// Group is its entry. IsSurge reports a temporary VM of that entry's rollout.
	Group   *Group
	IsSurge bool
}

// Manifest is the content of one file.
type Manifest struct {
	// VMs are those of Groups, numbered from 1.
	VMs    []VM
	Groups []*Group
	// HasVMList is false if the file has only host pools.
	HasVMList bool
	HostPools []*evacv1.HostPoolSpec
}

// Parse parses a manifest. file names it in errors.
func Parse(file string, data []byte) (Manifest, error) {
	parser := &yamlfile.Parser{File: file}
	var parsed Manifest
	root := parser.ParseDocument(data, "the manifest")
	var requiredKeys []string
	if !slices.ContainsFunc(parser.ListEntries(root), func(entry yamlfile.Value) bool { return entry.Key == "host_pools" }) {
		requiredKeys = []string{"vms"}
	}
	parser.ParseMapping(root, yamlfile.Setters{
		"vms": func(list yamlfile.Value) {
			parsed.VMs, parsed.Groups = parseVMs(parser, list)
			parsed.HasVMList = true
		},
		"host_pools": func(list yamlfile.Value) { parsed.HostPools = parseHostPools(parser, list) },
	}, requiredKeys...)
	if parser.Err != nil {
		return Manifest{}, parser.Err
	}
	return parsed, nil
}

func parseVMs(parser *yamlfile.Parser, list yamlfile.Value) (vms []VM, groups []*Group) {
	firstLines := map[string]int{}
	// A truncated file must not pass for one that prunes every VM.
	if list.IsNull() {
		parser.RecordError(list.Node.Line, "vms has no value; write [] for no VMs")
	}
	parser.ParseList(list, maxVMCount, func(item yamlfile.Value) {
		group := parseEntry(parser, item)
		if groups = append(groups, group); parser.Err != nil {
			return
		}
		for _, vm := range group.listVMs() {
			if line, isRepeated := firstLines[vm.Spec.Name]; isRepeated {
				parser.RecordError(item.Node.Line, "VM %q is repeated; it first appears on line %d", vm.Spec.Name, line)
			}
			firstLines[vm.Spec.Name], vms = item.Node.Line, append(vms, vm)
		}
		if len(vms) > maxVMCount {
			parser.RecordError(item.Node.Line, "the manifest has more than %d VMs", maxVMCount)
		}
	})
	return vms, groups
}

func parseEntry(parser *yamlfile.Parser, item yamlfile.Value) *Group {
	spec := &evacv1.VMSpec{}
	group, optionsLine, count := &Group{Spec: spec}, item.Node.Line, -1
	var update *yamlfile.Value
	parser.ParseMapping(item, yamlfile.Setters{
		"name": func(v yamlfile.Value) { spec.Name = parseName(parser, v) },
		"memory": func(v yamlfile.Value) {
			spec.MemoryBytes = parseSize(parser, v, vmrecord.MinMemoryBytes, vmrecord.MaxMemoryBytes)
		},
		"disk":                func(v yamlfile.Value) { spec.DiskBytes = parseSize(parser, v, driver.BlockSize, vmrecord.MaxDiskBytes) },
		"priority":            func(v yamlfile.Value) { spec.Priority = int32(parser.ParseInteger(v, math.MinInt32, math.MaxInt32)) },
		"labels":              func(v yamlfile.Value) { spec.Labels = parsePairs(parser, v) },
		"anti_affinity_group": func(v yamlfile.Value) { spec.AntiAffinityGroup = parseName(parser, v) },
		"driver":              func(v yamlfile.Value) { spec.Driver = parser.ParseText(v) },
		"options":             func(v yamlfile.Value) { spec.DriverOptions, optionsLine = parsePairs(parser, v), v.Node.Line },
		"probe":               func(v yamlfile.Value) { spec.Probe = parseProbe(parser, v) },
		"ingress":             func(v yamlfile.Value) { spec.Ingress = parseIngress(parser, v) },
		"address":             func(v yamlfile.Value) { spec.Address = parser.ParseText(v) },
		"zone":                func(v yamlfile.Value) { spec.Zone = parseName(parser, v) },
		"publish":             func(v yamlfile.Value) { spec.Publish = parseTexts(parser, v) },
		"outbound":            func(v yamlfile.Value) { spec.Outbound = parser.ParseText(v) },
		"failover_timeout": func(v yamlfile.Value) {
			spec.FailoverTimeout = apiserver.ConvertOptionalDuration(parser.ParseDuration(v))
		},
		"suspend_timeout":   func(v yamlfile.Value) { spec.SuspendTimeout = durationpb.New(parser.ParseDuration(v)) },
		"image":             func(v yamlfile.Value) { spec.Image = parseName(parser, v) },
		"snapshot_schedule": func(v yamlfile.Value) { spec.SnapshotSchedule = parseSchedule(parser, v) },
		"count":             func(v yamlfile.Value) { count = parser.ParseInteger(v, 0, maxVMCount) },
		"update":            func(v yamlfile.Value) { update = &v },
		"ssh_keys":          func(v yamlfile.Value) { spec.SshKeys = parseTexts(parser, v) },
		"dns_servers":       func(v yamlfile.Value) { spec.DnsServers = parseTexts(parser, v) },
		"user_data": func(v yamlfile.Value) {
			parser.ParseText(v)
			spec.UserData = v.Node.Value
		},
		"state": func(v yamlfile.Value) {
			group.IsStopped = yamlfile.ParseChoice(parser, v, "running", "stopped") == "stopped"
		},
	}, "name", "memory", "disk")
	if spec.Image != "" && spec.Driver == "" {
		parser.RecordError(item.Node.Line, "the default driver does not boot an image; add driver: qemu, or driver: process to give the image to the synthetic guest as data")
	}
	spec.Driver = apiserver.ParseDriverName(spec.Driver)
	spec.MemoryBytes, spec.DiskBytes = apiserver.RoundUpSizes(spec.Driver, spec.MemoryBytes, spec.DiskBytes)
	record := vmrecord.Spec{Name: spec.Name, MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes, Labels: spec.Labels, DriverOptions: spec.DriverOptions}
	record.SuspendTimeout = apiserver.ParseSuspendTimeout(spec.SuspendTimeout)
	record.FailoverTimeout, record.Ingress, record.Address = spec.FailoverTimeout.AsDuration(), spec.Ingress, spec.Address
	if record.Boot = apiserver.ParseBootData(spec); count > 0 {
		record.Name += fmt.Sprint("-", count)
	}
	accessErr := apiserver.ParsePublicAccess(spec, &record)
	apiserver.ConvertPublicAccess(record, spec)
	if err := cmp.Or(accessErr, record.Validate()); err != nil {
		parser.RecordError(item.Node.Line, "%v", err)
	} else if spec.Driver == defaultDriver {
		// Only the cluster can validate the options of other drivers.
		if err := process.New("").ValidateOptions(spec.MemoryBytes, spec.DriverOptions); err != nil {
			parser.RecordError(optionsLine, "options: %v", err)
		}
	}
	if count > 1 && spec.Address != "" {
		parser.RecordError(item.Node.Line, "%d VMs cannot share the address %s", count, spec.Address)
	}
	if group.Count = count; update != nil {
		group.Policy = parsePolicy(parser, *update, max(count, 1))
	}
	if group.GetPolicy().MaxSurge > 0 && spec.Address != "" {
		parser.RecordError(item.Node.Line, "a surge VM cannot share the address %s; remove max_surge", spec.Address)
	}
	return group
}

func parseTexts(parser *yamlfile.Parser, list yamlfile.Value) (texts []string) {
	parser.ParseList(list, maxListLength, func(item yamlfile.Value) { texts = append(texts, parser.ParseText(item)) })
	return texts
}

func parseProbe(parser *yamlfile.Parser, mapping yamlfile.Value) *evacv1.Probe {
	var probe vmrecord.Probe
	parser.ParseMapping(mapping, yamlfile.Setters{
		"port":            func(v yamlfile.Value) { probe.Port = uint32(parser.ParseInteger(v, 1, math.MaxUint16)) },
		"http_path":       func(v yamlfile.Value) { probe.HTTPPath = parser.ParseText(v) },
		"failure_timeout": func(v yamlfile.Value) { probe.FailureTimeout = parser.ParseDuration(v) },
		"start_timeout":   func(v yamlfile.Value) { probe.StartTimeout = parser.ParseDuration(v) },
	}, "port")
	probe = probe.ApplyDefaults()
	if err := probe.Validate(); err != nil {
		parser.RecordError(mapping.Node.Line, "%v", err)
	}
	return apiserver.ConvertProbe(probe)
}

func parseSchedule(parser *yamlfile.Parser, mapping yamlfile.Value) *evacv1.SnapshotSchedule {
	schedule := vmrecord.SnapshotSchedule{KeepCount: vmrecord.DefaultSnapshotKeepCount}
	parser.ParseMapping(mapping, yamlfile.Setters{
		"interval": func(v yamlfile.Value) { schedule.Interval = parser.ParseDuration(v) },
		"keep":     func(v yamlfile.Value) { schedule.KeepCount = parser.ParseInteger(v, 1, vmrecord.MaxSnapshotKeepCount) },
	}, "interval")
	if err := schedule.Validate(); err != nil {
		parser.RecordError(mapping.Node.Line, "%v", err)
	}
	return apiserver.ConvertSnapshotSchedule(schedule)
}

func parseName(parser *yamlfile.Parser, value yamlfile.Value) string {
	name := parser.ParseText(value)
	if err := vmrecord.ValidateName(value.Key, name); err != nil {
		parser.RecordError(value.Node.Line, "%v", err)
	}
	return name
}

func parseSize(parser *yamlfile.Parser, value yamlfile.Value, minBytes, maxBytes float64) int64 {
	return int64(parser.ParseNumber(value, yamlfile.NewSizeWithUnitQuantity(minBytes, maxBytes)))
}

// parsePairs keeps each value as it is written, so 1.10 and no stay text.
func parsePairs(parser *yamlfile.Parser, mapping yamlfile.Value) map[string]string {
	pairs := map[string]string{}
	for _, entry := range parser.ListEntries(mapping) {
		if entry.Node.Kind != yaml.ScalarNode || entry.IsNull() {
			parser.RecordError(entry.Node.Line, "%q in %s needs a single value", entry.Key, mapping.Key)
		}
		pairs[entry.Key] = entry.Node.Value
	}
	return pairs
}
