package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/clusterstate"
	"evac/internal/operator/rollout"
)

// Action is what has to happen to one VM.
type Action string

// The actions. ActionStart and ActionStop include any update.
const (
	ActionCreate  Action = "create"
	ActionUpdate  Action = "update"
	ActionStart   Action = "start"
	ActionStop    Action = "stop"
	ActionRoll    Action = "roll"
	ActionReplace Action = "replace"
	ActionDelete  Action = "delete"
)

// Change makes one VM match the manifest. For ActionDelete, Spec is that of the existing VM.
type Change struct {
	VM
	Action Action
	Detail string
	// Existing is the VM with which the manifest was compared. It is nil for ActionCreate.
	Existing *evacv1.VM
	// IsInPlace reports a rollout. It is set for ActionRoll, and for an ActionReplace of only the image.
	IsInPlace bool
	// ChangesSpec reports that the spec of Existing differs, other than by MemberLabel.
	ChangesSpec bool
}

// ListChanges returns the changes in the order of desired, followed by the deletions. A VM is deleted
// only if pruneLabels is not empty and the VM has all of them. One that evac has renamed is never deleted: the
// operator did not take it out of the manifest, and its disk is not a copy of the VM that has its name now.
func ListChanges(desired []VM, existing []*evacv1.VM, pruneLabels map[string]string) (changes []Change, unchangedCount int) {
	unmatched := map[string]*evacv1.VM{}
	for _, vm := range existing {
		if vm.State != evacv1.VMState_VM_STATE_DELETING {
			unmatched[vm.Spec.Name] = vm
		}
	}
	for _, vm := range desired {
		if unmatched[vm.Spec.Name].GetStateReason() == catalog.PendingReplacementReason {
			delete(unmatched, vm.Spec.Name) // A creation takes its name.
		}
		if change := CompareVM(vm, unmatched[vm.Spec.Name]); change.Action != "" {
			changes = append(changes, change)
		} else {
			unchangedCount++
		}
		delete(unmatched, vm.Spec.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unmatched)) {
		if spec := unmatched[name].Spec; len(pruneLabels) > 0 && hasLabels(spec, pruneLabels) && !catalog.IsConflictName(name) {
			changes = append(changes, Change{VM: VM{Spec: spec}, Action: ActionDelete, Detail: "not in the manifest", Existing: unmatched[name]})
		}
	}
	return changes, unchangedCount
}

// ListWarnings describes the VMs that have no change, although they are not what the manifest asks for.
func ListWarnings(desired []VM, existing []*evacv1.VM, pruneLabels map[string]string) (warnings []string) {
	shouldRun := map[string]bool{}
	for _, vm := range desired {
		shouldRun[vm.Spec.Name] = !vm.IsStopped
	}
	for _, vm := range existing {
		name := vm.Spec.Name
		switch isExpectedToRun, isListed := shouldRun[name]; {
		case rollout.IsActive(vm.Rollout):
		case isExpectedToRun && (vm.State == evacv1.VMState_VM_STATE_PENDING || vm.State == evacv1.VMState_VM_STATE_SUSPENDED || vm.State == evacv1.VMState_VM_STATE_DISK_LOST):
			warnings = append(warnings, fmt.Sprintf("VM %s is not running: %s", name, vm.StateReason))
		case !isListed && len(pruneLabels) > 0 && hasLabels(vm.Spec, pruneLabels) && catalog.IsConflictName(name):
			warnings = append(warnings, fmt.Sprintf("VM %s is not pruned, because its name is that of a VM that evac renamed after a conflict; save its disk, and run evac vm delete %[1]s", name))
		}
	}
	return warnings
}

// IsStopped reports whether vm has stopped or is stopping, and will not boot again by itself.
func IsStopped(vm *evacv1.VM) bool {
	return vm.State == evacv1.VMState_VM_STATE_STOPPED || vm.State == evacv1.VMState_VM_STATE_STOPPING && !vm.Restarting
}

func hasLabels(spec *evacv1.VMSpec, labels map[string]string) bool {
	for key, expected := range labels {
		if value, ok := spec.Labels[key]; !ok || value != expected {
			return false
		}
	}
	return true
}

// differences collects descriptions of the form "field old -> new".
type differences []string

func (d *differences) compareField(field string, isEqual bool, existing, desired any) {
	if !isEqual {
		*d = append(*d, fmt.Sprintf("%s %v -> %v", field, existing, desired))
	}
}

