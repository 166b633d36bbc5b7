package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"evac/internal/base/yamlfile"
	"evac/scenarios"
)

const (
	maxSizeBytes          = 1 << 50
	minPacketBytes        = 68
	defaultMaxPacketBytes = 1400
)

// vmField describes one numeric key of a VM group.
type vmField struct {
	quantity     yamlfile.Quantity
	defaultRange Range
	// isLoad is true if set_load may change the field.
	isLoad bool
}

var vmFields = map[string]vmField{
	"memory":            {yamlfile.NewSizeQuantity(1<<20, maxSizeBytes), Range{4 << 30, 16 << 30}, false},
	"priority":          {yamlfile.NewIntegerQuantity(-1e6, 1e6), Range{0, 0}, false},
	"failover_timeout":  {yamlfile.NewDurationQuantity(4*time.Second, 24*time.Hour), Range{0, 0}, false},
	"disk":              {yamlfile.NewSizeQuantity(pageBytes, maxSizeBytes), Range{100 << 30, 100 << 30}, false},
	"disk_used":         {yamlfile.NewSizeQuantity(0, maxSizeBytes), Range{1 << 30, 1 << 30}, false},
	"dirty_rate":        {yamlfile.NewRateQuantity(0), Range{10 << 20, 80 << 20}, true},
	"write_size":        {yamlfile.NewSizeQuantity(1, pageBytes), Range{pageBytes, pageBytes}, true},
	"working_set":       {yamlfile.NewRealQuantity(0, 1), Range{0.15, 0.15}, true},
	"dirty_skew":        {yamlfile.NewRealQuantity(0, 10), Range{0.9, 0.9}, true},
	"working_set_drift": {yamlfile.NewRealQuantity(0, 60), Range{0.01, 0.01}, true},
	"disk_write_rate":   {yamlfile.NewRealQuantity(0, 1e8), Range{100, 100}, true},
	"connections":       {yamlfile.NewIntegerQuantity(0, 1e8), Range{500, 20000}, true},
	"connection_churn":  {yamlfile.NewRealQuantity(0, 1), Range{0.01, 0.01}, true},
	"request_rate":      {yamlfile.NewRealQuantity(0, 1e9), Range{3000, 3000}, true},
	"request_skew":      {yamlfile.NewRealQuantity(0, 10), Range{1, 1}, true},
	"payload":           {yamlfile.NewSizeQuantity(1, MaxPayloadBytes), Range{64, 512}, true},
}

// ReadFile reads and parses the scenario file at path. If there is no such file, path may be the
// name of a built-in scenario, such as "demo".
func ReadFile(path string) (*Scenario, error) {
	data, err := yamlfile.ReadFile(path)
	if err != nil {
		builtIn, builtInErr := scenarios.Files.ReadFile(path + ".yaml")
		if builtInErr != nil || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EISDIR) {
			return nil, err
		}
		data = builtIn
	}
	return Parse(path, data)
}

// Parse parses a scenario. file names it in errors and provides the default for its name.
func Parse(file string, data []byte) (*Scenario, error) {
	p := &parser{yamlfile.Parser{File: file}}
	root := p.ParseDocument(data, "the scenario")
	if p.Err == nil && root.IsNull() {
		return nil, fmt.Errorf("%s: the file is empty; a scenario needs at least the key \"hosts\"", file)
	}
	scenario := p.parseScenario(root)
	if p.Err != nil {
		return nil, p.Err
	}
	return scenario, nil
}

