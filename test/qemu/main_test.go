//go:build cluster

package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"evac/test/sandboxtest"
)

const (
	// coresPerTest covers three emulated guests.
	coresPerTest = 4
	// waitTimeout is generous, because an emulated guest boots slowly on a loaded machine.
	waitTimeout = 3 * time.Minute
)

var imageDirectory, _ = filepath.Abs("../../.tools/test-guest")

func TestMain(m *testing.M) {
	// A sandbox has the same working directory, and os.Setenv fails only for an invalid name.
	_ = os.Setenv("EVAC_QEMU_IMAGE_DIR", imageDirectory)
	sandboxtest.RunMain(m, max(2, runtime.GOMAXPROCS(0)/coresPerTest), "../../scripts/install-qemu", "../../scripts/build-test-guest")
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s: %v", waitTimeout, description, err)
		}
	}
}

// expect returns an error with the formatted message unless condition holds.
func expect(condition bool, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return fmt.Errorf(format, arguments...)
}
