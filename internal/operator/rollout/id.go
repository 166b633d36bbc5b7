package rollout

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

// HashSpec returns a short text that is equal for the specs of one group.
func HashSpec(spec *evacv1.VMSpec) string {
	spec = proto.CloneOf(spec)
	spec.Name = ""
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(spec) // The API refuses a spec that cannot be encoded.
	return fmt.Sprintf("%08x", uint32(xxh3.Hash(data)))
}

// FindLatest returns a rollout of the latest update of vms, or nil.
func FindLatest(vms []*evacv1.VM) (latest *evacv1.Rollout) {
	for _, vm := range vms {
		if vm.Rollout != nil && (latest == nil || vm.Rollout.UpdateTime.AsTime().After(latest.UpdateTime.AsTime())) {
			latest = vm.Rollout
		}
	}
	return latest
}

// Entry is one group of an update.
type Entry struct {
	Spec *evacv1.VMSpec
	// Members are its existing VMs, and Outdated those of them that need a rollout or are in one.
	Members, Outdated []*evacv1.VM
}

// FindSupersedingID returns the ID of an update that has selected one of vms after their latest rollout began, or "". That
// update has no rollout among them, because it needed none or has ended before the first, or because those VMs were deleted.
func FindSupersedingID(vms []*evacv1.VM) string {
	latest := FindLatest(vms)
	for _, vm := range vms {
		if pending := vm.PendingUpdate; pending.GetStartTime() == nil || pending.Id == latest.GetId() {
			continue
		} else if vm.Rollout.GetId() == latest.GetId() || pending.StartTime.AsTime().After(latest.UpdateTime.AsTime()) { // One record's order needs no clock.
			return pending.Id
		}
	}
	return ""
}

// GetUnfinishedID returns the ID of the update that has selected vm, and was neither completed for it nor abandoned, or "".
func GetUnfinishedID(vm *evacv1.VM) string {
	switch {
	case vm.PendingUpdate.GetAbandoned(), vm.PendingUpdate.GetWithoutRollout():
		return ""
	case vm.PendingUpdate != nil:
		return vm.PendingUpdate.Id
	case vm.Rollout.GetUndo(), vm.Rollout.GetPhase() == evacv1.RolloutPhase_ROLLOUT_PHASE_DONE:
		return ""
	}
	return vm.Rollout.GetId()
}

// ChooseID returns the ID of one update of all entries: TIME-HASH, with the hash of their specs. An undo reverts the VMs of one ID, so
// the latest ID continues only if its update is unfinished for an outdated VM, and has the same specs or gives that VM the same new image.
func ChooseID(entries []Entry, now time.Time) string {
	var members []*evacv1.VM
	var hashes []string
	for _, entry := range entries {
		members, hashes = append(members, entry.Members...), append(hashes, entry.Spec.Name+HashSpec(entry.Spec))
	}
	slices.Sort(hashes)
	latest := FindLatest(members)
	suffix, id := fmt.Sprintf("-%08x", uint32(xxh3.HashString(strings.Join(hashes, " ")))), latest.GetId()
	isUndone := slices.ContainsFunc(members, func(vm *evacv1.VM) bool { return vm.Rollout.GetId() == id && vm.Rollout.GetUndo() })
	if id != "" && !isUndone && FindSupersedingID(members) == "" && slices.ContainsFunc(entries, func(entry Entry) bool {
		isUnfinished := slices.ContainsFunc(entry.Outdated, func(vm *evacv1.VM) bool { return GetUnfinishedID(vm) == id })
		return isUnfinished && (strings.HasSuffix(id, suffix) || entry.hasImageOf(id)) || entry.continuesVersion4Update(latest)
	}) {
		return id
	}
	return now.UTC().Format("20060102T150405Z") + suffix
}

// continuesVersion4Update reports whether latest is from an update of format version 4 to the spec of e, which has left a member
// behind. Its ID ends in HashSpec, and it has recorded no pending updates. If it has changed the image, that member must lack the image.
func (e Entry) continuesVersion4Update(latest *evacv1.Rollout) bool {
	return strings.HasSuffix(latest.Id, "-"+HashSpec(e.Spec)) && slices.ContainsFunc(e.Outdated, func(vm *evacv1.VM) bool {
		isUnreached := vm.PendingUpdate == nil && vm.Rollout.GetId() != latest.Id && vm.CreateTime.AsTime().Before(latest.UpdateTime.AsTime())
		return isUnreached && (vm.Spec.Image != e.Spec.Image || !e.hasImageOf(latest.Id))
	})
}

// hasImageOf reports whether the update id has tried to give a member the image of e in place of another.
func (e Entry) hasImageOf(id string) bool {
	return slices.ContainsFunc(e.Members, func(vm *evacv1.VM) bool {
		return vm.Rollout.GetId() == id && vm.Rollout.Image == e.Spec.Image && vm.Rollout.FormerImage != e.Spec.Image
	})
}
