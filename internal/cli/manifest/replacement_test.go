package manifest

import (
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
)

func TestPendingReplacementIsCreatedOrPruned(t *testing.T) {
	spec := &evacv1.VMSpec{Name: "db", Labels: map[string]string{"app": "db"}}
	existing := []*evacv1.VM{{Spec: spec, State: evacv1.VMState_VM_STATE_PENDING, StateReason: catalog.PendingReplacementReason}}
	for expected, desired := range map[Action][]VM{ActionCreate: {{Spec: spec}}, ActionDelete: nil} {
		if changes, _ := ListChanges(desired, existing, spec.Labels); len(changes) != 1 || changes[0].Action != expected {
			t.Errorf("the changes are %v, expected the action %s", changes, expected)
		}
	}
}

// An apply records its update only for the changes with ChangesSpec, and a replacement inherits only a recorded update.
func TestReplacementChangesTheSpec(t *testing.T) {
	existing := &evacv1.VM{Spec: &evacv1.VMSpec{Name: "web", Driver: "process", Image: "v1"}}
	for _, spec := range []*evacv1.VMSpec{
		{Name: "web", Driver: "process"},
		{Name: "web", Driver: "qemu", Image: "v1"},
		{Name: "web", Driver: "process", Image: "v1", Zone: "b"},
	} {
		if change := CompareVM(VM{Spec: spec}, existing); !change.DeletesExistingVM() || !change.ChangesSpec {
			t.Errorf("the change to %v is %+v, expected a replacement with ChangesSpec", spec, change)
		}
	}
}
