package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/rollout"
)

// SurgeLabel marks a temporary VM. Its value is the name of its group.
const SurgeLabel = "evac-surge-of"

// MemberLabel marks a member whose number exceeds the count of its group, whose name is the value. It keeps that VM a
// member when the group's labels change.
const MemberLabel = "evac-member-of"

func omitMemberLabel(labels map[string]string) map[string]string {
	labels = maps.Clone(labels)
	delete(labels, MemberLabel)
	return labels
}

// Group is one entry of a manifest.
type Group struct {
	// Spec has the entry's name.
	Spec      *evacv1.VMSpec
	IsStopped bool
	// Count is negative for an entry without one, which is a single VM.
	Count int
	// Policy is nil for an entry without the key update.
	Policy *rollout.Policy
}

// GetPolicy accepts nil. Without the key update, VMs roll one at a time and do not drain.
func (g *Group) GetPolicy() rollout.Policy {
	if !g.HasPolicy() {
		return rollout.Policy{MaxUnavailable: 1}
	}
	return *g.Policy
}

// HasPolicy accepts nil.
func (g *Group) HasPolicy() bool { return g != nil && g.Policy != nil }

func (g *Group) newVM(suffix string) VM {
	vm := VM{Spec: proto.CloneOf(g.Spec), IsStopped: g.IsStopped, Group: g}
	vm.Spec.Name += suffix
	return vm
}

func (g *Group) newMember(number int) VM {
	vm := g.newVM(fmt.Sprint("-", number))
	if number > g.Count {
		vm.Spec.Labels = map[string]string{MemberLabel: g.Spec.Name}
		maps.Copy(vm.Spec.Labels, g.Spec.Labels)
	}
	return vm
}

func (g *Group) listVMs() []VM {
	if g.Count < 0 {
		return []VM{g.newVM("")}
	}
	vms := make([]VM, g.Count)
	for index := range vms {
		vms[index] = g.newMember(index + 1)
	}
	return vms
}

// parseNumber returns zero unless name is that of a member.
func (g *Group) parseNumber(name string) int {
	suffix, hasPrefix := strings.CutPrefix(name, g.Spec.Name+"-")
	if number, err := strconv.Atoi(suffix); hasPrefix && err == nil && number > 0 && suffix == strconv.Itoa(number) && g.Count >= 0 {
		return number
	}
	return 0
}

// listSurgeVMs returns VMs whose names differ for each spec, so that none of them is ever updated.
func (g *Group) listSurgeVMs() (vms []VM) {
	for number := 1; number <= g.GetPolicy().MaxSurge && !g.IsStopped; number++ {
		vm := g.newVM(fmt.Sprintf("-surge-%s-%d", rollout.HashSpec(g.Spec), number))
		vm.Spec.Labels, vm.IsSurge = map[string]string{SurgeLabel: g.Spec.Name}, true
		maps.Copy(vm.Spec.Labels, g.Spec.Labels)
		vms = append(vms, vm)
	}
	return vms
}

// HasSurgeVM reports whether vm is a temporary one of g, for any spec.
func (g *Group) HasSurgeVM(vm *evacv1.VM) bool {
	return vm.Spec.Labels[SurgeLabel] == g.Spec.Name && IsSurgeVM(vm)
}

// IsSurgeVM reports whether vm is a temporary one of any group.
func IsSurgeVM(vm *evacv1.VM) bool {
	return vm.Spec.Labels[SurgeLabel] != "" && strings.HasPrefix(vm.Spec.Name, vm.Spec.Labels[SurgeLabel]+"-surge-")
}

// parsePolicy takes the number of VMs to which a percentage refers.
func parsePolicy(parser *yamlfile.Parser, mapping yamlfile.Value, vmCount int) *rollout.Policy {
	policy := &rollout.Policy{MaxUnavailable: 1, DrainTimeout: rollout.DefaultDrainTimeout}
	if mapping.IsNull() {
		parser.RecordError(mapping.Node.Line, "update has no value; write {} for the defaults")
	}
	parser.ParseMapping(mapping, yamlfile.Setters{
		"max_unavailable": func(v yamlfile.Value) { policy.MaxUnavailable = parseShare(parser, v, vmCount, math.Floor) },
		"max_surge":       func(v yamlfile.Value) { policy.MaxSurge = parseShare(parser, v, vmCount, math.Ceil) },
		"drain_timeout":   func(v yamlfile.Value) { policy.DrainTimeout = parser.ParseDuration(v) },
		"on_failure": func(v yamlfile.Value) {
			policy.KeepsFailed = yamlfile.ParseChoice(parser, v, "rollback", "keep") == "keep"
		},
	})
	if err := vmrecord.ValidateDrainTimeout(policy.DrainTimeout); err != nil {
		parser.RecordError(mapping.Node.Line, "%v", err)
	} else if policy.MaxUnavailable+policy.MaxSurge == 0 {
		parser.RecordError(mapping.Node.Line, "with max_unavailable 0 no VM could be updated; raise it, or add max_surge")
	}
	policy.MaxSurge = min(policy.MaxSurge, vmCount)
	return policy
}

