package rollout

import (
	"fmt"
	"slices"
	"strconv"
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

// FindLatest returns the rollout of vms that has begun last, or nil.
func FindLatest(vms []*evacv1.VM) (latest *evacv1.Rollout) {
	for _, vm := range vms {
		if vm.Rollout != nil && (latest == nil || vm.Rollout.StartTime.AsTime().After(latest.StartTime.AsTime())) {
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

// ChooseID returns the ID of one update of all entries: TIME-HASH-COUNT, with the hash of their specs and the number of
// outdated VMs. An undo reverts the VMs of one ID, so the latest ID continues only if its update has left one of those VMs behind.
func ChooseID(entries []Entry, now time.Time) string {
	var members []*evacv1.VM
	var hashes []string
	outdatedCount := 0
	for _, entry := range entries {
		members, hashes, outdatedCount = append(members, entry.Members...), append(hashes, entry.Spec.Name+HashSpec(entry.Spec)), outdatedCount+len(entry.Outdated)
	}
	slices.Sort(hashes)
	hash := fmt.Sprintf("%08x", uint32(xxh3.HashString(strings.Join(hashes, " "))))
	if latest := describeLatestUpdate(members, hash); latest.mayContinue && slices.ContainsFunc(entries, latest.hasLeftBehind) {
		return latest.id
	}
	return fmt.Sprintf("%s-%s-%d", now.UTC().Format("20060102T150405Z"), hash, outdatedCount)
}

// earlierUpdate is what the VMs' records say about an update.
type earlierUpdate struct {
	id        string
	startTime time.Time
	// mayContinue is false if there is none, or after an undo of any of its VMs.
	mayContinue bool
	// hasSameSpecs compares it with the new update. isIncomplete means that fewer VMs have completed it than it had planned.
	hasSameSpecs, isIncomplete bool
}

func describeLatestUpdate(vms []*evacv1.VM, hash string) earlierUpdate {
	latest := FindLatest(vms)
	update, doneCount := earlierUpdate{id: latest.GetId(), startTime: latest.GetStartTime().AsTime(), mayContinue: latest != nil}, 0
	for _, vm := range vms {
		if vm.Rollout == nil || vm.Rollout.Id != update.id {
			continue
		}
		if update.mayContinue = update.mayContinue && !vm.Rollout.Undo; vm.Rollout.StartTime.AsTime().Before(update.startTime) {
			update.startTime = vm.Rollout.StartTime.AsTime()
		}
		if vm.Rollout.Phase == evacv1.RolloutPhase_ROLLOUT_PHASE_DONE {
			doneCount++
		}
	}
	_, countText, hasSameSpecs := strings.Cut(update.id, "-"+hash+"-")
	plannedCount, _ := strconv.Atoi(countText) // The ID of other specs, or of another client, has none.
	update.hasSameSpecs, update.isIncomplete = hasSameSpecs, doneCount < plannedCount
	return update
}

// hasLeftBehind reports whether an outdated VM of entry has not completed u, although u was meant to give it the same.
func (u earlierUpdate) hasLeftBehind(entry Entry) bool {
	hasIntroducedImage := slices.ContainsFunc(entry.Members, func(vm *evacv1.VM) bool {
		return vm.Rollout.GetId() == u.id && vm.Rollout.Image == entry.Spec.Image && vm.Rollout.FormerImage != entry.Spec.Image
	})
	return slices.ContainsFunc(entry.Outdated, func(vm *evacv1.VM) bool {
		switch {
		case vm.Rollout.GetId() == u.id:
			return vm.Rollout.Phase != evacv1.RolloutPhase_ROLLOUT_PHASE_DONE && vm.Rollout.Image == entry.Spec.Image
		case !vm.CreateTime.AsTime().Before(u.startTime):
			return false
		case vm.Spec.Image != entry.Spec.Image:
			return u.hasSameSpecs || hasIntroducedImage
		}
		return u.isIncomplete
	})
}
