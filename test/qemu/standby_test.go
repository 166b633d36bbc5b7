//go:build cluster

package qemu

import (
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

func TestGuestRunsOnAdoptedStandbyCopy(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, true)
		g := f.startRedisGuests(1, workload{filled: 96, workingSet: 16, perSecond: 4})[0]
		holder := f.waitForVM(g.vm.Spec.Name, "has a standby holder", func(vm *evacv1.VM) bool { return vm.StandbyHolder != "" }).StandbyHolder
		var guestBytes int64
		waitUntil(t, "most pages are in the holder's memory", func() error {
			usages, err := f.testbed.GetUsages([]string{sourceHost, holder})
			requireNoError(t, err)
			guestBytes = usages[0].MemoryFileBytes
			return expect(usages[1].MemoryFileBytes > guestBytes*3/4, "it has %d of %d bytes", usages[1].MemoryFileBytes, guestBytes)
		})
		f.runEvac(0, "vm", "migrate", g.vm.Spec.Name, "--to", holder)
		f.requireLiveMigration(g)
		if sentBytes := f.getHost(sourceHost).GetDetail().GetMigrationBytes(); sentBytes > guestBytes/2 {
			t.Errorf("the source sent %d bytes for a guest of %d", sentBytes, guestBytes)
		}
	})
}