// CompareVM returns a Change without an Action if nothing differs. existing may be nil.
func CompareVM(desired VM, existing *evacv1.VM) Change {
	spec := desired.Spec
	if existing == nil {
		return Change{VM: desired, Action: ActionCreate, Detail: fmt.Sprintf("memory %s, disk %s", units.FormatBytes(spec.MemoryBytes), units.FormatBytes(spec.DiskBytes))}
	}
	old := existing.Spec
	var found differences
	found.compareField("driver", old.Driver == spec.Driver, old.Driver, spec.Driver)
	found.compareField("address", spec.Address == "" || spec.Address == old.Address || spec.Address == existing.Address, existing.Address, spec.Address)
	found.compareField("zone", spec.Zone == "" || spec.Zone == old.Zone || spec.Zone == existing.HomeZone, `"`+existing.HomeZone+`"`, `"`+spec.Zone+`"`)
	needsNewVM := len(found) > 0 || old.Image != spec.Image && !canTakeImage(spec, existing)
	if found.compareField("image", old.Image == spec.Image, `"`+old.Image+`"`, `"`+spec.Image+`"`); needsNewVM {
		return Change{VM: desired, Action: ActionReplace, Detail: strings.Join(found, ", ") + ", as a new VM", Existing: existing, ChangesSpec: true}
	}
	if maps.EqualFunc(old.DriverOptions, spec.DriverOptions, isSameOption) {
		desired.Spec = proto.CloneOf(spec)
		desired.Spec.DriverOptions = old.DriverOptions
	}
	isStopped, isInPlace := IsStopped(existing), NeedsRollout(desired, existing) || rollout.IsActive(existing.Rollout)
	if isInPlace {
		found = append(found, ListResourceChanges(cmp.Or(existing.ActiveSpec, old), desired.Spec)...)
	} else if found = ListResourceChanges(old, desired.Spec); len(found) > 0 && !isStopped {
		found[len(found)-1] += " at the next restart"
	}
	oldProbe, probe := apiserver.ParseProbe(old.Probe), apiserver.ParseProbe(spec.Probe)
	found.compareField("probe", oldProbe == probe, oldProbe, probe)
	oldTimeout, timeout := old.FailoverTimeout.AsDuration(), spec.FailoverTimeout.AsDuration()
	found.compareField("failover_timeout", oldTimeout == timeout, oldTimeout, timeout)
	oldTimeout, timeout = getSuspendTimeout(old), getSuspendTimeout(spec)
	found.compareField("suspend_timeout", oldTimeout == timeout, oldTimeout, timeout)
	oldSchedule, schedule := apiserver.ParseSnapshotSchedule(old.SnapshotSchedule), apiserver.ParseSnapshotSchedule(spec.SnapshotSchedule)
	found.compareField("snapshot_schedule", oldSchedule == schedule, oldSchedule, schedule)
	found.compareField("ingress", slices.Equal(old.Ingress, spec.Ingress), fmt.Sprintf("%q", old.Ingress), fmt.Sprintf("%q", spec.Ingress))
	found.compareField("address", old.Address == spec.Address, `"`+old.Address+`"`, `"`+spec.Address+`"`)
	found.compareField("zone", old.Zone == spec.Zone, `"`+old.Zone+`"`, `"`+spec.Zone+`"`)
	found.compareField("publish", slices.Equal(old.Publish, spec.Publish), old.Publish, spec.Publish)
	found.compareField("outbound", old.Outbound == spec.Outbound, `"`+old.Outbound+`"`, `"`+spec.Outbound+`"`)
	found.compareField("priority", old.Priority == spec.Priority, old.Priority, spec.Priority)
	changesSpec := len(found) > 0 || old.AntiAffinityGroup != spec.AntiAffinityGroup || !maps.Equal(omitMemberLabel(old.Labels), omitMemberLabel(spec.Labels))
	found.compareField("labels", maps.Equal(old.Labels, spec.Labels), formatPairs(old.Labels), formatPairs(spec.Labels))
	found.compareField("anti_affinity_group", old.AntiAffinityGroup == spec.AntiAffinityGroup, `"`+old.AntiAffinityGroup+`"`, `"`+spec.AntiAffinityGroup+`"`)
	var action Action
	switch {
	case isInPlace && old.Image != spec.Image && !desired.Group.HasPolicy():
		action = ActionReplace
	case rollout.IsActive(existing.Rollout):
		action, found = ActionRoll, append(found, "its rollout is "+rollout.DescribePhase(existing.Rollout))
	case isInPlace:
		action = ActionRoll
	case desired.IsStopped && !isStopped:
		action, found = ActionStop, append(found, "state running -> stopped")
	case !desired.IsStopped && isStopped:
		action, found = ActionStart, append(found, "state stopped -> running")
	case !desired.IsStopped && existing.DrainEndTime != nil:
		action, found = ActionStart, append(found, "state draining -> running")
	case len(found) > 0:
		action = ActionUpdate
	}
	return Change{desired, action, strings.Join(found, ", "), existing, isInPlace, changesSpec}
}

func hasUnfinishedImport(vm *evacv1.VM) bool {
	isUnfinished := vm.GetImportState() == evacv1.ImportState_IMPORT_STATE_AWAITED || vm.GetImportState() == evacv1.ImportState_IMPORT_STATE_INCOMPLETE
	return isUnfinished && !rollout.IsActive(vm.Rollout)
}

// HasLostDisk includes a disk whose recovery is blocked.
func HasLostDisk(vm *evacv1.VM) bool {
	return vm.State == evacv1.VMState_VM_STATE_DISK_LOST || strings.HasPrefix(vm.StateReason, clusterstate.RecoveryBlockedPrefix)
}

