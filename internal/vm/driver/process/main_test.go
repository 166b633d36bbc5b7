package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"evac/internal/vm/driver/process/processtest"
)

const roleVariable = "EVAC_TEST_ROLE"

// TestMain builds the guest and runs the tests again in a new network namespace. With
// roleVariable set, the process is instead a subprocess of a test.
func TestMain(m *testing.M) {
	var err error
	switch {
	case os.Getenv(roleVariable) == "client":
		err = runClientProcess(os.Args[1], os.Args[2])
	case os.Getenv(roleVariable) == "agent":
		err = runAgentProcess()
	case processtest.GetGuestPath() != "":
		os.Exit(m.Run())
	default:
		err = processtest.RunInNamespace()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// createSubprocess returns a command that runs this binary in the given role.
func createSubprocess(t testing.TB, role string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "/proc/self/exe", arguments...)
	command.Env = append(os.Environ(), roleVariable+"="+role)
	command.Stderr = os.Stderr
	return command
}
