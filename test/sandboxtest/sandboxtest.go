// Package sandboxtest builds the binaries once for a test package, and runs its tests in private
// PID, mount and network namespaces by starting the test binary again.
package sandboxtest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/testbed"
)

const (
	binaryDirectoryVariable = "EVAC_TEST_BINARY_DIRECTORY"
	// testDirectoryVariable is set inside a sandbox only.
	testDirectoryVariable = "EVAC_TEST_DIRECTORY"
	initArgument          = "sandbox-init"
	defaultTimeout        = 8 * time.Minute
)

// RunMain is the body of TestMain, and does not return. parallelCount is the default of
// -test.parallel. Each of setupPrograms runs once, before the tests.
func RunMain(m *testing.M, parallelCount int, setupPrograms ...string) {
	var status int
	var err error
	switch {
	case len(os.Args) > 2 && os.Args[1] == initArgument:
		if err = os.Setenv(testDirectoryVariable, os.Args[2]); err == nil {
			status, err = testbed.RunSandboxInit(os.Args[3:], GetTestPath("data"), true)
		}
	case IsInSandbox():
		status = m.Run()
	default:
		status, err = buildAndRunTests(m, parallelCount, setupPrograms)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func buildAndRunTests(m *testing.M, parallelCount int, setupPrograms []string) (status int, err error) {
	if err := testbed.CheckPrivileges(); err != nil {
		return 0, err
	}
	// This sets the default: m.Run parses the command line afterwards.
	if err := flag.Set("test.parallel", strconv.Itoa(parallelCount)); err != nil {
		return 0, err
	}
	binaryDirectory, err := os.MkdirTemp("", "evac-test-bin-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(binaryDirectory)
	commands := []*exec.Cmd{exec.Command("go", "build", "-buildvcs=false", "-o", binaryDirectory+"/", "evac/cmd/...")}
	for _, program := range setupPrograms {
		commands = append(commands, exec.Command(program))
	}
	for _, command := range commands {
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return 0, fmt.Errorf("run %s: %w\n%s", command, err, output)
		}
	}
	if err := os.Setenv(binaryDirectoryVariable, binaryDirectory); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

// IsInSandbox reports whether this process is the copy of the test binary inside a sandbox.
func IsInSandbox() bool { return os.Getenv(testDirectoryVariable) != "" }

// GetBinaryPath returns the path of the program in cmd/ that is called name.
func GetBinaryPath(name string) string {
	return filepath.Join(os.Getenv(binaryDirectoryVariable), name)
}

// GetTestPath resolves name in the directory of the current sandbox. The subdirectory "data" is
// removed even if the test fails.
func GetTestPath(name string) string { return filepath.Join(os.Getenv(testDirectoryVariable), name) }

// CreateTestDirectory creates a directory that is removed unless t fails. Its path is short, because
// that of a Unix socket has at most 107 bytes.
func CreateTestDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("", "evac-test-") //nolint:usetesting // It outlives a failed test.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// RunTest runs the calling test again, in parallel and in a sandbox of its own, and there calls body.
func RunTest(t *testing.T, body func()) { RunLongTest(t, defaultTimeout, body) }

// RunLongTest is RunTest with another timeout.
func RunLongTest(t *testing.T, timeout time.Duration, body func()) {
	if IsInSandbox() {
		body()
		return
	}
	t.Parallel()
	t.Log(runSandbox(t, "--- PASS: "+t.Name()+" ", "-test.timeout="+timeout.String(), "-test.v", "-test.run="+createNamePattern(t)))
}

// RunBenchmark runs one iteration of the calling benchmark in a sandbox and returns its output.
func RunBenchmark(b *testing.B) string {
	return runSandbox(b, b.Name(), "-test.run=^$", "-test.benchtime=1x", "-test.bench="+createNamePattern(b))
}

func createNamePattern(t testing.TB) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
}

// runSandbox requires expectedText in the output, because flags that select nothing also give status 0.
func runSandbox(t testing.TB, expectedText string, flags ...string) string {
	var output bytes.Buffer
	status, err := testbed.RunSandbox(t.Context(), testbed.Sandbox{
		InitArguments: append([]string{initArgument, CreateTestDirectory(t), "-test.timeout=" + defaultTimeout.String()}, flags...),
		Stdout:        &output, Stderr: &output,
	})
	if status != 0 || err != nil || !strings.Contains(output.String(), expectedText) {
		t.Fatalf("the sandbox ended with status %d and error %v:\n%s", status, err, &output)
	}
	return output.String()
}