func (p *parser) parseScenario(root yamlfile.Value) *Scenario {
	s := newDefaultScenario(p.File)
	s.Name = strings.TrimSuffix(filepath.Base(p.File), filepath.Ext(p.File))
	var expect *yamlfile.Value
	p.ParseMapping(root, yamlfile.Setters{
		"name": func(v yamlfile.Value) { s.Name = p.ParseText(v) },
		"seed": func(v yamlfile.Value) {
			var err error
			if s.Seed, err = strconv.ParseUint(p.ParseText(v), 10, 64); err != nil {
				p.RecordError(v.Node.Line, "seed %q must be an integer between 0 and 2^64-1", v.Node.Value)
			}
		},
		"scale":             func(v yamlfile.Value) { s.Scale = int64(p.ParseInteger(v, 1, MaxScale)) },
		"standby":           func(v yamlfile.Value) { s.Standby = p.ParseBoolean(v) },
		"object_store":      func(v yamlfile.Value) { s.ObjectStore = p.ParseBoolean(v) },
		"object_store_rate": func(v yamlfile.Value) { s.ObjectStoreRate = int64(p.ParseNumber(v, yamlfile.NewRateQuantity(1))) },
		"zone_rtt":          func(v yamlfile.Value) { s.ZoneRTT = p.parseDuration(v) },
		"group_size": func(v yamlfile.Value) {
			if s.GroupSize = p.ParseInteger(v, 3, 5); s.GroupSize == 4 {
				p.RecordError(v.Node.Line, "group_size is 4; valid values: 3, 5")
			}
		},
		"expected_notice":   func(v yamlfile.Value) { s.ExpectedNotice = p.parsePositiveDuration(v) },
		"max_datagram_rate": func(v yamlfile.Value) { s.MaxDatagramRate = p.ParseInteger(v, 0, math.MaxInt32) },
		"gateways":          func(v yamlfile.Value) { s.Gateways = p.ParseInteger(v, 1, MaxGatewayCount) },
		"address_pools":     func(v yamlfile.Value) { s.AddressPools = p.ParseBoolean(v) },
		"public_clients":    func(v yamlfile.Value) { s.PublicClients = p.ParseBoolean(v) },
		"load_sample":       func(v yamlfile.Value) { s.LoadSample = p.ParseNumber(v, yamlfile.NewRealQuantity(0, 1)) },
		"warmup":            func(v yamlfile.Value) { s.Warmup = p.parseDuration(v) },
		"duration":          func(v yamlfile.Value) { s.Duration = p.parseDuration(v) },
		"hosts": func(v yamlfile.Value) {
			p.ParseList(v, MaxHostCount, func(item yamlfile.Value) {
				group := newDefaultHostGroup(item.Node.Line)
				p.ParseMapping(item, p.getHostSetters(&group), "zone", "count")
				s.Hosts = append(s.Hosts, group)
			})
		},
		"host_pool": func(v yamlfile.Value) { s.HostPool = p.parseHostPool(v) },
		"vms": func(v yamlfile.Value) {
			p.ParseList(v, MaxVMCount, func(item yamlfile.Value) { s.VMs = append(s.VMs, p.parseVMGroup(item)) })
		},
		"events": func(v yamlfile.Value) {
			p.ParseList(v, MaxEventCount, func(item yamlfile.Value) { s.Events = append(s.Events, p.parseEvent(item)) })
		},
		"expect": func(v yamlfile.Value) { expect = &v },
	}, "hosts")
	if expect != nil {
		p.parseExpectations(*expect, s)
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if p.Err == nil {
		p.validateReferences(s, root.Node.Line)
	}
	return s
}

func (p *parser) getHostSetters(group *HostGroup) yamlfile.Setters {
	size := yamlfile.NewSizeQuantity(1<<20, maxSizeBytes)
	return yamlfile.Setters{
		"zone": func(v yamlfile.Value) {
			if group.Zone = p.parseName(v); group.Zone == gatewayNamePrefix {
				p.RecordError(v.Node.Line, "zone %q is reserved for the names of gateways", group.Zone)
			}
		},
		"count":  func(v yamlfile.Value) { group.Count = p.ParseInteger(v, 0, MaxHostCount) },
		"memory": func(v yamlfile.Value) { group.MemoryBytes = int64(p.ParseNumber(v, size)) },
		"disk":   func(v yamlfile.Value) { group.DiskBytes = int64(p.ParseNumber(v, size)) },
		"link": func(v yamlfile.Value) {
			group.LinkBytesPerSecond = int64(p.ParseNumber(v, yamlfile.NewRateQuantity(1)))
		},
		"lifecycle": func(v yamlfile.Value) {
			group.OnDemand = yamlfile.ParseChoice(&p.Parser, v, "spot", "on-demand") == "on-demand"
		},
	}
}

func (p *parser) parseVMGroup(item yamlfile.Value) VMGroup {
	group := VMGroup{Line: item.Node.Line, Content: Content{0.1, 0.3, 0.6}, Fields: map[string]Range{}}
	fields := yamlfile.Setters{
		"name":    func(v yamlfile.Value) { group.Name = p.parseName(v) },
		"count":   func(v yamlfile.Value) { group.Count = p.ParseInteger(v, 0, MaxVMCount) },
		"content": func(v yamlfile.Value) { group.Content = p.parseContent(v) },
	}
	for key, field := range vmFields {
		fields[key] = func(v yamlfile.Value) { group.Fields[key] = p.parseRange(v, field.quantity) }
	}
	p.ParseMapping(item, fields, "name", "count")
	_, hasDiskUsed := group.Fields["disk_used"]
	for key, field := range vmFields {
		if _, present := group.Fields[key]; !present {
			group.Fields[key] = field.defaultRange
		}
	}
	// Resolve limits the default disk_used to the size of a small disk.
	if hasDiskUsed && group.Fields["disk_used"].Max > group.Fields["disk"].Max {
		p.RecordError(group.Line, "disk_used of VM group %q is greater than its disk", group.Name)
	}
	return group
}

// parseContent parses page fractions. A fraction that is left out is 0.
func (p *parser) parseContent(mapping yamlfile.Value) Content {
	var content Content
	fraction := yamlfile.NewRealQuantity(0, 1)
	p.ParseMapping(mapping, yamlfile.Setters{
		"zero":         func(v yamlfile.Value) { content.Zero = p.ParseNumber(v, fraction) },
		"compressible": func(v yamlfile.Value) { content.Compressible = p.ParseNumber(v, fraction) },
		"random":       func(v yamlfile.Value) { content.Random = p.ParseNumber(v, fraction) },
	})
	if sum := content.Zero + content.Compressible + content.Random; math.Abs(sum-1) > 1e-6 {
		p.RecordError(mapping.Node.Line, "the fractions zero, compressible and random of content add up to %.6g, not to 1", sum)
	}
	return content
}

func (p *parser) parseEvent(item yamlfile.Value) Event {
	event := Event{Line: item.Node.Line}
	for _, entry := range p.ListEntries(item) {
		if entry.Key == "action" {
			event.Action = yamlfile.ParseChoice(&p.Parser, entry, append([]Action{ActionRevoke, ActionCrash, ActionRestart, ActionPause, ActionPartition,
				ActionSetLink, ActionAddHosts, ActionCreateVMs, ActionSetLoad, ActionEmptySpot, ActionCrashController}, partialFaultActions...)...)
		}
	}
	fields := yamlfile.Setters{}
	requiredKeys := []string{"at"}
	setHosts := func(v yamlfile.Value) { event.Hosts = p.parseSelector(v) }
	setFor := func(v yamlfile.Value) { event.For = p.parsePositiveDuration(v) }
	switch event.Action {
	case ActionRevoke:
		fields = yamlfile.Setters{"hosts": setHosts, "notice": func(v yamlfile.Value) { event.Notice = p.parsePositiveDuration(v) }}
		requiredKeys = append(requiredKeys, "notice")
	case ActionCrash:
		fields = yamlfile.Setters{"hosts": setHosts}
	case ActionRestart:
		event.Disk = DiskIntact
		fields = yamlfile.Setters{"hosts": setHosts, "disk": func(v yamlfile.Value) {
			event.Disk = yamlfile.ParseChoice(&p.Parser, v, DiskIntact, DiskEmpty, DiskStale)
		}}
	case ActionCrashLoop:
		event.Disk, fields = DiskIntact, yamlfile.Setters{"hosts": setHosts, "for": setFor}
	case ActionDropLargePackets:
		event.MaxPacketBytes = defaultMaxPacketBytes
		fields = yamlfile.Setters{"hosts": setHosts, "for": setFor, "max_packet": func(v yamlfile.Value) {
			event.MaxPacketBytes = int(p.ParseNumber(v, yamlfile.NewSizeQuantity(minPacketBytes, defaultMaxPacketBytes)))
		}}
	case ActionCutPair:
		fields = yamlfile.Setters{"hosts": setHosts, "for": setFor, "peers": func(v yamlfile.Value) { event.Peers = p.parseSelector(v) }}
		requiredKeys = append(requiredKeys, "peers")
	case ActionSlow:
		fields = p.getSlowdownSetters(&event.Slowdown)
		fields["hosts"], fields["for"] = setHosts, setFor
	case ActionRestartAgent:
		event.For, fields = AgentRestartDelay, yamlfile.Setters{"hosts": setHosts}
	case ActionPause, ActionKillAgent, ActionCutGateways, ActionFillDisk, ActionBreakDriver, ActionFreezeGuest:
		fields = yamlfile.Setters{"hosts": setHosts, "for": setFor}
	case ActionPartition:
		fields = yamlfile.Setters{"hosts": setHosts, "for": setFor, "one_way": func(v yamlfile.Value) { event.OneWay = p.ParseBoolean(v) }}
	case ActionSetLink:
		fields = yamlfile.Setters{"hosts": setHosts, "for": setFor, "link": func(v yamlfile.Value) {
			event.LinkBytesPerSecond = int64(p.ParseNumber(v, yamlfile.NewRateQuantity(1)))
		}}
		requiredKeys = append(requiredKeys, "link")
	case ActionEmptySpot, ActionCrashController:
		event.Disk, fields = DiskIntact, yamlfile.Setters{"for": setFor}
	case ActionAddHosts:
		event.HostGroup = newDefaultHostGroup(event.Line)
		fields = p.getHostSetters(&event.HostGroup)
		requiredKeys = append(requiredKeys, "zone", "count")
	case ActionCreateVMs:
		fields["name"] = func(v yamlfile.Value) { event.VMGroup = p.parseName(v) }
		fields["count"] = func(v yamlfile.Value) { event.VMCount = p.ParseInteger(v, 1, MaxVMCount) }
		requiredKeys = append(requiredKeys, "name", "count")
	case ActionSetLoad:
		event.LoadFields = map[string]Range{}
		fields["vms"] = func(v yamlfile.Value) { event.VMGroup = p.parseName(v) }
		for key, field := range vmFields {
			if field.isLoad {
				fields[key] = func(v yamlfile.Value) { event.LoadFields[key] = p.parseRange(v, field.quantity) }
			}
		}
		requiredKeys = append(requiredKeys, "vms")
	default:
		p.RecordError(event.Line, "an event needs the key \"action\"")
	}
	if _, selectsHosts := fields["hosts"]; selectsHosts {
		requiredKeys = append(requiredKeys, "hosts")
	}
	fields["action"] = func(yamlfile.Value) {}
	fields["at"] = func(v yamlfile.Value) { event.At = p.parseDuration(v) }
	fields["id"] = func(v yamlfile.Value) { event.ID = p.ParseText(v) }
	fields["when"] = func(v yamlfile.Value) {
		event.When = yamlfile.ParseChoice(&p.Parser, v, PhasePrecopy, PhaseCutover, PhasePostcopy)
	}
	item.Key = fmt.Sprintf("the %s event", event.Action)
	p.ParseMapping(item, fields, requiredKeys...)
	if event.Action == ActionSetLoad && len(event.LoadFields) == 0 {
		p.RecordError(event.Line, "the set_load event needs at least one load field, such as dirty_rate")
	}
	if event.Action == ActionSlow && event.Slowdown == (Slowdown{}) {
		p.RecordError(event.Line, "the slow event needs at least one of the keys cpu, storage_delay and packet_loss")
	}
	return event
}

func (p *parser) getSlowdownSetters(slowdown *Slowdown) yamlfile.Setters {
	fraction := yamlfile.NewRealQuantity(0.01, 0.99)
	return yamlfile.Setters{
		"cpu":           func(v yamlfile.Value) { slowdown.CPUFraction = p.ParseNumber(v, fraction) },
		"storage_delay": func(v yamlfile.Value) { slowdown.StorageDelay = p.parsePositiveDuration(v) },
		"packet_loss":   func(v yamlfile.Value) { slowdown.PacketLoss = p.ParseNumber(v, fraction) },
	}
}

func (p *parser) parseSelector(mapping yamlfile.Value) Selector {
	selector := Selector{Role: RoleAny}
	if mapping.IsNull() {
		p.RecordError(mapping.Node.Line, "hosts has no value; write {} to select every host")
	}
	p.ParseMapping(mapping, yamlfile.Setters{
		"zone":  func(v yamlfile.Value) { selector.Zone = p.parseName(v) },
		"count": func(v yamlfile.Value) { selector.Count = p.ParseInteger(v, 1, MaxHostCount) },
		"vm":    func(v yamlfile.Value) { selector.VM = p.ParseText(v) },
		"event": func(v yamlfile.Value) { selector.Event = p.ParseText(v) },
		"role": func(v yamlfile.Value) {
			selector.Role = yamlfile.ParseChoice(&p.Parser, v, RoleAny, RoleVMOwner, RoleMigrationSource, RoleMigrationTarget,
				RoleRaftLeader, RoleDiskReplica, RoleStandbyHolder, RoleSpotHost, RoleGateway, RoleObjectStore)
		},
	})
	return selector
}

func (p *parser) parseExpectations(mapping yamlfile.Value, s *Scenario) {
	expect := &s.Expect
	fraction := yamlfile.NewRealQuantity(0, 1)
	setDuration := func(field **time.Duration) func(yamlfile.Value) {
		return func(v yamlfile.Value) { *field = new(p.parseDuration(v)) }
	}
	setCount := func(field **int) func(yamlfile.Value) {
		return func(v yamlfile.Value) { *field = new(p.ParseInteger(v, 0, MaxVMCount)) }
	}
	p.ParseMapping(mapping, yamlfile.Setters{
		"min_live_fraction":        func(v yamlfile.Value) { expect.MinLiveFraction = new(p.ParseNumber(v, fraction)) },
		"min_memory_kept_fraction": func(v yamlfile.Value) { expect.MinMemoryKeptFraction = new(p.ParseNumber(v, fraction)) },
		"max_evacuation_ratio": func(v yamlfile.Value) {
			expect.MaxEvacuationRatio = new(p.ParseNumber(v, yamlfile.NewRealQuantity(0, 1e6)))
		},
		"max_evacuation_time":    setDuration(&expect.MaxEvacuationTime),
		"max_release_time":       setDuration(&expect.MaxReleaseTime),
		"max_pause_p99":          setDuration(&expect.MaxPauseP99),
		"max_latency_p99":        setDuration(&expect.MaxLatencyP99),
		"max_restart_time":       setDuration(&expect.MaxRestartTime),
		"min_refused_placements": setCount(&expect.MinRefusedPlacements),
		"max_refused_placements": setCount(&expect.MaxRefusedPlacements),
		"max_detection_time":     setDuration(&expect.MaxDetectionTime),
		"max_outage_time":        setDuration(&expect.MaxOutageTime),
		"max_avoidable_restarts": setCount(&expect.MaxAvoidableRestarts),
		"min_prompt_launches":    setCount(&expect.MinPromptLaunches),
		"min_on_demand_launches": setCount(&expect.MinOnDemandLaunches),
		"max_final_hosts":        setCount(&expect.MaxFinalHosts),
		"min_live_fraction_of": func(v yamlfile.Value) {
			expect.MinLiveFractionOf = map[string]float64{}
			groups := yamlfile.Setters{}
			for _, group := range s.VMs {
				groups[group.Name] = func(v yamlfile.Value) { expect.MinLiveFractionOf[v.Key] = p.ParseNumber(v, fraction) }
			}
			p.ParseMapping(v, groups)
		},
	})
	if low, high := expect.MinRefusedPlacements, expect.MaxRefusedPlacements; low != nil && high != nil && *low > *high {
		p.RecordError(mapping.Node.Line, "min_refused_placements %d is greater than max_refused_placements %d", *low, *high)
	}
}