// parseShare accepts a number of VMs, or a percentage of vmCount. A positive percentage is at least one VM.
func parseShare(parser *yamlfile.Parser, v yamlfile.Value, vmCount int, round func(float64) float64) int {
	text, isPercentage := strings.CutSuffix(parser.ParseText(v), "%")
	if !isPercentage {
		return parser.ParseInteger(v, 0, maxVMCount)
	}
	percentage := parser.ConvertNumber(v, strings.TrimSpace(text), yamlfile.NewRealQuantity(0, 100))
	if percentage == 0 {
		return 0
	}
	return max(int(round(percentage*float64(vmCount)/100)), 1)
}

// ResolveMembers returns the VMs of m. A group keeps the numbers that it has: it grows by the lowest free ones, and shrinks by the
// highest or, with a policy, by the VMs that have the fewest clients. countClients is called only if pruneLabels select a surplus.
func (m Manifest) ResolveMembers(existing []*evacv1.VM, pruneLabels map[string]string, countClients func([]*evacv1.VM) map[string]int) (vms []VM) {
	owners := map[string]*Group{}
	for _, vm := range m.VMs {
		owners[vm.Spec.Name] = vm.Group
	}
	for _, group := range m.Groups {
		if group.Count < 0 {
			vms = append(vms, group.listVMs()...)
			continue
		}
		members, pruneLabels := group.listMembers(existing, owners, pruneLabels), pruneLabels
		if !group.HasPolicy() {
			pruneLabels = nil // No member then differs from another but by its number.
		}
		var clientCounts map[string]int
		if len(members) > group.Count && len(pruneLabels) > 0 {
			clientCounts = countClients(members)
		}
		for _, number := range group.chooseNumbers(members, pruneLabels, clientCounts) {
			vms = append(vms, group.newMember(number))
		}
	}
	return vms
}

// listMembers returns the VMs that g may keep. owners has the group of each name within a count. A name such as db-16 alone makes no
// member: beyond the count a VM needs MemberLabel, or must be a candidate for pruning with the image and the labels of g or of a member.
func (g *Group) listMembers(existing []*evacv1.VM, owners map[string]*Group, pruneLabels map[string]string) []*evacv1.VM {
	var members, candidates []*evacv1.VM
	for _, vm := range existing {
		switch owner := owners[vm.Spec.Name]; {
		case g.parseNumber(vm.Spec.Name) == 0, vm.State == evacv1.VMState_VM_STATE_DELETING:
		case owner == g, owner == nil && vm.Spec.Labels[MemberLabel] == g.Spec.Name:
			members = append(members, vm)
		case owner == nil && isSelected(vm, pruneLabels):
			candidates = append(candidates, vm)
		}
	}
	return append(members, slices.DeleteFunc(candidates, func(vm *evacv1.VM) bool {
		matchesSpec := func(spec *evacv1.VMSpec) bool {
			return vm.Spec.Image == spec.Image && maps.Equal(vm.Spec.Labels, omitMemberLabel(spec.Labels))
		}
		return !matchesSpec(g.Spec) && !slices.ContainsFunc(members, func(member *evacv1.VM) bool { return matchesSpec(member.Spec) })
	})...)
}

