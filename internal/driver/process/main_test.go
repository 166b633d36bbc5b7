package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

const (
	guestPathVariable = "EVAC_TEST_GUEST_PATH"
	roleVariable      = "EVAC_TEST_ROLE"
)

// TestMain builds the guest and runs the tests again in a new network namespace. With
// roleVariable set, the process is instead a subprocess of a test.
func TestMain(m *testing.M) {
	var err error
	switch {
	case os.Getenv(roleVariable) == "client":
		err = runClientProcess(os.Args[1], os.Args[2])
	case os.Getenv(roleVariable) == "agent":
		err = runAgentProcess()
	case os.Getenv(guestPathVariable) != "":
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
	directory, err := os.MkdirTemp("", "evac-guest-test")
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
	tests := exec.Command("/proc/self/exe", os.Args[1:]...)
	tests.Env = append(os.Environ(), guestPathVariable+"="+guestPath)
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Getuid() != 0 {
		tests.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		tests.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		tests.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := tests.Run(); err != nil {
		return fmt.Errorf("run tests in a network namespace: %w", err)
	}
	return nil
}

// createSubprocess returns a command that runs this binary in the given role.
func createSubprocess(t testing.TB, role string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "/proc/self/exe", arguments...)
	command.Env = append(os.Environ(), roleVariable+"="+role)
	command.Stderr = os.Stderr
	return command
}
