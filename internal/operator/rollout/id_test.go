package rollout

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
)

func newPendingUpdate(id string, second int64) *evacv1.PendingUpdate {
	return &evacv1.PendingUpdate{Id: id, StartTime: &timestamppb.Timestamp{Seconds: second}}
}

func TestFindSupersedingID(t *testing.T) {
	latest := &evacv1.Rollout{Id: "x", UpdateTime: &timestamppb.Timestamp{Seconds: 10}}
	for name, test := range map[string]struct {
		vms      []*evacv1.VM
		expected string
	}{
		"no update":               {[]*evacv1.VM{{}}, ""},
		"first update":            {[]*evacv1.VM{{PendingUpdate: newPendingUpdate("y", 1)}}, "y"},
		"same update":             {[]*evacv1.VM{{Rollout: latest}, {PendingUpdate: newPendingUpdate("x", 11)}}, ""},
		"earlier update":          {[]*evacv1.VM{{Rollout: latest}, {PendingUpdate: newPendingUpdate("w", 9)}}, ""},
		"later update":            {[]*evacv1.VM{{Rollout: latest}, {PendingUpdate: newPendingUpdate("y", 11)}}, "y"},
		"later with a slow clock": {[]*evacv1.VM{{Rollout: latest, PendingUpdate: newPendingUpdate("y", 9)}}, "y"},
		"abandoned rollout":       {[]*evacv1.VM{{Rollout: latest}, {PendingUpdate: &evacv1.PendingUpdate{Id: "w", Abandoned: true}}}, ""},
	} {
		if actual := FindSupersedingID(test.vms); actual != test.expected {
			t.Errorf("%s: the ID is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestChooseIDContinuesOnlyAnUpdateThatHasLeftAVMBehind(t *testing.T) {
	const done, rolledBack = evacv1.RolloutPhase_ROLLOUT_PHASE_DONE, evacv1.RolloutPhase_ROLLOUT_PHASE_ROLLED_BACK
	type fleet struct {
		a, b    []*evacv1.VM
		entries []Entry
	}
	roll := func(vm *evacv1.VM, id string, second int64, phase evacv1.RolloutPhase) {
		vm.Rollout = &evacv1.Rollout{Id: id, UpdateTime: &timestamppb.Timestamp{Seconds: second}, Phase: phase, Image: "v2", FormerImage: vm.Spec.Image}
		if vm.PendingUpdate = nil; phase == done {
			vm.Spec.Image = "v2"
		}
	}
	// The first update gives the image v2 to both VMs of entry a, and more memory to the first of entry b. It has completed a[0].
	for name, test := range map[string]struct {
		edit        func(f fleet, id string)
		isContinued bool
	}{
		"interrupted": {func(fleet, string) {}, true},
		"interrupted and edited": {func(f fleet, _ string) {
			f.entries[0].Spec.Priority = 1
		}, true},
		"interrupted between entries": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			f.entries[0].Outdated = nil
		}, true},
		"rolled back": {func(f fleet, id string) { roll(f.a[1], id, 11, rolledBack) }, true},
		"other image": {func(f fleet, _ string) { f.entries[0].Spec.Image = "v3" }, false},
		"superseded":  {func(f fleet, _ string) { roll(f.b[0], "other", 11, done) }, false},
		"undone":      {func(f fleet, _ string) { f.a[0].Rollout.Undo = true }, false},
		"finished, and a member was resized": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			roll(f.b[0], id, 12, done)
			f.entries[1].Outdated = nil
		}, false},
		"finished, and an untouched VM was resized": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			roll(f.b[0], id, 12, done)
			f.entries[0].Outdated, f.entries[1].Outdated = nil, f.b[1:]
		}, false},
		"finished, and a VM with only new settings was resized": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			f.b[0].PendingUpdate.WithoutRollout, f.entries[0].Outdated = true, nil
		}, false},
		"outdated VMs were created later": {func(f fleet, _ string) {
			f.a[1].PendingUpdate, f.b[0].PendingUpdate = nil, nil
		}, false},
		"superseded before any rollout": {func(f fleet, _ string) { f.a[1].PendingUpdate = newPendingUpdate("other", 11) }, false},
		"abandoned, and tried again": {func(f fleet, id string) {
			roll(f.a[1], id, 11, rolledBack)
			f.a[1].PendingUpdate, f.b[0].PendingUpdate.Abandoned = &evacv1.PendingUpdate{Id: id, Abandoned: true}, true
		}, false},
		"other resources after a rollback": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			roll(f.b[0], id, 12, rolledBack)
			f.entries[0].Outdated, f.entries[1].Spec.MemoryBytes = nil, 1
		}, false},
		"another entry gets the same image later": {func(f fleet, id string) {
			roll(f.a[1], id, 11, done)
			f.b[0].Spec.Image, f.entries[0].Outdated, f.entries[1].Spec.Priority = "v1", nil, 1
		}, false},
	} {
		var f fleet
		for range 2 {
			f.a, f.b = append(f.a, &evacv1.VM{Spec: &evacv1.VMSpec{Image: "v1"}}), append(f.b, &evacv1.VM{Spec: &evacv1.VMSpec{Image: "v2"}})
		}
		f.entries = []Entry{{&evacv1.VMSpec{Name: "a", Image: "v2"}, f.a, f.a}, {&evacv1.VMSpec{Name: "b", Image: "v2"}, f.b, f.b[:1]}}
		firstID := ChooseID(f.entries, time.Unix(9, 0))
		f.a[1].PendingUpdate, f.b[0].PendingUpdate = newPendingUpdate(firstID, 9), newPendingUpdate(firstID, 9)
		roll(f.a[0], firstID, 10, done)
		f.entries[0].Outdated = f.a[1:]
		test.edit(f, firstID)
		if id := ChooseID(f.entries, time.Unix(100, 0)); (id == firstID) != test.isContinued || id == "other" {
			t.Errorf("%s: the ID after %s is %s, expected a continuation: %t", name, firstID, id, test.isContinued)
		}
	}
}

