package doctor

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"evac/internal/vm/driver/qemu"
)

func TestSysctlBelowMinimumNamesFix(t *testing.T) {
	for content, expected := range map[string]Status{"1\n": StatusOK, "0\n": StatusFail, "x": StatusFail} {
		result := checkSysctl(fstest.MapFS{"net/ipv4/ip_forward": {Data: []byte(content)}}, "net.ipv4.ip_forward", 1, StatusFail, "")
		if result.Status != expected || strings.Contains(result.Fix, "sysctl -w net.ipv4.ip_forward=1") != (expected == StatusFail) {
			t.Errorf("value %q gives %+v, expected status %s", content, result, expected)
		}
	}
}

// The tests of package memory need the same kernel features.
func TestAgentChecksFailOnlyForMissingGuestAndLeaveNothing(t *testing.T) {
	directory := t.TempDir()
	results := RunChecks(Config{Role: RoleAgent, DataDirectory: filepath.Join(directory, "a", "b"), GuestPath: filepath.Join(directory, "missing")})
	for _, result := range results {
		if (result.Status == StatusFail) != (result.Name == "evac-guest") || (result.Status == StatusOK) != (result.Fix == "") {
			t.Errorf("unexpected result %+v", result)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the directory has the entries %v and error %v, expected none", entries, err)
	}
}

func TestFileIsNoDataDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if result := checkDataDirectory(path); result.Status != StatusFail {
		t.Errorf("a regular file gives %+v, expected a failure", result)
	}
}

func TestMissingQEMUAndKVMFailOnlyIfRequired(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing")
	for accelerator, expected := range map[string]Status{qemu.AcceleratorTCG: StatusWarn, qemu.AcceleratorKVM: StatusFail} {
		config := Config{QEMU: qemu.Settings{BinaryPath: missingPath}, RequiresQEMU: expected == StatusFail}
		for _, result := range []Result{checkQEMU(config)[0], checkKVM(missingPath, accelerator)} {
			if result.Status != expected || !strings.Contains(result.Detail, missingPath) {
				t.Errorf("the result is %+v, expected status %s and the path", result, expected)
			}
		}
	}
}

func TestSmallMTUNamesInterface(t *testing.T) {
	if err := validateMTUs([]net.Interface{{Name: "eth0", MTU: 1460}, {Name: "wg0", MTU: 1420}}); err == nil || !strings.HasPrefix(err.Error(), "wg0 has MTU 1420") {
		t.Errorf("the error is %v, expected one about wg0", err)
	}
}
