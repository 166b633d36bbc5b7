package doctor

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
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
