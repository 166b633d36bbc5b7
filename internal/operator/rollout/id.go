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

// FindLatest returns the rollout of vms that has begun last, or nil.
func FindLatest(vms []*evacv1.VM) (latest *evacv1.Rollout) {
	for _, vm := range vms {
		if vm.Rollout != nil && (latest == nil || vm.Rollout.StartTime.AsTime().After(latest.StartTime.AsTime())) {
			latest = vm.Rollout
		}
	}
	return latest
}

// ChooseID returns the ID of a rolling update of vms to spec. That of their latest one continues if it has the same
// target and no undo, so that an undo covers the work of every attempt.
func ChooseID(vms []*evacv1.VM, spec *evacv1.VMSpec, now time.Time) string {
	suffix, id := "-"+HashSpec(spec), FindLatest(vms).GetId()
	if strings.HasSuffix(id, suffix) && !slices.ContainsFunc(vms, func(vm *evacv1.VM) bool { return vm.Rollout.GetUndo() && vm.Rollout.Id == id }) {
		return id
	}
	return now.UTC().Format("20060102T150405Z") + suffix
}
