package scenario

import (
	"slices"
	"strconv"
	"strings"
)

// inventory is what exists at one point of the event order.
type inventory struct {
	zones           map[string]bool
	vmCounts        map[string]int // by group
	events          map[string]Event
	hostCount       int
	vmCount         int
	loadChangeCount int
}

// validateReferences checks the totals, and that each event refers only to what exists before it.
func (p *parser) validateReferences(s *Scenario, rootLine int) {
	known := inventory{zones: map[string]bool{}, vmCounts: map[string]int{}, events: map[string]Event{}}
	for _, group := range s.Hosts {
		p.countHosts(&known, group)
	}
	if known.hostCount == 0 {
		p.RecordError(rootLine, "hosts must describe at least one host")
	}
	for _, group := range s.VMs {
		if _, repeated := known.vmCounts[group.Name]; repeated {
			p.RecordError(group.Line, "VM group name %q is used twice", group.Name)
		}
		p.countVMs(&known, group.Line, group.Name, group.Count)
	}
	for _, event := range s.Events {
		if event.At > s.Duration {
			p.RecordError(event.Line, "at %s is later than the duration %s", event.At, s.Duration)
		}
		p.validateEvent(&known, event)
		if earlier, repeated := known.events[event.ID]; repeated {
			p.RecordError(event.Line, "event id %q is also used on line %d", event.ID, earlier.Line)
		} else if event.ID != "" {
			known.events[event.ID] = event
		}
	}
}

func (p *parser) countHosts(known *inventory, group HostGroup) {
	if group.Count > 0 {
		known.zones[group.Zone] = true
	}
	if known.hostCount += group.Count; known.hostCount > MaxHostCount {
		p.RecordError(group.Line, "the scenario has %d hosts; the limit is %d", known.hostCount, MaxHostCount)
	}
}

func (p *parser) countVMs(known *inventory, line int, group string, count int) {
	known.vmCounts[group] += count
	if known.vmCount += count; known.vmCount > MaxVMCount {
		p.RecordError(line, "the scenario has %d VMs; the limit is %d", known.vmCount, MaxVMCount)
	}
}

func (p *parser) validateEvent(known *inventory, event Event) {
	if _, exists := known.vmCounts[event.VMGroup]; event.VMGroup != "" && !exists {
		p.RecordError(event.Line, "VM group %q is not listed under vms", event.VMGroup)
	}
	switch event.Action {
	case ActionAddHosts:
		p.countHosts(known, event.HostGroup)
	case ActionCreateVMs:
		p.countVMs(known, event.Line, event.VMGroup, event.VMCount)
	case ActionSetLoad:
		if known.loadChangeCount += known.vmCounts[event.VMGroup]; known.loadChangeCount > MaxLoadChangeCount {
			p.RecordError(event.Line, "set_load events change %d VMs in total; the limit is %d", known.loadChangeCount, MaxLoadChangeCount)
		}
	case ActionCutPair:
		if event.Peers.Event != "" {
			p.RecordError(event.Line, "peers cannot refer to event %q; select that host with the key hosts", event.Peers.Event)
		}
		p.validateSelector(known, event, event.Peers)
		fallthrough
	default:
		p.validateSelector(known, event, event.Hosts)
	}
}

func (p *parser) validateSelector(known *inventory, event Event, selector Selector) {
	if selector.Zone != "" && !known.zones[selector.Zone] {
		p.RecordError(event.Line, "zone %q has no hosts at %s", selector.Zone, event.At)
	}
	if selector.Event != "" {
		if earlier, exists := known.events[selector.Event]; !exists {
			p.RecordError(event.Line, "no earlier event has the id %q", selector.Event)
		} else if earlier.VMGroup != "" {
			p.RecordError(event.Line, "event %q is a %s event, which picks no hosts", selector.Event, earlier.Action)
		}
	}
	if selector.VM != "" {
		if selector.Role == RoleAny || selector.Role == RoleSpotHost || selector.Role.IsStableNode() {
			p.RecordError(event.Line, "vm %q needs a role that relates hosts to a VM, such as vm_owner; the role is %s", selector.VM, selector.Role)
		}
		separator := strings.LastIndexByte(selector.VM, '-')
		group := selector.VM[:max(separator, 0)]
		index, err := strconv.Atoi(selector.VM[separator+1:])
		if err != nil || index >= known.vmCounts[group] || selector.VM != formatName(group, index) {
			p.RecordError(event.Line, "VM %q does not exist at %s; VMs are named GROUP-0, GROUP-1, ...", selector.VM, event.At)
		}
	}
	if selector.Role.IsStableNode() && selector.Zone != "" {
		p.RecordError(event.Line, "role %s cannot be combined with zone %q: only hosts have a zone", selector.Role, selector.Zone)
	}
	if event.Hosts.Role.IsStableNode() && slices.Contains(partialFaultActions, event.Action) {
		p.RecordError(event.Line, "%s applies to hosts, not to gateways or the object store", event.Action)
	}
	if selector.Role.IsStableNode() && event.Action == ActionRevoke {
		p.RecordError(event.Line, "gateways and the object store run on stable nodes and cannot be revoked; use the action crash")
	}
}
