package manifest

import (
	"fmt"
	"testing"

	evacv1 "evac/api/evac/v1"
)

// An interrupted apply has created the surge VMs, and has changed no member.
func TestRepeatedRolloutKeepsItsSurgeVMs(t *testing.T) {
	for surgeCount := 1; surgeCount <= 2; surgeCount++ {
		former, formerErr := parseGroup("memory: 1GiB, image: v1, count: 2")
		parsed, err := parseGroup(fmt.Sprintf("memory: 1GiB, image: v2, count: 2, update: {max_surge: %d}", surgeCount))
		if formerErr != nil || err != nil {
			t.Fatal(formerErr, err)
		}
		var existing []*evacv1.VM
		for _, vm := range append(former.VMs, parsed.Groups[0].listSurgeVMs()...) {
			existing = append(existing, &evacv1.VM{Spec: vm.Spec, State: evacv1.VMState_VM_STATE_RUNNING})
		}
		changes, _ := parsed.ListChanges(parsed.ResolveMembers(existing, nil, nil), existing, nil)
		if len(changes) != len(existing) {
			t.Errorf("max_surge %d: there are %d changes, expected %d", surgeCount, len(changes), len(existing))
		}
		for _, change := range changes {
			if name := change.Existing.GetSpec().GetName(); name != change.Spec.Name || change.Action == ActionDelete {
				t.Errorf("max_surge %d: the action %s of VM %s applies to VM %q, expected it to keep that VM", surgeCount, change.Action, change.Spec.Name, name)
			}
		}
	}
}
