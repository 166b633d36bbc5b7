//go:build cluster

package qemu

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/memory"
	"evac/test/sandboxtest"
)

func TestGuestRunsOnAdoptedStandbyCopy(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, true)
		g := f.startRedisGuests(1, workload{filled: 96, workingSet: 16, perSecond: 4})[0]
		holder := f.waitForVM(g.vm.Spec.Name, "has a standby holder", func(vm *evacv1.VM) bool { return vm.StandbyHolder != "" }).StandbyHolder
		guestBytes := f.countNonZeroBytes()
		waitUntil(t, "most pages are in the holder's memory", func() error {
			usages, err := f.testbed.GetUsages([]string{holder})
			requireNoError(t, err)
			return expect(usages[0].MemoryFileBytes > guestBytes*4/5, "it has %d of %d bytes", usages[0].MemoryFileBytes, guestBytes)
		})
		waitUntil(t, "most pages of the copy are current", func() error {
			plan, err := f.api.PlanEvacuation(t.Context(), &evacv1.PlanEvacuationRequest{Hosts: []string{sourceHost}, Notice: durationpb.New(time.Minute)})
			if err != nil {
				return err
			}
			return expect(plan.Hosts[0].TransferBytes < guestBytes/3, "the plan for %d bytes is %v", guestBytes, plan)
		})
		f.runEvac(0, "vm", "migrate", g.vm.Spec.Name, "--to", holder)
		f.requireLiveMigration(g)
		sentBytes := f.getHost(sourceHost).GetDetail().GetMigrationBytes()
		if t.Logf("the source sent %d bytes for %d non-zero bytes", sentBytes, guestBytes); sentBytes > guestBytes/2 {
			t.Error("expected the standby copy to save half of the bytes")
		}
	})
}

// countNonZeroBytes reads the RAM of the guest on sourceHost. Its allocated size is no substitute,
// because that can include every zero page after a migration.
func (f *fixture) countNonZeroBytes() (byteCount int64) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", f.getHost(sourceHost).GetDetail().GetInstances()[0].Pid))
	requireNoError(f.t, err)
	index := slices.IndexFunc(paths, func(path string) bool {
		target, _ := os.Readlink(path) // The process may have closed the descriptor.
		return strings.HasPrefix(target, "/memfd:evac-ram:")
	})
	requireNoError(f.t, expect(index >= 0, "none of the descriptors %q is guest RAM", paths))
	contents, err := os.ReadFile(paths[index])
	requireNoError(f.t, err)
	zeroPage := make([]byte, memory.PageSize)
	for page := range slices.Chunk(contents, memory.PageSize) {
		if !bytes.Equal(page, zeroPage) {
			byteCount += memory.PageSize
		}
	}
	return byteCount
}
