package evacuation

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/memory/standby"
)

func TestVMsWithUnusableCopiesDoNotPreemptEachOtherRepeatedly(t *testing.T) {
	setResident := func(vm *VM) { vm.Standby.IsResident = true }
	snapshot := newSnapshot(10*time.Second, newVM(1, 1, addCopy(1, 1), setResident), newVM(2, 1, addCopy(2, 1), setResident), newVM(3, 4))
	var started []ids.VMID
	for range 10 {
		for _, action := range Decide(snapshot).Actions {
			if vm := action.VM; action.Kind == ActionCancel {
				vm.PreemptedBytes = vm.estimateTotalBytes(testRate)
				vm.Movable, vm.IsManaged, vm.Outgoing = true, false, nil
			} else {
				setStarted(vm)
				vm.Outgoing.DelegatedBytes, started = 0, append(started, vm.Key.VM)
			}
		}
	}
	if len(started) != 3 || started[2] != 3 {
		t.Errorf("the VMs %d were started, expected each once and VM 3 last", started)
	}
}

func TestFewFramesOfLargePatchesDoNotPreemptATransfer(t *testing.T) {
	patched := newVM(1, 20, setStarted)
	patched.Standby = standby.Status{Holder: 1, IsResident: true, BaseBytes: 20 * testRate, SavedBytes: 17 * testRate}
	for _, gain := range []float64{0, 1, 1.05, 8} {
		patched.Outgoing.PatchGain = gain
		if actions := Decide(newSnapshot(10*time.Second, patched, newVM(2, 4))).Actions; len(actions) > 0 {
			t.Errorf("patch gain %g: the actions are %+v, expected none", gain, actions)
		}
	}
}
