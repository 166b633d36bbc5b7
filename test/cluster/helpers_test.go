//go:build cluster

package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"evac/test/sandboxtest"
)

// waitTimeout bounds every wait for a state that the cluster must reach.
const waitTimeout = 2 * time.Minute

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("expected %q in:\n%s", expected, text)
	}
}

// waitUntil repeats check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s while waiting until %s: %v", waitTimeout, description, err)
		}
	}
}

// runInSandbox passes the directory of the sandbox to body.
func runInSandbox(t *testing.T, body func(directory string)) {
	sandboxtest.RunTest(t, func() { body(sandboxtest.GetTestPath("")) })
}

// installation is a test's own links to the binaries. Their paths identify the test's processes.
type installation struct {
	t         *testing.T
	directory string
}

func installBinaries(t *testing.T) installation {
	i := installation{t: t, directory: sandboxtest.CreateTestDirectory(t)}
	for _, name := range []string{"evac", "evac-guest"} {
		requireNoError(t, os.Link(sandboxtest.GetBinaryPath(name), i.getPath(name)))
	}
	return i
}

func (i installation) getPath(elements ...string) string {
	return filepath.Join(i.directory, filepath.Join(elements...))
}

func (i installation) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(i.getPath("evac"), arguments...)
	command.Env = append(os.Environ(), "EVAC_DEV_DIR="+i.getPath("dev"))
	return command
}

// runEvac runs evac and returns its standard output and standard error.
func (i installation) runEvac(expectedStatus int, arguments ...string) string {
	i.t.Helper()
	return runCommand(i.t, expectedStatus, i.newCommand(arguments...))
}

func runCommand(t *testing.T, expectedStatus int, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if status := command.ProcessState.ExitCode(); status != expectedStatus {
		t.Fatalf("%s: exit status %d (%v), expected %d:\n%s", command, status, err, expectedStatus, output)
	}
	return string(output)
}

// startProcess starts command and kills it at the end of the test.
func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill() // The test may have waited for it already.
		_ = command.Wait()
	})
}

// countProcesses counts the running processes of the named binary of this installation.
func (i installation) countProcesses(name string) (processCount int) {
	links, err := filepath.Glob("/proc/[0-9]*/exe")
	requireNoError(i.t, err)
	for _, link := range links {
		if target, err := os.Readlink(link); err == nil && target == i.getPath(name) {
			processCount++
		}
	}
	return processCount
}

// checkCleanedUp returns an error if a process or a data directory of this installation exists.
func (i installation) checkCleanedUp() error {
	if evacCount, guestCount := i.countProcesses("evac"), i.countProcesses("evac-guest"); evacCount+guestCount > 0 {
		return fmt.Errorf("%d evac and %d evac-guest processes are running", evacCount, guestCount)
	}
	directories, err := filepath.Glob(i.getPath("*", "evac-data*"))
	if len(directories) > 0 {
		err = errors.Join(err, fmt.Errorf("the data directories %v exist", directories))
	}
	return err
}
