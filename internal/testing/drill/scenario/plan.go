package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/units"
	"evac/internal/base/yamlfile"
)

const (
	pageBytes         = 4096
	gatewayNamePrefix = "gateway"
	// minMemoryBytes is the smallest memory in which the process guest boots.
	minMemoryBytes = 1 << 20
	// minLinkBytesPerSecond lets one full frame pass each second.
	minLinkBytesPerSecond = 1514
)

// Plan is a scenario after scaling and drawing. Its sizes and rates are those that really run.
type Plan struct {
	Name            string
	Seed            uint64
	Scale           int64
	Standby         bool
	ObjectStore     bool
	ObjectStoreRate int64
	MaxDatagramRate int `json:",omitempty"`
	ExpectedNotice  time.Duration
	ZoneRTT         time.Duration
	GroupSize       int
	Gateways        []string
	AddressPools    bool
	PublicClients   bool
	Hosts           []Host
	HostPool        *HostPool
	VMs             []VM
	Warmup          time.Duration
	Duration        time.Duration
	Steps           []Step
	Expect          Expectations
}

// HasAction reports whether a step has action.
func (p *Plan) HasAction(action Action) bool {
	return slices.ContainsFunc(p.Steps, func(step Step) bool { return step.Action == action })
}

// Host is one planned host, named ZONE-INDEX.
type Host struct {
	Name               string
	Zone               string
	MemoryBytes        int64
	DiskBytes          int64
	LinkBytesPerSecond int64
	OnDemand           bool
}

// VM is one planned VM, named GROUP-INDEX. Its sizes are multiples of 4,096.
type VM struct {
	Name          string
	Group         string
	Seed          uint64
	MemoryBytes   int64
	DiskBytes     int64
	DiskUsedBytes int64
	Priority      int32
	// FailoverTimeout is zero for the default.
	FailoverTimeout time.Duration
	Content         Content
	Load            Load
	// StartsIdle is true for a VM outside of Scenario.LoadSample.
	StartsIdle bool
}

// Load is the part of a VM that set_load can change.
type Load struct {
	DirtyBytesPerSecond int64
	MinWriteBytes       int
	MaxWriteBytes       int
	WorkingSet          float64
	DirtySkew           float64
	WorkingSetDrift     float64
	DiskWritesPerSecond int
	ConnectionCount     int
	ConnectionChurn     float64
	RequestsPerSecond   int
	RequestSkew         float64
	MinPayloadBytes     int
	MaxPayloadBytes     int
}

// Step is a resolved event. The LinkBytesPerSecond of its Event is scaled.
type Step struct {
	Event
	// NewHosts are the hosts of add_hosts.
	NewHosts []Host
	// VMs are the VMs of create_vms, or the VMs that set_load changes, with their new Load.
	VMs []VM
}

// Describe identifies the step in messages.
func (s Step) Describe() string {
	return fmt.Sprintf("%s at %s (line %d)", s.Action, s.At, s.Line)
}

// GetDriverOptions returns the options of the process driver for the VM.
func (vm VM) GetDriverOptions() map[string]string {
	options := vm.Load.GetWorkloadOptions()
	options["seed"] = strconv.FormatUint(vm.Seed, 10)
	options["zero"] = yamlfile.FormatNumber(vm.Content.Zero)
	options["compressible"] = yamlfile.FormatNumber(vm.Content.Compressible)
	options["random"] = yamlfile.FormatNumber(vm.Content.Random)
	return options
}

// GetWorkloadOptions returns the driver options that the guest can change while it runs.
func (l Load) GetWorkloadOptions() map[string]string {
	return map[string]string{
		"dirty_rate":        strconv.FormatInt(l.DirtyBytesPerSecond, 10),
		"write_size":        fmt.Sprintf("%dB..%dB", l.MinWriteBytes, l.MaxWriteBytes),
		"working_set":       yamlfile.FormatNumber(l.WorkingSet),
		"dirty_skew":        yamlfile.FormatNumber(l.DirtySkew),
		"working_set_drift": yamlfile.FormatNumber(l.WorkingSetDrift),
	}
}

