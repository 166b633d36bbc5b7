package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const maxSizeBytes = 1 << 50

// vmField describes one numeric key of a VM group.
type vmField struct {
	quantity     quantity
	defaultRange Range
	// isLoad is true if set_load may change the field.
	isLoad bool
}

var vmFields = map[string]vmField{
	"memory":            {newSizeQuantity(1<<20, maxSizeBytes), Range{4 << 30, 16 << 30}, false},
	"priority":          {newIntegerQuantity(-1e6, 1e6), Range{0, 0}, false},
	"disk":              {newSizeQuantity(pageBytes, maxSizeBytes), Range{100 << 30, 100 << 30}, false},
	"disk_used":         {newSizeQuantity(0, maxSizeBytes), Range{1 << 30, 1 << 30}, false},
	"dirty_rate":        {newRateQuantity(0), Range{10 << 20, 80 << 20}, true},
	"working_set":       {newRealQuantity(0, 1), Range{0.15, 0.15}, true},
	"dirty_skew":        {newRealQuantity(0, 10), Range{0.9, 0.9}, true},
	"working_set_drift": {newRealQuantity(0, 60), Range{0.01, 0.01}, true},
	"disk_write_rate":   {newRealQuantity(0, 1e8), Range{100, 100}, true},
	"connections":       {newIntegerQuantity(0, 1e8), Range{500, 20000}, true},
	"connection_churn":  {newRealQuantity(0, 1), Range{0.01, 0.01}, true},
	"request_rate":      {newRealQuantity(0, 1e9), Range{3000, 3000}, true},
	"request_skew":      {newRealQuantity(0, 10), Range{1, 1}, true},
	"payload":           {newSizeQuantity(1, MaxPayloadBytes), Range{64, 512}, true},
}

// ReadFile reads and parses the scenario file at path.
func ReadFile(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse parses a scenario. file names it in errors and provides the default for its name.
func Parse(file string, data []byte) (*Scenario, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: the file is larger than the limit of %d bytes", file, MaxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document, nextDocument yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty; a scenario needs at least the key \"hosts\"", file)
	} else if err != nil {
		return nil, describeSyntaxError(file, data, err)
	}
	p := &parser{file: file}
	if err := decoder.Decode(&nextDocument); err == nil && !newValue("", nextDocument.Content[0]).isNull() {
		p.recordError(nextDocument.Line, "a second YAML document starts here; a file holds one scenario")
	} else if err != nil && !errors.Is(err, io.EOF) {
		return nil, describeSyntaxError(file, data, err)
	}
	scenario := p.parseScenario(newValue("the scenario", document.Content[0]))
	if p.err != nil {
		return nil, p.err
	}
	return scenario, nil
}

// describeSyntaxError names the cause of the errors that text pasted from a web page gives. The
// YAML library reports them in terms of its tokens.
func describeSyntaxError(file string, data []byte, err error) error {
	for index, line := range strings.Split(string(data), "\n") {
		code, _, _ := strings.Cut(line, "#")
		if strings.HasPrefix(code, "```") {
			return &Error{File: file, Line: index + 1, Cause: "remove the Markdown code fence"}
		}
		if strings.Contains(code, ":\u00a0") || strings.HasPrefix(code, "\u00a0") {
			return &Error{File: file, Line: index + 1, Cause: "replace the no-break space (U+00A0) by a space"}
		}
	}
	return fmt.Errorf("%s: %w", file, err)
}

