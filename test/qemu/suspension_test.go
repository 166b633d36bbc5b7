//go:build cluster

package qemu

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

func TestSuspendedGuestResumesWithItsMemoryAndConnections(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, true)
		g := f.startRedisGuests(1, workload{filled: 64, workingSet: 16, perSecond: 4})[0]
		name, otherHosts := g.vm.Spec.Name, []string{"b-1", "c-1", "d-1"}
		f.waitForVM(name, "has a standby copy", func(vm *evacv1.VM) bool { return vm.StandbyHolder != "" })
		for _, host := range otherHosts {
			f.runEvac(0, "host", "cordon", host)
		}
		_, err := f.api.RevokeHost(t.Context(), &evacv1.RevokeHostRequest{Name: sourceHost, Notice: durationpb.New(30 * time.Second)})
		requireNoError(t, err)
		f.waitForVM(name, "is suspended", func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_SUSPENDED })
		for _, host := range otherHosts {
			f.runEvac(0, "host", "uncordon", host)
		}
		f.requireLiveMigration(g)
		t.Log(f.runEvac(0, "events", "--vm", name))
	})
}
