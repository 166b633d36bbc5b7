//go:build cluster

package qemu

import (
	"bytes"
	"os"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

func TestStopSavesUnsyncedFilesAndPowerOffStaysStopped(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f, exportPath := startFixture(t, gigabit, false), sandboxtest.GetTestPath("export")
		address := f.createGuest("db", "").Address
		connectRedis(t, address)
		f.typeLine("db", "echo marker-$((6 * 7)) >/data/marker; echo written-$?")
		f.waitForConsole("db", `(written-0)`)
		if output := f.runEvac(0, "vm", "stop", "db", "--shutdown-timeout", waitTimeout.String()); strings.Contains(output, "Warning") {
			t.Fatalf("the guest did not shut down: %s", output)
		}
		f.runEvac(0, "vm", "disk", "export", "db", exportPath)
		if exported, err := os.ReadFile(exportPath); !bytes.Contains(exported, []byte("marker-42")) {
			t.Fatalf("the export lacks the unsynced file (read error: %v)", err)
		}

		f.runEvac(0, "vm", "start", "db")
		f.typeLine("db", "poweroff -f")
		f.waitForVM("db", "has stopped", func(vm *evacv1.VM) bool { return vm.State == evacv1.VMState_VM_STATE_STOPPED })
	})
}
