package cli

import (
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
)

func TestBatchLeavesAtMostTheLimitUnready(t *testing.T) {
	var remaining []*evacv1.VM
	for name := range strings.FieldsSeq("a b c d") {
		remaining = append(remaining, &evacv1.VM{Spec: &evacv1.VMSpec{Name: name}})
	}
	for unready, expected := range map[string]string{"": "ab", "c": "ca", "b c d": "bc", "x": "a", "x y": "", "x y d": "d"} {
		names := ""
		for _, vm := range selectBatch(remaining, strings.Fields(unready), strings.Fields(unready), 2) {
			names += vm.Spec.Name
		}
		if names != expected {
			t.Errorf("batch is %q while %q are not ready, expected %q", names, unready, expected)
		}
	}
}

func TestVMOfUnknownReadinessIsRestartedOnlyWithinTheLimit(t *testing.T) {
	remaining := []*evacv1.VM{{Spec: &evacv1.VMSpec{Name: "moved"}}}
	if batch := selectBatch(remaining, []string{"failed", "moved"}, []string{"failed"}, 1); len(batch) != 0 {
		t.Errorf("batch is %v beside a failed VM, expected none", batch)
	}
	if batch := selectBatch(remaining, []string{"moved"}, nil, 1); len(batch) != 1 {
		t.Errorf("batch is %v, expected the only unready VM", batch)
	}
}
