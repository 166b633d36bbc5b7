//go:build cluster

package qemu

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"evac/internal/drill/testbed"
)

const (
	// binaryDirectoryVariable is set for the copy of the test binary inside a sandbox.
	binaryDirectoryVariable = "EVAC_TEST_BINARY_DIRECTORY"
	testDirectoryVariable   = "EVAC_TEST_DIRECTORY"
	sandboxInitRole         = "sandbox-init"
	// coresPerTest covers three emulated guests.
	coresPerTest = 4
	// waitTimeout is generous, because an emulated guest boots slowly on a loaded machine.
	waitTimeout = 3 * time.Minute
)

var (
	binaryDirectory   = os.Getenv(binaryDirectoryVariable)
	isInSandbox       = binaryDirectory != ""
	imageDirectory, _ = filepath.Abs("../../.tools/test-guest")
)

func TestMain(m *testing.M) {
	var status int
	var err error
	switch {
	case len(os.Args) > 2 && os.Args[1] == sandboxInitRole:
		_ = os.Setenv(testDirectoryVariable, os.Args[2])
		status, err = testbed.RunSandboxInit(os.Args[3:], filepath.Join(os.Args[2], "data"), true)
	case isInSandbox:
		status = m.Run()
	default:
		status, err = buildAndRunTests(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func buildAndRunTests(m *testing.M) (status int, err error) {
	if err := testbed.CheckPrivileges(); err != nil {
		return 0, err
	}
	// This sets the default: m.Run parses the command line afterwards.
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/coresPerTest))); err != nil {
		return 0, err
	}
	if binaryDirectory, err = os.MkdirTemp("", "evac-qemu-test-"); err != nil {
		return 0, err
	}
	defer os.RemoveAll(binaryDirectory)
	for _, arguments := range [][]string{
		{"../../scripts/install-qemu"}, {"../../scripts/build-test-guest"},
		{"go", "build", "-buildvcs=false", "-o", binaryDirectory + "/", "evac/cmd/..."},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0")
		if output, err := command.CombinedOutput(); err != nil {
			return 0, fmt.Errorf("run %v: %w\n%s", arguments, err, output)
		}
	}
	for name, value := range map[string]string{binaryDirectoryVariable: binaryDirectory, "EVAC_QEMU_IMAGE_DIR": imageDirectory} {
		if err := os.Setenv(name, value); err != nil {
			return 0, err
		}
	}
	return m.Run(), nil
}

// runSandbox runs the test binary again in a sandbox, with selector followed by a pattern for the
// name of t, and returns its output. The logs are kept if it fails.
func runSandbox(t testing.TB, selector string, arguments ...string) string {
	directory, err := os.MkdirTemp("", "evac-qemu-logs-") //nolint:usetesting // It outlives a failed test.
	requireNoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	var output bytes.Buffer
	status, err := testbed.RunSandbox(t.Context(), testbed.Sandbox{
		InitArguments: append([]string{sandboxInitRole, directory, "-test.timeout=8m", selector + pattern}, arguments...),
		Stdout:        &output, Stderr: &output,
	})
	if status != 0 || err != nil || !strings.Contains(output.String(), t.Name()) {
		t.Fatalf("the sandbox ended with status %d and error %v; logs are in %s\n%s", status, err, directory, &output)
	}
	requireNoError(t, os.RemoveAll(directory))
	return output.String()
}

func runInSandbox(t *testing.T, body func()) {
	if isInSandbox {
		body()
		return
	}
	t.Parallel()
	t.Log(runSandbox(t, "-test.run=", "-test.v"))
}

func getTestPath(name string) string { return filepath.Join(os.Getenv(testDirectoryVariable), name) }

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
