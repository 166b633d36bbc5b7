package evacuation

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestGuestThatShutsDownMovesOnlyIfItFitsAfterAllOthers(t *testing.T) {
	setShuttingDown := func(vm *VM) { vm.IsShuttingDown = true }
	for name, test := range map[string]struct {
		vms []*VM
		// expected is the VM that starts, or zero.
		expected ids.VMID
	}{
		"it fits":                       {[]*VM{newVM(1, 1, setShuttingDown)}, 1},
		"a larger VM goes first":        {[]*VM{newVM(1, 1, setShuttingDown), newVM(2, 2)}, 2},
		"a pre-copy would only slow it": {[]*VM{newVM(1, 60, setShuttingDown)}, 0},
		"another VM at risk":            {[]*VM{newVM(1, 60, setShuttingDown), newVM(2, 70)}, 2},
	} {
		var actual ids.VMID
		for _, action := range Decide(newSnapshot(10*time.Second, test.vms...)).Actions {
			if action.Kind == ActionStart {
				actual = action.VM.Key.VM
			}
		}
		if actual != test.expected {
			t.Errorf("%s: VM %d starts, expected %d", name, actual, test.expected)
		}
	}
}
