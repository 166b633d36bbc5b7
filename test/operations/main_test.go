//go:build cluster

// Package operations tests an operator's procedures on real clusters, through the evac binary.
package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"evac/internal/drill/testbed"
)

// The test binary builds evac, and then runs each test again in a sandbox of its own.
const (
	initArgument = "sandbox-init"
	// binaryDirectoryVariable is set in the sandboxes only.
	binaryDirectoryVariable = "OPERATIONS_TEST_BINARY_DIRECTORY"
)

var binaryDirectory = os.Getenv(binaryDirectoryVariable)

var isInSandbox = binaryDirectory != ""

func TestMain(m *testing.M) {
	status, err := runMain(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

func runMain(m *testing.M) (status int, err error) {
	if len(os.Args) > 2 && os.Args[1] == initArgument {
		return testbed.RunSandboxInit(os.Args[3:], os.Args[2], true)
	}
	if isInSandbox {
		return m.Run(), nil
	}
	if binaryDirectory, err = os.MkdirTemp("", "evac-operations-"); err != nil {
		return 0, err
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("go", "build", "-o", binaryDirectory+"/", "evac/cmd/...").CombinedOutput(); err != nil {
		return 0, fmt.Errorf("build evac: %w: %s", err, output)
	}
	if err := os.Setenv(binaryDirectoryVariable, binaryDirectory); err != nil {
		return 0, err
	}
	return m.Run(), nil
}

// enterSandbox reports whether the test runs in its sandbox. Otherwise it has run the test there.
func enterSandbox(t *testing.T) bool {
	if isInSandbox {
		return true
	}
	t.Parallel()
	status, err := testbed.RunSandbox(context.Background(), testbed.Sandbox{
		InitArguments: []string{initArgument, filepath.Join(t.TempDir(), "unused"), "-test.v", "-test.timeout=10m", "-test.run=^" + t.Name() + "$"},
		Stdout:        t.Output(), Stderr: t.Output(),
	})
	if err != nil || status != 0 {
		t.Errorf("the sandbox ended with status %d and error %v", status, err)
	}
	return false
}
