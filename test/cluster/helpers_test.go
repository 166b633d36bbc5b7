//go:build cluster

package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"evac/internal/drill/testbed"
)

// waitTimeout bounds every wait for a state that the cluster must reach.
const waitTimeout = 2 * time.Minute

func requireNoError(t *testing.T, err error) {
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

func getTestDirectory(t *testing.T) string {
	return filepath.Join(workDirectory, strings.ReplaceAll(t.Name(), "/", "-"))
}

// createTestDirectory creates a directory that is removed unless the test fails.
func createTestDirectory(t *testing.T) string {
	directory := getTestDirectory(t)
	// With -count, an earlier failure of this test can have left the directory.
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else {
			requireNoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

// runInSandbox runs the calling test again in private PID, mount and network namespaces, and there
// calls body with the test's directory. The subdirectory "data" is removed even if the test fails.
func runInSandbox(t *testing.T, body func(directory string)) {
	if isInSandbox {
		body(getTestDirectory(t))
		return
	}
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	var output bytes.Buffer
	status, err := testbed.RunSandbox(t.Context(), testbed.Sandbox{
		InitArguments: []string{sandboxInitRole, filepath.Join(createTestDirectory(t), "data"), "-test.v", "-test.timeout=8m", "-test.run=" + pattern},
		Stdout:        &output, Stderr: &output,
	})
	t.Log(output.String())
	if status != 0 || err != nil || !strings.Contains(output.String(), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("the sandbox ended with status %d and error %v", status, err)
	}
}

// installation is a test's own links to the binaries. Their paths identify the test's processes.
type installation struct {
	t         *testing.T
	directory string
}

func installBinaries(t *testing.T) installation {
	i := installation{t: t, directory: createTestDirectory(t)}
	for _, name := range []string{"evac", "evac-guest"} {
		requireNoError(t, os.Link(getBinaryPath(name), i.getPath(name)))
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