// listPruneRefusals refuses each deletion of a VM that has a member's name, if changes create another member of its group. A group
// with a policy keeps its numbers, so that VM may be a member that listMembers has not recognized.
func listPruneRefusals(changes []Change) []string {
	refusals, createdNames := make([]string, len(changes)), map[*Group]string{}
	for _, change := range changes {
		if change.Action == ActionCreate && change.Group.HasPolicy() && !change.IsSurge {
			createdNames[change.Group] = change.Spec.Name
		}
	}
	for index, change := range changes {
		if createdName := createdNames[change.Group]; createdName != "" && change.Action == ActionDelete && !change.IsSurge {
			refusals[index] = fmt.Sprintf("it may be a member of %s, and the new VM %s would replace it; keep it with evac vm update %s --label %s=%[1]s, or delete it first",
				change.Group.Spec.Name, createdName, change.Spec.Name, MemberLabel)
		}
	}
	return refusals
}

func isSelected(vm *evacv1.VM, labels map[string]string) bool {
	return len(labels) > 0 && hasLabels(vm.Spec, labels)
}

// chooseNumbers returns g.Count numbers in ascending order. clientCounts lacks the VMs whose clients are unknown.
func (g *Group) chooseNumbers(members []*evacv1.VM, pruneLabels map[string]string, clientCounts map[string]int) (numbers []int) {
	getLoad := func(vm *evacv1.VM) int {
		switch clientCount, isKnown := clientCounts[vm.Spec.Name]; {
		case !isSelected(vm, pruneLabels):
			return math.MaxInt
		case IsStopped(vm) && !rollout.IsActive(vm.Rollout), vm.DrainEndTime != nil:
			return -1
		case isKnown:
			return clientCount
		}
		return math.MaxInt - 1
	}
	slices.SortFunc(members, func(a, b *evacv1.VM) int {
		return cmp.Or(cmp.Compare(getLoad(b), getLoad(a)), cmp.Compare(g.parseNumber(a.Spec.Name), g.parseNumber(b.Spec.Name)))
	})
	isTaken := map[int]bool{}
	for _, vm := range members[:min(len(members), g.Count)] {
		isTaken[g.parseNumber(vm.Spec.Name)] = true
	}
	for number := 1; len(isTaken) < g.Count; number++ {
		isTaken[number] = true
	}
	return slices.Sorted(maps.Keys(isTaken))
}

// ListChanges is the function of that name for the result of ResolveMembers. It adds the surge VMs of the groups that roll,
// and deletes those that an earlier rollout has left. A deleted VM has the group that it leaves.
func (m Manifest) ListChanges(desired []VM, existing []*evacv1.VM, pruneLabels map[string]string) (changes []Change, unchangedCount int) {
	findSurgeGroup := func(vm *evacv1.VM) int {
		return slices.IndexFunc(m.Groups, func(g *Group) bool { return g.HasSurgeVM(vm) })
	}
	surgeVMs := slices.DeleteFunc(slices.Clone(existing), func(vm *evacv1.VM) bool {
		return vm.Spec.Labels[SurgeLabel] == "" || findSurgeGroup(vm) < 0 || slices.ContainsFunc(desired, func(other VM) bool { return other.Spec.Name == vm.Spec.Name })
	})
	changes, unchangedCount = ListChanges(desired, slices.DeleteFunc(slices.Clone(existing), func(vm *evacv1.VM) bool { return slices.Contains(surgeVMs, vm) }), pruneLabels)
	var surge []VM
	for _, group := range m.Groups {
		for index := range changes {
			if changes[index].Action == ActionDelete && group.parseNumber(changes[index].Spec.Name) > 0 {
				changes[index].Group = group
			}
		}
		if slices.ContainsFunc(changes, func(change Change) bool { return change.Group == group && change.IsInPlace }) {
			surge = append(surge, group.listSurgeVMs()...)
		}
	}
	var surgeChanges []Change
	for _, vm := range surge {
		change := Change{VM: vm, Action: ActionCreate, Detail: "until the rollout ends"}
		if index := slices.IndexFunc(surgeVMs, func(other *evacv1.VM) bool { return other.Spec.Name == vm.Spec.Name }); index >= 0 {
			change.Action, change.Existing = ActionStart, surgeVMs[index]
			surgeVMs = slices.Delete(surgeVMs, index, index+1)
		}
		surgeChanges = append(surgeChanges, change)
	}
	for _, vm := range surgeVMs {
		changes = append(changes, Change{VM: VM{Spec: vm.Spec, Group: m.Groups[findSurgeGroup(vm)], IsSurge: true}, Action: ActionDelete, Detail: "its rollout has ended", Existing: vm})
	}
	return append(surgeChanges, changes...), unchangedCount
}