// HasWholeDisk reports whether a snapshot of vm can be taken.
func HasWholeDisk(vm *evacv1.VM) bool { return !HasLostDisk(vm) && !hasUnfinishedImport(vm) }

// canTakeImage reports whether a rollout can save the disk of existing, and give it the image of spec.
func canTakeImage(spec *evacv1.VMSpec, existing *evacv1.VM) bool {
	return spec.Image != "" && HasWholeDisk(existing)
}

// NeedsRollout reports whether existing lacks the image of desired or, in a group with a policy, runs with other resources.
func NeedsRollout(desired VM, existing *evacv1.VM) bool {
	restartsGuest := desired.Group.HasPolicy() && !desired.IsStopped && !IsStopped(existing)
	return existing.Spec.Image != desired.Spec.Image || restartsGuest && len(ListResourceChanges(cmp.Or(existing.ActiveSpec, existing.Spec), desired.Spec)) > 0
}

// StopsVM reports whether the change leaves a running VM stopped, apart from a replacement.
func (c Change) StopsVM() bool {
	return c.Action == ActionStop || c.Action == ActionRoll && c.IsStopped && !IsStopped(c.Existing) && !rollout.IsActive(c.Existing.Rollout)
}

// ListResourceChanges describes the differences that take effect at a restart.
func ListResourceChanges(old, spec *evacv1.VMSpec) []string {
	var found differences
	found.compareField("memory", old.MemoryBytes == spec.MemoryBytes, units.FormatBytes(old.MemoryBytes), units.FormatBytes(spec.MemoryBytes))
	found.compareField("disk", old.DiskBytes == spec.DiskBytes, units.FormatBytes(old.DiskBytes), units.FormatBytes(spec.DiskBytes))
	found.compareField("options", maps.Equal(old.DriverOptions, spec.DriverOptions), formatPairs(old.DriverOptions), formatPairs(spec.DriverOptions))
	found.compareField("dns_servers", slices.Equal(old.DnsServers, spec.DnsServers), old.DnsServers, spec.DnsServers)
	if !slices.Equal(old.SshKeys, spec.SshKeys) || old.UserData != spec.UserData {
		found = append(found, "other ssh_keys or user_data")
	}
	return found
}

// CreatesVM reports whether the change makes a new VM.
func (c Change) CreatesVM() bool { return c.Action == ActionCreate || c.DeletesExistingVM() }

// DeletesExistingVM reports whether the change replaces a VM by another.
func (c Change) DeletesExistingVM() bool { return c.Action == ActionReplace && !c.IsInPlace }

// SavesDisk reports whether a snapshot precedes a replacement. An image shows that the cluster has an object store.
func (c Change) SavesDisk() bool {
	return (c.Spec.Image != "" || c.Existing.Spec.Image != "") && HasWholeDisk(c.Existing)
}

// ListRefusals returns, for each change, why the existing VMs or another change rule it out, or "".
func ListRefusals(changes []Change, existing []*evacv1.VM) []string {
	addressHolders := map[string]string{}
	for _, vm := range existing {
		if vm.State != evacv1.VMState_VM_STATE_DELETING {
			addressHolders[vm.Address] = vm.Spec.Name
		}
	}
	refusals := listPruneRefusals(changes)
	for index, change := range changes {
		name, address := change.Spec.Name, change.Spec.Address
		switch {
		case !change.CreatesVM() && change.Spec.DiskBytes < change.Existing.Spec.DiskBytes:
			refusals[index] = "a disk cannot shrink"
		case change.Action == ActionStart && hasUnfinishedImport(change.Existing):
			refusals[index] = "an import into its disk is unfinished"
		case !change.CreatesVM() || address == "":
		case cmp.Or(addressHolders[address], name) != name:
			refusals[index] = fmt.Sprintf("the address %s belongs to VM %s", address, addressHolders[address])
		default:
			addressHolders[address] = name
		}
	}
	return refusals
}

// isSameOption accepts another spelling of a size or a rate, which is no reason for a restart.
// Values without a unit are compared as text.
func isSameOption(first, second string) bool {
	return first == second || strings.ContainsAny(first+second, "bB") &&
		slices.ContainsFunc([]func(string) (int64, error){units.ParseBytes, units.ParseRate}, func(parse func(string) (int64, error)) bool {
			firstValue, firstErr := parse(first)
			secondValue, secondErr := parse(second)
			return firstErr == nil && secondErr == nil && firstValue == secondValue
		})
}

func formatPairs(pairs map[string]string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		parts = append(parts, key+": "+pairs[key])
	}
	return "{" + strings.Join(parts, ", ") + "}"
}

func getSuspendTimeout(spec *evacv1.VMSpec) time.Duration {
	return vmrecord.Spec{SuspendTimeout: apiserver.ParseSuspendTimeout(spec.SuspendTimeout)}.GetSuspendTimeout()
}