func (p *parser) parseScenario(root value) *Scenario {
	s := newDefaultScenario(p.file)
	s.Name = strings.TrimSuffix(filepath.Base(p.file), filepath.Ext(p.file))
	var expect *value
	p.parseMapping(root, setters{
		"name": func(v value) { s.Name = p.parseText(v) },
		"seed": func(v value) {
			var err error
			if s.Seed, err = strconv.ParseUint(p.parseText(v), 10, 64); err != nil {
				p.recordError(v.node.Line, "seed %q must be an integer between 0 and 2^64-1", v.node.Value)
			}
		},
		"scale":    func(v value) { s.Scale = int64(p.parseInteger(v, 1, MaxScale)) },
		"standby":  func(v value) { s.Standby = p.parseBoolean(v) },
		"zone_rtt": func(v value) { s.ZoneRTT = p.parseDuration(v) },
		"group_size": func(v value) {
			if s.GroupSize = p.parseInteger(v, 3, 5); s.GroupSize == 4 {
				p.recordError(v.node.Line, "group_size is 4; valid values: 3, 5")
			}
		},
		"gateways": func(v value) { s.Gateways = p.parseInteger(v, 1, MaxGatewayCount) },
		"warmup":   func(v value) { s.Warmup = p.parseDuration(v) },
		"duration": func(v value) { s.Duration = p.parseDuration(v) },
		"hosts": func(v value) {
			p.parseList(v, MaxHostCount, func(item value) {
				group := newDefaultHostGroup(item.node.Line)
				p.parseMapping(item, p.getHostSetters(&group), "zone", "count")
				s.Hosts = append(s.Hosts, group)
			})
		},
		"vms": func(v value) {
			p.parseList(v, MaxVMCount, func(item value) { s.VMs = append(s.VMs, p.parseVMGroup(item)) })
		},
		"events": func(v value) {
			p.parseList(v, MaxEventCount, func(item value) { s.Events = append(s.Events, p.parseEvent(item)) })
		},
		"expect": func(v value) { expect = &v },
	}, "hosts")
	if expect != nil {
		p.parseExpectations(*expect, s)
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if p.err == nil {
		p.validateReferences(s, root.node.Line)
	}
	return s
}

func (p *parser) getHostSetters(group *HostGroup) setters {
	size := newSizeQuantity(1<<20, maxSizeBytes)
	return setters{
		"zone": func(v value) {
			if group.Zone = p.parseName(v); group.Zone == gatewayNamePrefix {
				p.recordError(v.node.Line, "zone %q is reserved for the names of gateways", group.Zone)
			}
		},
		"count":     func(v value) { group.Count = p.parseInteger(v, 0, MaxHostCount) },
		"memory":    func(v value) { group.MemoryBytes = int64(p.parseNumber(v, size)) },
		"disk":      func(v value) { group.DiskBytes = int64(p.parseNumber(v, size)) },
		"link":      func(v value) { group.LinkBytesPerSecond = int64(p.parseNumber(v, newRateQuantity(1))) },
		"lifecycle": func(v value) { group.OnDemand = parseChoice(p, v, "spot", "on-demand") == "on-demand" },
	}
}

func (p *parser) parseVMGroup(item value) VMGroup {
	group := VMGroup{Line: item.node.Line, Content: Content{0.1, 0.3, 0.6}, Fields: map[string]Range{}}
	fields := setters{
		"name":    func(v value) { group.Name = p.parseName(v) },
		"count":   func(v value) { group.Count = p.parseInteger(v, 0, MaxVMCount) },
		"content": func(v value) { group.Content = p.parseContent(v) },
	}
	for key, field := range vmFields {
		fields[key] = func(v value) { group.Fields[key] = p.parseRange(v, field.quantity) }
	}
	p.parseMapping(item, fields, "name", "count")
	_, hasDiskUsed := group.Fields["disk_used"]
	for key, field := range vmFields {
		if _, present := group.Fields[key]; !present {
			group.Fields[key] = field.defaultRange
		}
	}
	// Resolve limits the default disk_used to the size of a small disk.
	if hasDiskUsed && group.Fields["disk_used"].Max > group.Fields["disk"].Max {
		p.recordError(group.Line, "disk_used of VM group %q is greater than its disk", group.Name)
	}
	return group
}

// parseContent parses page fractions. A fraction that is left out is 0.
func (p *parser) parseContent(mapping value) Content {
	var content Content
	fraction := newRealQuantity(0, 1)
	p.parseMapping(mapping, setters{
		"zero":         func(v value) { content.Zero = p.parseNumber(v, fraction) },
		"compressible": func(v value) { content.Compressible = p.parseNumber(v, fraction) },
		"random":       func(v value) { content.Random = p.parseNumber(v, fraction) },
	})
	if sum := content.Zero + content.Compressible + content.Random; math.Abs(sum-1) > 1e-6 {
		p.recordError(mapping.node.Line, "the fractions zero, compressible and random of content add up to %.6g, not to 1", sum)
	}
	return content
}

func (p *parser) parseEvent(item value) Event {
	event := Event{Line: item.node.Line}
	for _, entry := range p.listEntries(item, 0) {
		if entry.key == "action" {
			event.Action = parseChoice(p, entry, ActionRevoke, ActionCrash, ActionRestart, ActionPause, ActionPartition,
				ActionSetLink, ActionAddHosts, ActionCreateVMs, ActionSetLoad)
		}
	}
	fields := setters{}
	requiredKeys := []string{"at"}
	setHosts := func(v value) { event.Hosts = p.parseSelector(v) }
	setFor := func(v value) { event.For = p.parsePositiveDuration(v) }
	switch event.Action {
	case ActionRevoke:
		fields = setters{"hosts": setHosts, "notice": func(v value) { event.Notice = p.parsePositiveDuration(v) }}
		requiredKeys = append(requiredKeys, "notice")
	case ActionCrash:
		fields = setters{"hosts": setHosts}
	case ActionRestart:
		event.Disk = DiskIntact
		fields = setters{"hosts": setHosts, "disk": func(v value) { event.Disk = parseChoice(p, v, DiskIntact, DiskEmpty, DiskStale) }}
	case ActionPause:
		fields = setters{"hosts": setHosts, "for": setFor}
	case ActionPartition:
		fields = setters{"hosts": setHosts, "for": setFor, "one_way": func(v value) { event.OneWay = p.parseBoolean(v) }}
	case ActionSetLink:
		fields = setters{"hosts": setHosts, "for": setFor, "link": func(v value) {
			event.LinkBytesPerSecond = int64(p.parseNumber(v, newRateQuantity(1)))
		}}
		requiredKeys = append(requiredKeys, "link")
	case ActionAddHosts:
		event.HostGroup = newDefaultHostGroup(event.Line)
		fields = p.getHostSetters(&event.HostGroup)
		requiredKeys = append(requiredKeys, "zone", "count")
	case ActionCreateVMs:
		fields["name"] = func(v value) { event.VMGroup = p.parseName(v) }
		fields["count"] = func(v value) { event.VMCount = p.parseInteger(v, 1, MaxVMCount) }
		requiredKeys = append(requiredKeys, "name", "count")
	case ActionSetLoad:
		event.LoadFields = map[string]Range{}
		fields["vms"] = func(v value) { event.VMGroup = p.parseName(v) }
		for key, field := range vmFields {
			if field.isLoad {
				fields[key] = func(v value) { event.LoadFields[key] = p.parseRange(v, field.quantity) }
			}
		}
		requiredKeys = append(requiredKeys, "vms")
	default:
		p.recordError(event.Line, "an event needs the key \"action\"")
	}
	if _, selectsHosts := fields["hosts"]; selectsHosts {
		requiredKeys = append(requiredKeys, "hosts")
	}
	fields["action"] = func(value) {}
	fields["at"] = func(v value) { event.At = p.parseDuration(v) }
	fields["id"] = func(v value) { event.ID = p.parseText(v) }
	fields["when"] = func(v value) { event.When = parseChoice(p, v, PhasePrecopy, PhaseCutover, PhasePostcopy) }
	item.key = fmt.Sprintf("the %s event", event.Action)
	p.parseMapping(item, fields, requiredKeys...)
	if event.Action == ActionSetLoad && len(event.LoadFields) == 0 {
		p.recordError(event.Line, "the set_load event needs at least one load field, such as dirty_rate")
	}
	return event
}

func (p *parser) parseSelector(mapping value) Selector {
	selector := Selector{Role: RoleAny}
	if mapping.isNull() {
		p.recordError(mapping.node.Line, "hosts has no value; write {} to select every host")
	}
	p.parseMapping(mapping, setters{
		"zone":  func(v value) { selector.Zone = p.parseName(v) },
		"count": func(v value) { selector.Count = p.parseInteger(v, 1, MaxHostCount) },
		"vm":    func(v value) { selector.VM = p.parseText(v) },
		"event": func(v value) { selector.Event = p.parseText(v) },
		"role": func(v value) {
			selector.Role = parseChoice(p, v, RoleAny, RoleVMOwner, RoleMigrationSource, RoleMigrationTarget,
				RoleRaftLeader, RoleDiskReplica, RoleStandbyHolder, RoleGateway)
		},
	})
	return selector
}

func (p *parser) parseExpectations(mapping value, s *Scenario) {
	expect := &s.Expect
	fraction := newRealQuantity(0, 1)
	setDuration := func(field **time.Duration) func(value) {
		return func(v value) { *field = new(p.parseDuration(v)) }
	}
	setCount := func(field **int) func(value) {
		return func(v value) { *field = new(p.parseInteger(v, 0, MaxVMCount)) }
	}
	p.parseMapping(mapping, setters{
		"min_live_fraction":      func(v value) { expect.MinLiveFraction = new(p.parseNumber(v, fraction)) },
		"max_evacuation_ratio":   func(v value) { expect.MaxEvacuationRatio = new(p.parseNumber(v, newRealQuantity(0, 1e6))) },
		"max_evacuation_time":    setDuration(&expect.MaxEvacuationTime),
		"max_pause_p99":          setDuration(&expect.MaxPauseP99),
		"max_latency_p99":        setDuration(&expect.MaxLatencyP99),
		"max_restart_time":       setDuration(&expect.MaxRestartTime),
		"min_refused_placements": setCount(&expect.MinRefusedPlacements),
		"max_refused_placements": setCount(&expect.MaxRefusedPlacements),
		"min_live_fraction_of": func(v value) {
			expect.MinLiveFractionOf = map[string]float64{}
			groups := setters{}
			for _, group := range s.VMs {
				groups[group.Name] = func(v value) { expect.MinLiveFractionOf[v.key] = p.parseNumber(v, fraction) }
			}
			p.parseMapping(v, groups)
		},
	})
	if low, high := expect.MinRefusedPlacements, expect.MaxRefusedPlacements; low != nil && high != nil && *low > *high {
		p.recordError(mapping.node.Line, "min_refused_placements %d is greater than max_refused_placements %d", *low, *high)
	}
}