// resolver holds the hosts and VMs that have been planned so far.
type resolver struct {
	parser
	scenario   *Scenario
	hostCounts map[string]int // by zone
	groups     map[string]VMGroup
	vmCounts   map[string]int // by group
}

// Resolve applies Scale and Seed, which the caller may have changed since parsing. It fails if the
// scale makes a VM or a link too small to work.
func (s *Scenario) Resolve() (*Plan, error) {
	if s.Scale < 1 || s.Scale > MaxScale {
		return nil, fmt.Errorf("scale %d must be between 1 and %d", s.Scale, MaxScale)
	}
	if s.PublicClients && !s.AddressPools {
		return nil, fmt.Errorf("%s: public_clients needs address_pools", s.File)
	}
	plan := &Plan{
		Name: s.Name, Seed: s.Seed, Scale: s.Scale, Standby: s.Standby, ExpectedNotice: s.ExpectedNotice, ZoneRTT: s.ZoneRTT,
		GroupSize: s.GroupSize, Warmup: s.Warmup, Duration: s.Duration, Expect: s.Expect, ObjectStore: s.ObjectStore, AddressPools: s.AddressPools,
		PublicClients: s.PublicClients,
	}
	r := resolver{
		parser: parser{yamlfile.Parser{File: s.File}}, scenario: s,
		hostCounts: map[string]int{}, groups: map[string]VMGroup{}, vmCounts: map[string]int{},
	}
	plan.MaxDatagramRate = s.MaxDatagramRate
	if s.ObjectStoreRate > 0 {
		plan.ObjectStoreRate = max(s.ObjectStoreRate/s.Scale, 1)
	}
	for index := range s.Gateways {
		plan.Gateways = append(plan.Gateways, formatName(gatewayNamePrefix, index))
	}
	for _, group := range s.Hosts {
		plan.Hosts = append(plan.Hosts, r.addHosts(group)...)
	}
	plan.HostPool = r.resolveHostPool()
	for _, group := range s.VMs {
		group.Fields = maps.Clone(group.Fields)
		r.groups[group.Name] = group
		plan.VMs = append(plan.VMs, r.addVMs(group.Name, group.Count)...)
	}
	for _, event := range s.Events {
		plan.Steps = append(plan.Steps, r.resolveEvent(event))
	}
	if r.Err != nil {
		return nil, r.Err
	}
	return plan, nil
}

func (r *resolver) resolveEvent(event Event) Step {
	step := Step{Event: event}
	if !r.scenario.ObjectStore && (event.Hosts.Role == RoleObjectStore || event.Peers.Role == RoleObjectStore) {
		r.RecordError(event.Line, "role object_store needs object_store: true")
	}
	switch event.Action {
	case ActionSetLink:
		step.LinkBytesPerSecond = r.scaleLink(event.Line, event.LinkBytesPerSecond)
	case ActionAddHosts:
		step.NewHosts = r.addHosts(event.HostGroup)
	case ActionCreateVMs:
		step.VMs = r.addVMs(event.VMGroup, event.VMCount)
	case ActionSetLoad:
		// The change also applies to the VMs of the group that are created later.
		maps.Copy(r.groups[event.VMGroup].Fields, event.LoadFields)
		for index := range r.vmCounts[event.VMGroup] {
			step.VMs = append(step.VMs, r.resolveVM(r.groups[event.VMGroup], index))
		}
	}
	return step
}

func formatName(prefix string, index int) string { return prefix + "-" + strconv.Itoa(index) }

func (r *resolver) scaleLink(line int, bytesPerSecond int64) int64 {
	scaled := bytesPerSecond / r.scenario.Scale
	if scaled < minLinkBytesPerSecond {
		r.RecordError(line, "link %s is %d bytes per second at scale %d; the minimum is %d",
			units.FormatRate(bytesPerSecond), scaled, r.scenario.Scale, minLinkBytesPerSecond)
	}
	return scaled
}