func TestChooseIDContinuesAnInterruptedUpdateOfVersion4(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(updated, outdated *evacv1.VM)
		isContinued bool
	}{
		"interrupted":             {func(_, _ *evacv1.VM) {}, true},
		"only new resources":      {func(updated, outdated *evacv1.VM) { updated.Rollout.FormerImage, outdated.Spec.Image = "v2", "v2" }, true},
		"untouched and resized":   {func(_, outdated *evacv1.VM) { outdated.Spec.Image = "v2" }, false},
		"created later":           {func(_, outdated *evacv1.VM) { outdated.CreateTime.Seconds = 11 }, false},
		"update to another spec":  {func(updated, _ *evacv1.VM) { updated.Rollout.Id = "19700101T000010Z-00000000" }, false},
		"undone":                  {func(updated, _ *evacv1.VM) { updated.Rollout.Undo = true }, false},
		"selected by a later one": {func(_, outdated *evacv1.VM) { outdated.PendingUpdate = newPendingUpdate("other", 11) }, false},
	} {
		spec := &evacv1.VMSpec{Name: "web", Image: "v2"}
		updated := &evacv1.VM{Spec: &evacv1.VMSpec{Image: "v2"}, Rollout: &evacv1.Rollout{
			Id: "19700101T000010Z-" + HashSpec(spec), UpdateTime: &timestamppb.Timestamp{Seconds: 10}, Phase: evacv1.RolloutPhase_ROLLOUT_PHASE_DONE, Image: "v2", FormerImage: "v1",
		}}
		outdated := &evacv1.VM{Spec: &evacv1.VMSpec{Image: "v1"}, CreateTime: &timestamppb.Timestamp{Seconds: 1}}
		test.edit(updated, outdated)
		if id := ChooseID([]Entry{{spec, []*evacv1.VM{updated, outdated}, []*evacv1.VM{outdated}}}, time.Unix(100, 0)); (id == updated.Rollout.Id) != test.isContinued {
			t.Errorf("%s: the ID after %s is %s, expected a continuation: %t", name, updated.Rollout.Id, id, test.isContinued)
		}
	}
}

func TestUndoReportsOnlyAVMThatHasItsImageFromNoOtherUpdate(t *testing.T) {
	newVM := func(image string, rollout *evacv1.Rollout) *evacv1.VM {
		return &evacv1.VM{Spec: &evacv1.VMSpec{Image: image}, Rollout: rollout}
	}
	for _, changed := range []*evacv1.VM{
		newVM("v2", &evacv1.Rollout{Id: "x", Image: "v2", FormerImage: "v1"}), newVM("v1", &evacv1.Rollout{Id: "x", Undo: true, Image: "v1", FormerImage: "v2"}),
	} {
		created, earlier, unrelated := newVM("v2", nil), newVM("v2", &evacv1.Rollout{Id: "w", Image: "v2", FormerImage: "v1"}), newVM("v1", nil)
		vms := []*evacv1.VM{changed, created, earlier, unrelated}
		for index, vm := range vms {
			if actual := KeepsUndoneImage(vm, "x", vms); actual != (vm == created) {
				t.Errorf("VM %d keeps the undone image: %t", index, actual)
			}
		}
	}
}
