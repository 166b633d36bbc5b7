package load

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const (
	guestPathVariable = "EVAC_TEST_GUEST_PATH"
	workerArgument    = "load-worker"
)

// TestMain builds the guest and runs the tests again in a new network namespace, so that the
// packet capture sees only their traffic. It also serves as the worker command.
func TestMain(m *testing.M) {
	var err error
	switch {
	case slices.Contains(os.Args, workerArgument):
		err = RunWorker(context.Background(), os.Stdin, os.Stdout)
	case os.Getenv(guestPathVariable) != "", slices.ContainsFunc(os.Args, func(argument string) bool { return strings.HasPrefix(argument, "-test.fuzzworker") }):
		os.Exit(m.Run())
	default:
		err = runInNamespace()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runInNamespace() error {
	directory, err := os.MkdirTemp("", "evac-load-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	guestPath := filepath.Join(directory, "evac-guest")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", guestPath, "evac/cmd/evac-guest")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build evac-guest: %w: %s", err, output)
	}
	// The tests mostly sleep, so they run together however few cores there are.
	tests := exec.Command("/proc/self/exe", append([]string{"-test.parallel=16"}, os.Args[1:]...)...)
	tests.Env = append(os.Environ(), guestPathVariable+"="+guestPath)
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Getuid() != 0 {
		tests.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		tests.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		tests.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := tests.Run(); err != nil {
		return fmt.Errorf("run the tests in a network namespace: %w", err)
	}
	return nil
}