// scaleHost returns a host of group without a name.
func (r *resolver) scaleHost(group HostGroup) Host {
	return Host{
		Zone: group.Zone, MemoryBytes: r.scaleSize(float64(group.MemoryBytes)), DiskBytes: r.scaleSize(float64(group.DiskBytes)),
		LinkBytesPerSecond: r.scaleLink(group.Line, group.LinkBytesPerSecond), OnDemand: group.OnDemand,
	}
}

func (r *resolver) addHosts(group HostGroup) []Host {
	var hosts []Host
	for range group.Count {
		host := r.scaleHost(group)
		host.Name = formatName(group.Zone, r.hostCounts[group.Zone])
		hosts = append(hosts, host)
		r.hostCounts[group.Zone]++
	}
	return hosts
}

func (r *resolver) addVMs(groupName string, count int) []VM {
	group := r.groups[groupName]
	if smallest := r.scaleSize(group.Fields["memory"].Min); count > 0 && smallest < minMemoryBytes {
		r.RecordError(group.Line, "memory of VM group %q is %s at scale %d; the minimum is %s, so raise memory or lower the scale",
			groupName, units.FormatBytes(smallest), r.scenario.Scale, units.FormatBytes(minMemoryBytes))
	}
	var vms []VM
	for range count {
		vms = append(vms, r.resolveVM(group, r.vmCounts[groupName]))
		r.vmCounts[groupName]++
	}
	return vms
}

// scaleSize divides a size by the scale and rounds it up to whole pages.
func (r *resolver) scaleSize(sizeBytes float64) int64 {
	return r.scaleNumber(sizeBytes/pageBytes) * pageBytes
}

// scaleNumber divides a count or rate by the scale and rounds it up.
func (r *resolver) scaleNumber(number float64) int64 {
	return int64(math.Ceil(number / float64(r.scenario.Scale)))
}

func (r *resolver) resolveVM(group VMGroup, index int) VM {
	name := formatName(group.Name, index)
	drawBits := func(key string) uint64 { return xxh3.HashStringSeed(name+"/"+key, r.scenario.Seed) }
	drawFraction := func(key string) float64 { return float64(drawBits(key)>>11) / (1 << 53) }
	drawValue := func(key string) float64 {
		bounds := group.Fields[key]
		return bounds.Min + (bounds.Max-bounds.Min)*drawFraction(key)
	}
	diskBytes := r.scaleSize(drawValue("disk"))
	return VM{
		Name:            name,
		Group:           group.Name,
		Seed:            drawBits("seed") >> 1,
		MemoryBytes:     r.scaleSize(drawValue("memory")),
		DiskBytes:       diskBytes,
		DiskUsedBytes:   min(r.scaleSize(drawValue("disk_used")), diskBytes),
		Priority:        int32(math.Round(drawValue("priority"))),
		FailoverTimeout: time.Duration(drawValue("failover_timeout")),
		Content:         group.Content,
		StartsIdle:      drawFraction("load_sample") >= r.scenario.LoadSample,
		Load: Load{
			DirtyBytesPerSecond: r.scaleNumber(drawValue("dirty_rate")),
			MinWriteBytes:       int(group.Fields["write_size"].Min),
			MaxWriteBytes:       int(group.Fields["write_size"].Max),
			WorkingSet:          drawValue("working_set"),
			DirtySkew:           drawValue("dirty_skew"),
			WorkingSetDrift:     drawValue("working_set_drift"),
			DiskWritesPerSecond: int(r.scaleNumber(drawValue("disk_write_rate"))),
			ConnectionCount:     int(r.scaleNumber(drawValue("connections"))),
			ConnectionChurn:     drawValue("connection_churn"),
			RequestsPerSecond:   int(r.scaleNumber(drawValue("request_rate"))),
			RequestSkew:         drawValue("request_skew"),
			MinPayloadBytes:     int(group.Fields["payload"].Min),
			MaxPayloadBytes:     int(group.Fields["payload"].Max),
		},
	}
}
