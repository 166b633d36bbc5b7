//go:build cluster

package qemu

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/test/sandboxtest"
)

func TestGuestGetsItsCPUsAndUserDataAtARestart(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		const report = `echo "cpus=$(nproc) aes=$(grep -cw aes /proc/cpuinfo) avx2=$(grep -cw avx2 /proc/cpuinfo) $(grep -ao 'marker-[a-z]*' /dev/vdb)."`
		requireReport := func(expected string) {
			t.Helper()
			f.typeLine("guest", report)
			if actual := f.waitForConsole("guest", `(cpus=\d[^.]*)\.`); !strings.HasPrefix(actual, expected) {
				t.Fatalf("the guest reports %q, expected %q", actual, expected)
			}
		}
		f.createGuest("guest", "")
		requireReport("cpus=1 aes=1 avx2=0")
		// TCG has no AVX-512.
		f.runEvac(0, "vm", "update", "guest", "--option", "cpu_model=x86-64-v4")
		if output := f.runEvac(5, "vm", "restart", "guest"); !strings.Contains(output, "CPU model x86-64-v4 needed") {
			t.Fatalf("the refusal does not name the model: %s", output)
		}
		_, err := f.api.ModifyVM(t.Context(), "guest", func(spec *evacv1.VMSpec) {
			spec.UserData, spec.DriverOptions["cpu_model"], spec.DriverOptions["cpus"] = "marker-data", "x86-64-v3", "2"
		})
		requireNoError(t, err)
		f.runEvac(0, "vm", "restart", "guest")
		f.waitForConsole("guest", `(/ # )`)
		readTotals := func() *evacv1.VMCounters {
			response, err := f.api.GetVM(t.Context(), &evacv1.GetVMRequest{Name: "guest", IncludeActivity: true})
			requireNoError(t, err)
			return response.Vm.Activity.GetTotal()
		}
		connectRedis(t, f.waitForVM("guest", "runs", isRunning).Address)
		before := readTotals()
		f.runEvac(0, "vm", "migrate", "guest")
		after, cpuTime := readTotals(), before.GetCpuTime().AsDuration()
		if min(int64(cpuTime), before.GetSentBytes(), before.GetReceivedBytes()) == 0 || after.GetCpuTime().AsDuration() <= cpuTime || after.SentBytes < before.SentBytes || after.ReceivedBytes < before.ReceivedBytes {
			t.Fatalf("the totals are %v before the move and %v after it, expected positive ones that continue", before, after)
		}
		if output := f.runEvac(0, "vm", "top", "--interval", "100ms"); !regexp.MustCompile(`guest .* [\d.]+% .*B/s .* none`).MatchString(output) {
			t.Fatalf("evac vm top printed %q, expected the guest's rates", output)
		}
		requireReport("cpus=2 aes=2 avx2=2 marker-data")
		if host := f.getHost(f.waitForVM("guest", "runs", isRunning).Host).Host; host.CpuUsedCount != 2 || host.Platform.GetAccelerator() != "tcg" {
			t.Fatalf("host is %v, expected 2 used CPUs under tcg", host)
		}
	})
}

func TestDoctorMovesAGuest(t *testing.T) {
	t.Parallel()
	// Other checks depend on the machine, so the exit status does too.
	output, _ := exec.CommandContext(t.Context(), sandboxtest.GetBinaryPath("evac"), "doctor", "--migration-test", "--data-dir", t.TempDir()).CombinedOutput()
	if !regexp.MustCompile(`(?m)^ok +migration `).Match(output) {
		t.Errorf("the check of a migration has not passed:\n%s", output)
	}
}
